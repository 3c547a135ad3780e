package auditor

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// ledgerHistory is what one ledger did with each version of a receipt.
type ledgerHistory struct {
	// createdHeights has the blocks that made a version ACTIVE, and consumedHeights those that split or merged it.
	createdHeights, consumedHeights map[uint64]uint64
	destinations                    map[uint64]label.LedgerID
	// hasSeveralAssets means that the maps may also describe a forgery under the ID. firstState is the first one created.
	hasSeveralAssets bool
	firstState       *receipt.State
	isPruned         bool
	err              error
}

func (h *ledgerHistory) addEvent(height uint64, event *message.Event, gap *challenge.Gap) {
	if view := gap.FindView(event); view != nil {
		h.createdHeights[view.State.Version] = height
	}
	for _, view := range event.Receipts {
		if view.State.ID == gap.Receipt && view.Status.IsLive() {
			h.firstState = cmp.Or(h.firstState, &view.State)
			h.hasSeveralAssets = h.hasSeveralAssets || !view.State.HasSameAsset(h.firstState)
		}
	}
	if version, found := gap.FindConsumedVersion(event); found {
		h.consumedHeights[version] = height
	}
	for _, exported := range event.Versions {
		if event.Kind == message.EventExported && exported.ID == gap.Receipt {
			h.destinations[exported.Version] = event.Ledger
		}
	}
}

// loadHistory returns what two replicas of ledger report. The exporter's history is empty, because it is not trusted.
func (c *gapCheck) loadHistory(ctx context.Context, ledger label.LedgerID, gap *challenge.Gap) *ledgerHistory {
	if c.histories[ledger] != nil {
		return c.histories[ledger]
	}
	history := &ledgerHistory{createdHeights: map[uint64]uint64{}, consumedHeights: map[uint64]uint64{}, destinations: map[uint64]label.LedgerID{}}
	c.histories[ledger], history.isPruned = history, c.archives.Keyring().RetiredLedgers().Contains(ledger)
	if ledger != c.exporter && !history.isPruned {
		history.err = c.readHistory(ctx, ledger, gap, history)
	}
	return history
}

func (c *gapCheck) readHistory(ctx context.Context, ledger label.LedgerID, gap *challenge.Gap, history *ledgerHistory) error {
	for height := uint64(1); height != 0; {
		var page api.EventsResult
		body, err := c.archives.QueryMatching(ctx, ledger, api.QueryHistory, encodeParameters(api.HistoryQuery{ReceiptIDs: []receipt.ID{c.id}, FromHeight: height}))
		err = cmp.Or(err, boundedjson.Unmarshal(body, &page))
		if err != nil {
			return err
		}
		for _, archived := range page.Events {
			event, err := message.ParseEvent(archived.Event)
			if err != nil {
				return err
			}
			history.addEvent(archived.Height, &event, gap)
		}
		height, history.isPruned = page.NextHeight, history.isPruned || page.Pruned
	}
	return nil
}

// findWitness follows the first export of gap from holder to holder, so that no other ledger can
// be the witness. It returns nil if there is none, with an error if a later attempt may find one.
func (c *gapCheck) findWitness(ctx context.Context, gap *challenge.ProvenGap) (witness *proof.EventProof, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*investigationTimeout)
	defer cancel()
	holder, readLedgers := gap.Exporter, label.Set{}
	destination, isIssuer := gap.InspectFirstExport()
	for version := gap.FirstVersion; isIssuer; version++ {
		sent, received := c.loadHistory(ctx, holder, &gap.Gap), c.loadHistory(ctx, destination, &gap.Gap)
		switch {
		case received.consumedHeights[version] != 0:
			return c.queryWitness(ctx, destination, received.consumedHeights[version], gap)
		case received.createdHeights[version+1] != 0:
			holder = destination
		case sent.createdHeights[version+1] != 0: // The destination has returned it.
		case destination == gap.Exporter || received.isPruned:
			return nil, sent.err
		default:
			return nil, cmp.Or(received.err, fmt.Errorf("ledger %d has not decided the export of version %d", destination, version))
		}
		held := c.histories[holder]
		if version+1 == gap.SecondVersion {
			return c.queryWitness(ctx, holder, held.createdHeights[version+1], gap)
		}
		var isExported bool
		destination, isExported = held.destinations[version+1]
		if !isExported {
			return c.readWitness(ctx, holder, gap)
		}
		if held.hasSeveralAssets && !readLedgers.Contains(holder) {
			readLedgers.Add(holder)
			if read, err := c.readWitness(ctx, holder, gap); err == nil && gap.HasConfirmedFirstCopy(read) {
				return read, nil
			}
		}
	}
	return witness, err
}

// queryWitness fetches the proof of the event at height that contradicts gap.
func (c *gapCheck) queryWitness(ctx context.Context, ledger label.LedgerID, height uint64, gap *challenge.ProvenGap) (_ *proof.EventProof, err error) {
	results := callReplicas(label.NewSet(ledger), func(replica proof.ReplicaID) (proof.EventProof, error) {
		body, queryErr := c.archives.QueryReplica(ctx, replica, auditquery.QueryWitness, encodeParameters(auditquery.WitnessQuery{Gap: gap.Gap, Height: height}))
		witness, err := proof.ParseEventProof(body)
		return witness, cmp.Or(queryErr, err)
	})
	for range cap(results) {
		result := <-results
		err = cmp.Or(result.err, gap.VerifyWitness(c.archives.Keyring(), &result.value))
		if err != nil {
			continue
		}
		if result.value.Certified.Header.Ledger == ledger {
			return &result.value, nil
		}
		err = fmt.Errorf("replica %v sent an event of another ledger", result.replica)
	}
	return nil, err
}

// readWitness makes ledger certify that it holds the receipt after the second export of gap.
func (c *gapCheck) readWitness(ctx context.Context, ledger label.LedgerID, gap *challenge.ProvenGap) (*proof.EventProof, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*investigationTimeout)
	defer cancel()
	witness, err := c.archives.ReadCertified(ctx, ledger, gap.ListReadKeys()...)
	if err == nil {
		err = gap.VerifyWitness(c.archives.Keyring(), &witness)
	}
	if err != nil {
		return nil, err
	}
	return &witness, nil
}

// sdkClient implements archiveClient.
type sdkClient struct{ *client.Client }

// ReadCertified returns the certified result of a read request for ids.
func (c sdkClient) ReadCertified(ctx context.Context, ledger label.LedgerID, ids ...receipt.ID) (proof.EventProof, error) {
	read := message.Request{Kind: message.RequestRead, Ledger: ledger, Deadline: receipt.NewTimestamp(time.Now().Add(client.DefaultLifetime)), ReceiptIDs: ids}
	outcome, err := c.Submit(ctx, client.NewRequest(c.Keyring().Network(), read))
	if err != nil || outcome.Status != client.Saved {
		return proof.EventProof{}, cmp.Or(err, fmt.Errorf("the read at ledger %d is %v", ledger, outcome.Status))
	}
	return outcome.Proof(), nil
}
