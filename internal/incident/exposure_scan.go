package incident

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/auditfeed"
	"github.com/tevora-clearing/tessera/internal/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxAdvanceRounds stops dishonest ledgers from citing each other's new blocks without end.
const maxAdvanceRounds = 16

// exposureScan is one controller's part of an Exposure. It trusts no single replica.
type exposureScan struct {
	client             *client.Client
	controller, ledger label.LedgerID
	// The events up to height are applied.
	height uint64
	// receipts has every exposed version that was scanned or created; some are in isConsumed of some scan.
	receipts               []ExposedReceipt
	isConsumed, isExported map[heldVersion]bool
	// created holds the exposed versions that events produced and mergeCreated has not yet added.
	created map[heldVersion]ExposedReceipt
	// sourceHeights holds, by ledger, the highest block that the applied events cite.
	sourceHeights [label.MaxLedgers]uint64
}

// scanExposure scans two replicas, one of which is honest, and reads from a
// quorum the receipts on which they differ.
func scanExposure(ctx context.Context, c *client.Client, controller, ledger label.LedgerID) (_ *exposureScan, err error) {
	s := &exposureScan{
		client: c, controller: controller, ledger: ledger,
		isConsumed: map[heldVersion]bool{}, isExported: map[heldVersion]bool{}, created: map[heldVersion]ExposedReceipt{},
	}
	if s.height, err = s.certifyHeight(ctx); err != nil {
		return nil, err
	}
	scans, err := s.scanTwoReplicas(ctx)
	if err != nil {
		return nil, err
	}
	var view message.ReceiptView
	differing := scans[1]
	for id, encoded := range scans[0] {
		if !bytes.Equal(differing[id], encoded) {
			differing[id] = nil
			continue
		}
		delete(differing, id)
		reader := codec.NewReader(encoded)
		view.Decode(&reader)
		s.addView(&view)
	}
	views, err := c.Read(ctx, controller, slices.Collect(maps.Keys(differing))...)
	for index := range views {
		s.addView(&views[index])
	}
	return s, err
}

// certifyHeight returns the height of a block that the controller commits during the call.
func (s *exposureScan) certifyHeight(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	file, err := s.client.ExportProof(ctx, s.controller, receipt.ID{})
	if err != nil {
		return 0, err
	}
	proven, err := client.VerifyProof(s.client.Manifest(), file)
	return proven.Height, err
}

// scanTwoReplicas runs two scans concurrently, and repeats a failed one on an unused replica.
func (s *exposureScan) scanTwoReplicas(ctx context.Context) (scans [2]map[receipt.ID][]byte, err error) {
	var group errgroup.Group
	var failureCount atomic.Int32
	for scanIndex := range scans {
		group.Go(func() (err error) {
			// The first leader, replica 0, is asked last.
			for rank := scanIndex; rank < proof.ReplicaCount; rank = len(scans) - 1 + int(failureCount.Add(1)) {
				if scans[scanIndex], err = s.scanReplica(ctx, uint8(proof.ReplicaCount-1-rank)); err == nil {
					break
				}
			}
			return err
		})
	}
	err = group.Wait()
	return scans, err
}

func (s *exposureScan) scanReplica(ctx context.Context, index uint8) (map[receipt.ID][]byte, error) {
	replica, scan := proof.ReplicaID{Ledger: s.controller, Index: index}, map[receipt.ID][]byte{}
	height, err := scanReceipts(ctx, s.client, replica, auditfeed.ReceiptScan{Ledger: &s.ledger},
		func(view *message.ReceiptView, encoded []byte) { scan[view.State.ID] = encoded })
	if err == nil && height < s.height {
		err = fmt.Errorf("replica %s is at height %d, expected at least %d", replica, height, s.height)
	}
	return scan, err
}

func (s *exposureScan) describeView(view *message.ReceiptView) (_ ExposedReceipt, isExposed bool) {
	state := &view.State
	return ExposedReceipt{
		state.ID, state.Version, classifyReceipt(view, s.ledger), state.Kind, state.Backing.Total(), state.Owner, s.controller, view.Status.String(),
	}, view.Label.Ledgers().Contains(s.ledger)
}

func (s *exposureScan) addView(view *message.ReceiptView) {
	if exposed, isExposed := s.describeView(view); isExposed {
		s.receipts = append(s.receipts, exposed)
	}
}

// advanceScans applies events up to the present, and further until every applied
// settlement's export is included. It skips nil scans and those that have failed.
func advanceScans(ctx context.Context, scans []*exposureScan, errs []error) {
	callScans := func(call func(*exposureScan) error) {
		CallLedgers(len(scans), func(controller label.LedgerID) (none struct{}, _ error) {
			if scans[controller] != nil && errs[controller] == nil {
				errs[controller] = call(scans[controller])
			}
			return none, nil
		})
	}
	var targets, previous [label.MaxLedgers]uint64
	callScans(func(s *exposureScan) error { return s.advanceTo(ctx, math.MaxUint64) })
	for range maxAdvanceRounds {
		for _, scan := range scans {
			for source := 0; scan != nil && source < len(scans); source++ {
				targets[source] = max(targets[source], scan.sourceHeights[source])
			}
		}
		if targets == previous {
			break
		}
		previous = targets
		callScans(func(s *exposureScan) error { return s.advanceTo(ctx, targets[s.controller]) })
	}
	callScans(func(s *exposureScan) error { return s.mergeCreated(ctx) })
}

// advanceTo applies the events up to height, or up to the present if that is earlier.
func (s *exposureScan) advanceTo(ctx context.Context, height uint64) error {
	if height <= s.height {
		return nil
	}
	certifiedHeight, err := s.certifyHeight(ctx)
	for height = min(height, certifiedHeight); err == nil && s.height < height; {
		err = s.applyPage(ctx, height)
	}
	return err
}

func (s *exposureScan) applyPage(ctx context.Context, lastHeight uint64) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	body, _ := json.Marshal(auditfeed.HeightRange{After: s.height, Through: lastHeight}) // A HeightRange always marshals.
	for ; ctx.Err() == nil; time.Sleep(overloadDelay) {
		answer, err := s.client.QueryMatching(ctx, s.controller, auditfeed.QueryEvents, body)
		if err != nil {
			return err
		}
		page, err := auditfeed.ParsePage(answer)
		for _, block := range page.Items {
			s.height++
			err = cmp.Or(err, visitEvents(block, s.applyEvent))
		}
		if err != nil || len(page.Items) > 0 { // Two lagging replicas agree on an empty page.
			return err
		}
	}
	return fmt.Errorf("read the events of ledger %d after height %d: %w", s.controller, s.height, ctx.Err())
}

func (s *exposureScan) applyEvent(event *message.Event) {
	for _, consumed := range appendConsumedVersions(nil, s.controller, event) {
		s.isConsumed[consumed] = true
	}
	for _, input := range event.Inputs {
		s.sourceHeights[input.Source] = max(s.sourceHeights[input.Source], input.SourceHeight)
	}
	if event.Kind == message.EventExported {
		for _, version := range event.Versions {
			s.isExported[heldVersion{version, s.controller}] = true
		}
	}
	if event.Kind == message.EventIssued || event.Kind == message.EventSettled || event.Kind == message.EventRestored {
		for index := range event.Receipts {
			if exposed, isExposed := s.describeView(&event.Receipts[index]); isExposed {
				s.created[exposed.getHeldVersion()] = exposed
			}
		}
	}
}

// mergeCreated adds the created versions that the scan missed. It reads them
// again, because confirmations may have changed their labels and classes.
func (s *exposureScan) mergeCreated(ctx context.Context) error {
	for index := range s.receipts {
		delete(s.created, s.receipts[index].getHeldVersion())
	}
	created := slices.Collect(maps.Values(s.created))
	ids := make([]receipt.ID, len(created))
	for index := range created {
		ids[index] = created[index].ID
	}
	views, err := s.client.Read(ctx, s.controller, ids...)
	for index := range views {
		if view := &views[index]; view.Status.IsLive() && view.State.Version == created[index].Version {
			s.addView(view)
		} else {
			s.receipts = append(s.receipts, created[index])
		}
	}
	// The settlement of an export may precede the scan of its destination.
	for index := range s.receipts {
		if exposed := &s.receipts[index]; s.isExported[exposed.getHeldVersion()] {
			exposed.Status = message.StatusOutgoing.String()
		}
	}
	return err
}
