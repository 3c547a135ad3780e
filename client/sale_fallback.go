package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// fallbackCheck replaces an issuer that cannot answer, so that an outage or pruning does not turn a Saved sale into
// a Pending one. The issuer's acknowledgement alone is only the destination's claim, and also covers a parked Settle.
type fallbackCheck struct {
	issuer      *issuerCheck
	destination *session
	event       message.Event
	// isDestinationOld means that the destination runs an earlier release.
	isDestinationOld bool
	// hasFailed means that at least one attempt has ended without agreement.
	hasFailed atomic.Bool
}

func newFallbackCheck(issuer *issuerCheck, outcome *Outcome, isDestinationOld bool) *fallbackCheck {
	destination := issuer.client.getSession(outcome.certified.Header.Ledger)
	return &fallbackCheck{issuer: issuer, destination: destination, event: outcome.Event(), isDestinationOld: isDestinationOld}
}

// waitForAgreement reports false if ctx ends while the issuer, the destination or a source contradicts the sale.
func (f *fallbackCheck) waitForAgreement(ctx context.Context) bool {
	inputs := f.issuer.order.listInputs()
	return pollUntil(ctx, func(time.Duration) bool {
		hasAgreement := len(inputs) == len(f.event.Inputs) && !f.issuer.isDenied.Load() &&
			f.hasEarlierStatements(ctx, inputs) && f.haveInputsLeft(ctx, inputs) && !f.issuer.isDenied.Load()
		f.hasFailed.Store(!hasAgreement)
		return hasAgreement
	})
}

// hasEarlierStatements reports whether the issuer needs nothing more from the route's earlier ledgers. Its Confirm shows that.
func (f *fallbackCheck) hasEarlierStatements(ctx context.Context, inputs []saleInput) bool {
	c, route := f.issuer.client, &f.issuer.route
	if route.earlierLedgers.IsEmpty() {
		return true
	}
	// api.QueryUnconfirmed omits outputs that have left under earlier rules, so wait for an issuer that can answer later.
	if route.mayHaveLostStatements(c) && !f.issuer.isPruned.Load() && !f.issuer.isOld.Load() {
		return false
	}
	return f.isDestinationOld || f.destination.runCheck(ctx, func(ctx context.Context) bool { return f.hasConfirmation(ctx, inputs) })
}

func (f *fallbackCheck) hasConfirmation(ctx context.Context, inputs []saleInput) bool {
	var outputs []api.SettledOutput
	for inputIndex, input := range f.event.Inputs {
		for index := input.FirstOutput; index < min(input.FirstOutput+input.OutputCount, len(f.event.Receipts)); index++ {
			if output := &f.event.Receipts[index]; !output.Confirmed {
				outputs = append(outputs, api.SettledOutput{ID: output.State.ID, Transit: inputs[inputIndex].transit})
			}
		}
	}
	for chunk := range slices.Chunk(outputs, api.MaxConfirmationLookups) {
		query := encodeQuery(api.UnconfirmedQuery{Outputs: chunk})
		pendingIssuers, err := queryMatchingJSON[label.Set](ctx, f.issuer.client, f.destination.ledger, api.QueryUnconfirmed, query)
		if err != nil || pendingIssuers.Contains(f.issuer.ledger) {
			return errors.Is(err, ErrInvalidRequest) // The destination runs an earlier release.
		}
	}
	return true
}

// haveInputsLeft reports false if a source still has an input, or has got it back. It skips sources that are down or faulty.
func (f *fallbackCheck) haveInputsLeft(ctx context.Context, inputs []saleInput) bool {
	c, indexesBySource := f.issuer.client, map[label.LedgerID][]int{}
	for index := range inputs {
		indexesBySource[inputs[index].Source] = append(indexesBySource[inputs[index].Source], index)
	}
	for source, indexes := range indexesBySource {
		if source != f.destination.ledger && c.listTrustedLedgers().Contains(source) && !f.haveInputsLeftSource(ctx, c.getSession(source), inputs, indexes) {
			return false
		}
	}
	return true
}

func (f *fallbackCheck) haveInputsLeftSource(ctx context.Context, source *session, inputs []saleInput, indexes []int) bool {
	if source.seemsDown() {
		return true
	}
	ids := make([]receipt.ID, len(indexes))
	for index, inputIndex := range indexes {
		ids[index] = inputs[inputIndex].ID
	}
	ctx, cancel := newCheckContext(ctx)
	defer cancel()
	records, err := source.client.readAllSlots(ctx, source.ledger, ids...)
	if err != nil {
		return isSkipped(ctx, source.ledger)
	}
	// An issuer that has exported an input and kept it too must not keep the sale at an honest destination Pending.
	acceptsActive := sync.OnceValue(func() bool { return source.ledger == f.issuer.ledger && f.hasIssuerExported(ctx) })
	for index, inputIndex := range indexes {
		if f.contradictsSale(records[index], &inputs[inputIndex], f.event.Inputs[inputIndex].Version, acceptsActive) {
			return false
		}
	}
	return true
}

// hasIssuerExported reports whether the destination proves that the issuer has certified an Export of the order.
func (f *fallbackCheck) hasIssuerExported(ctx context.Context) bool {
	c, query := f.issuer.client, api.ExportProofQuery{OrderID: f.issuer.order.id, Source: f.issuer.ledger}
	return f.issuer.fetchKeys(ctx) && c.Query(ctx, f.destination.ledger, api.QueryExportProof, encodeQuery(query), func(answer []byte) error {
		proven, err := proof.ParseStatementProof(answer)
		if err != nil {
			return err
		}
		export, err := message.ParseMessage(proven.Message)
		if err != nil {
			return err
		}
		if export.Kind == message.KindExport && proven.Author() == query.Source {
			if id, err := export.Order.ComputeID(c.Network()); err == nil && id == query.OrderID {
				return proven.Verify(c.keyring)
			}
		}
		return fmt.Errorf("%w: message is not the Export of order %v from ledger %d", proof.ErrInvalidProof, query.OrderID, query.Source)
	}) == nil
}

// contradictsSale takes a source's records of the ID of input. A forgery under that ID must not count.
func (f *fallbackCheck) contradictsSale(records []Receipt, input *saleInput, inputVersion uint64, acceptsActive func() bool) bool {
	// On earlier releases every sale has a fallbackCheck, and polling all their sources would multiply the load.
	// An issuer that has pruned the order has shown that it is decided, so the source only lags.
	acceptsOutgoing := f.isDestinationOld && f.issuer.isOld.Load() || f.issuer.isPruned.Load()
	returned := receipt.ReturnedDigest(input.transit)
	return slices.ContainsFunc(records, func(record Receipt) bool {
		if !record.Status.IsLive() {
			// Only a Return gives a source the next version, which it has then exported.
			return len(records) == 1 && record.Status == message.StatusMoved && record.State.Version == inputVersion+1
		}
		return record.State.Origin == receipt.Origin(returned[:]) ||
			record.State.Digest() == input.Digest && (record.Status == message.StatusActive && !acceptsActive() || record.Status == message.StatusOutgoing && !acceptsOutgoing)
	})
}
