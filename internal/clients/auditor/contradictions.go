package auditor

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// departure identifies the Export of one version by one ledger.
type departure struct {
	author  label.LedgerID
	version uint64
}

// refusal identifies the Return of one order by one ledger.
type refusal struct {
	author label.LedgerID
	order  receipt.OrderID
}

// route holds the known moves of one receipt.
type route struct {
	exports    map[departure]*transition.Statement
	isReturned map[refusal]bool
}

// listDisconnectedGaps returns, by issuer, the gaps in which no moves of successive holders lead back to
// that issuer. Unlike challenge.FindGaps, it accepts no arrival from a ledger that never had the receipt.
func listDisconnectedGaps(id receipt.ID, statements []proof.StatementProof) map[label.LedgerID][]challenge.ProvenGap {
	known := route{map[departure]*transition.Statement{}, map[refusal]bool{}}
	issuerExports := map[label.LedgerID][]proof.StatementProof{}
	for _, proven := range statements {
		statement, err := transition.ParseStatement(proven.Network(), proven.Author(), proven.Message)
		switch state := challenge.FindState(statement, id); {
		case err != nil || state == nil:
		case statement.Kind == message.KindReturn:
			known.isReturned[refusal{statement.Author, statement.OrderID}] = true
		case statement.Kind == message.KindExport:
			known.exports[departure{statement.Author, state.Version}] = statement
			if state.Backing.Contains(statement.Author) {
				issuerExports[statement.Author] = append(issuerExports[statement.Author], proven)
			}
		}
	}
	gaps := map[label.LedgerID][]challenge.ProvenGap{}
	for issuer, exports := range issuerExports {
		gaps[issuer] = slices.DeleteFunc(challenge.FindGaps(id, exports), known.leadsToExporter)
	}
	return gaps
}

// leadsToExporter reports whether the first export of gap comes back by its second version.
func (r route) leadsToExporter(gap challenge.ProvenGap) bool {
	holder := gap.Exporter
	for version := gap.FirstVersion; version < gap.SecondVersion; version++ {
		export := r.exports[departure{holder, version}]
		if export == nil {
			return false
		}
		if destination := export.Order.Header.Destination; !r.isReturned[refusal{destination, export.OrderID}] {
			holder = destination
		}
		if holder == gap.Exporter {
			return true
		}
	}
	return false
}

// reportContradictions gives the holder of each gap's first copy the issuer's second export. No answer of the issuer affects that.
func (c *gapCheck) reportContradictions(ctx context.Context, gaps []challenge.ProvenGap) {
	var informed label.Set
	for _, gap := range gaps {
		if ctx.Err() != nil || c.submitter.isAccused(c.exporter) {
			return
		}
		witness, err := c.findWitness(ctx, &gap)
		if witness != nil && !informed.Contains(witness.Certified.Header.Ledger) {
			var isSaved bool
			isSaved, err = c.submitContradiction(ctx, &gap, witness)
			if !isSaved && err == nil {
				// Only a read shows a confirmation that followed the settlement, or is certified with keys that have changed since.
				if read, _ := c.readWitness(ctx, witness.Certified.Header.Ledger, &gap); read != nil {
					isSaved, err = c.submitContradiction(ctx, &gap, read)
				}
			}
			if isSaved {
				informed.Add(witness.Certified.Header.Ledger)
			}
		}
		c.needsRetry = c.needsRetry || err != nil
	}
}

// submitContradiction returns an error if a later attempt may succeed.
func (c *gapCheck) submitContradiction(ctx context.Context, gap *challenge.ProvenGap, witness *proof.EventProof) (isSaved bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, investigationTimeout)
	defer cancel()
	holder := witness.Certified.Header.Ledger
	logger := c.logger.With("exporter", gap.Exporter, "receipt", c.id, "second_version", gap.SecondVersion, "witness_ledger", holder)
	c.maybeAlarmSecondCopy(logger)
	contradiction := challenge.Contradiction{Receipt: c.id, Export: gap.Statements[1], Witness: *witness}
	payload := contradiction.AppendTo(nil)
	if _, err := contradiction.Check(); err != nil || len(payload) > message.MaxPayloadSize {
		return false, nil
	}
	request := message.Request{
		Kind: message.RequestContradiction, Ledger: holder, Deadline: receipt.NewTimestamp(time.Now().Add(client.DefaultLifetime)), Payload: payload,
	}
	outcome, err := c.archives.Submit(ctx, client.NewRequest(c.archives.Keyring().Network(), request))
	switch outcome.Status {
	case client.Saved:
		logger.Error("the holder of a receipt disputes its issuer, which has exported a second copy")
		return true, nil
	case client.Refused:
		return false, nil
	default:
		return false, cmp.Or(err, ctx.Err())
	}
}
