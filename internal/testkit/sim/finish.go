package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Finish is the healed phase of a network of honest ledgers. The caller has
// removed its faults. Finish starts the stopped replicas, waits until every
// order is resolved, checks the five promises, and returns the first failure.
func (s *Simulation) Finish() error {
	for ledger := range s.Ledgers().All() {
		ApplyToNodes(s.Replicas(ledger), (*Node).Start)
	}
	for _, workload := range s.workloads {
		s.WaitUntil(LivenessTimeout, workload.checkFinished)
	}
	s.WaitUntil(LivenessTimeout, s.Client.checkIdle)
	s.awaitRefusedDeadlines()
	s.WaitUntil(LivenessTimeout, s.checkExportsResolved)
	if s.err == nil {
		for ids := range slices.Chunk(s.listReceiptIDs(), message.MaxReceiptIDs) {
			s.readFinalState(ids)
		}
	}
	s.WaitUntil(LivenessTimeout, s.checkOutcomes)
	s.AwaitReplicas()
	s.checkHistory()
	s.checkPolicies()
	return s.err
}

func (s *Simulation) checkOutcomes() error { return s.outcomes.CheckOutcomes(s.Dishonest, s.retired) }

// awaitRefusedDeadlines lets the deadlines of refused orders with several
// sources pass, because until then another source can still export.
func (s *Simulation) awaitRefusedDeadlines() {
	for _, call := range s.Client.calls {
		for source := range call.sources.All() {
			if call.sources.Len() > 1 && !call.IsSaved() && !s.hasEvent(source, call.ID) {
				s.RunFor(max(call.ID.Deadline().Add(s.options.Replica.Consensus.ClockTolerance).Sub(s.Now()), 0))
			}
		}
	}
}

// AwaitReplicas waits until every honest replica is ready and has the blocks committed so far.
func (s *Simulation) AwaitReplicas() {
	for _, node := range s.Nodes {
		height := s.Height(node.ID.Ledger)
		s.WaitUntil(LivenessTimeout, func() error {
			if status := node.Status(); !node.IsFaulty && (!status.Ready || status.Height < height) {
				return fmt.Errorf("replica %s is not ready at height %d", node, height)
			}
			if node.IsFaulty || s.options.Storage.RetentionBytes > 0 {
				return nil
			}
			if firstHeight, lastHeight, found := node.store.FindGap(); found {
				return fmt.Errorf("the archive of replica %s lacks heights %d to %d", node, firstHeight, lastHeight)
			}
			return nil
		})
	}
}

// checkExportsResolved requires a settlement or a restoration for each exported receipt.
func (s *Simulation) checkExportsResolved() error {
	openCount := 0
	for ledger := range s.Ledgers().All() {
		for _, event := range s.Events(ledger) {
			switch event.Kind {
			case message.EventExported:
				openCount += len(event.Versions)
			case message.EventSettled:
				openCount -= len(event.Inputs)
			case message.EventRestored:
				openCount -= len(event.Receipts)
			default:
			}
		}
	}
	if openCount != 0 {
		return fmt.Errorf("the exports exceed the settlements and restorations by %d receipts, expected 0", openCount)
	}
	return nil
}

// listReceiptIDs returns each ID that a committed event has created.
func (s *Simulation) listReceiptIDs() (ids []receipt.ID) {
	for ledger := range s.Ledgers().All() {
		for _, event := range s.Events(ledger) {
			for _, output := range event.Receipts {
				if output.State.Version == 0 && (event.Kind == message.EventIssued || event.Kind == message.EventSettled) {
					ids = append(ids, output.State.ID)
				}
			}
		}
	}
	return ids
}

// readFinalState reads ids at every ledger, until all live ones are ACTIVE and confirmed.
func (s *Simulation) readFinalState(ids []receipt.ID) {
	for ledger := range s.Ledgers().All() {
		pending := errors.New("the final read has no answer")
		var check func(views []message.ReceiptView)
		check = func(views []message.ReceiptView) {
			pending = checkFinalViews(ledger, views)
			if pending != nil {
				s.Schedule(time.Second, func() { s.Client.Read(ledger, ids, check) })
			} else {
				s.Client.readAndRecord(ledger, ids, true, func([]message.ReceiptView) {})
			}
		}
		s.Client.Read(ledger, ids, check)
		s.WaitUntil(LivenessTimeout, func() error { return pending })
	}
	s.WaitUntil(LivenessTimeout, s.Client.checkIdle)
}

func checkFinalViews(ledger label.LedgerID, views []message.ReceiptView) error {
	for _, view := range views {
		isSpendable := view.Status == message.StatusActive && view.Confirmed && view.Label.DisputedBy.IsEmpty() && view.TaintedBy.IsEmpty()
		if view.Status.IsLive() && !isSpendable {
			return fmt.Errorf("receipt %s is %s at ledger %d with confirmed=%t, disputed_by=%v, tainted_by=%v",
				view.State.ID, view.Status, ledger, view.Confirmed, view.Label.DisputedBy, view.TaintedBy)
		}
	}
	return nil
}

func (s *Simulation) checkHistory() {
	if s.err != nil {
		return
	}
	for ledger := range s.Ledgers().All() {
		s.Client.checker.AddRecord(s.listEndorsements(ledger))
		s.Client.checker.AddEvents(ledger, s.Events(ledger))
	}
	s.Client.checker.SearchTimeout = 0 // A seed's result must not depend on the wall clock.
	result, err := s.Client.checker.CheckPromises()
	if err != nil {
		s.Failf("check the history: %v", err)
	} else if result.ViolationCount > 0 {
		var text strings.Builder
		result.WriteText(&text)
		s.Failf("%s", text.String())
	}
}

// listEndorsements returns, for each receipt that reached ledger, the ledgers
// whose removal the ledger's own events record.
func (s *Simulation) listEndorsements(ledger label.LedgerID) *calllog.Record {
	var ids []receipt.ID
	removed := map[receipt.ID]label.Set{}
	add := func(id receipt.ID, ledgers label.Set) {
		if _, found := removed[id]; !found {
			ids = append(ids, id)
		}
		removed[id] = removed[id].Union(ledgers)
	}
	for _, event := range s.Events(ledger) {
		if event.Kind == message.EventEndorsed {
			add(event.Versions[0].ID, event.Ledgers)
		}
		if event.Kind == message.EventSettled {
			for _, output := range event.Receipts {
				add(output.State.ID, event.Ledgers)
			}
		}
	}
	record := &calllog.Record{Type: calllog.TypeEndorsements, Start: s.Now(), End: s.Now(), Ledger: ledger}
	for _, id := range ids {
		record.Receipts = append(record.Receipts, calllog.Receipt{ID: id, Removed: calllog.ListLedgers(removed[id])})
	}
	return record
}
