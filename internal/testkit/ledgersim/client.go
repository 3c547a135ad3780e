package ledgersim

import (
	"context"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// client decides outcomes with the SDK's tracking.Machine, and is its tracking.Host. Each watch gets its answer as soon as a ledger has one.
type client struct {
	machines [ledgerCount]*tracking.Machine
	// openWatches are by ledger.
	openWatches [ledgerCount][]openWatch
	watchers    []*watcher
	// endedWatchers are not yet reported to the checker.
	endedWatchers []*watcher
	lastTag       uint64
	now           time.Duration
}

// watcher is one wait for the outcome of an order.
type watcher struct {
	tracking.Operation
	order *knownOrder
	// isFast means that the destination's certificate suffices.
	isFast bool
	// liarsClaimSaved makes each dishonest ledger certify what SAVED needs, and otherwise what REFUSED needs.
	liarsClaimSaved bool
	// refusedBy has the ledgers whose answers allow REFUSED.
	refusedBy label.Set
	result    tracking.Result
	hasEnded  bool
}

type openWatch struct {
	*watcher
	tag            uint64
	isRegistration bool
}

func newClient() *client {
	c := &client{now: time.Hour}
	for id := range allLedgers.All() {
		c.machines[id] = tracking.NewMachine(c, id, 0, 0)
		c.machines[id].SetTime(c.now)
	}
	return c
}

func (*client) IsDisconnected(uint8) bool                        { return false }
func (*client) CanSend(uint8) bool                               { return true }
func (*client) SendEntry(uint8, api.RequestEntry, time.Duration) {}

func (c *client) EndOperation(operation *tracking.Operation, result tracking.Result, _ error) {
	ended := operation.Caller.(*watcher)
	ended.result, ended.hasEnded, c.endedWatchers = result, true, append(c.endedWatchers, ended)
}

// watchOrder starts a wait that knows nothing of earlier ones. Only with acceptsFast is a fast order SAVED without its issuers.
func (w *world) watchOrder(order *knownOrder, acceptsFast bool) {
	c, header, sources := w.client, order.getHeader(), order.Request.Order.Sources()
	added := &watcher{order: order, isFast: acceptsFast && header.Mode == receipt.ModeFast, liarsClaimSaved: w.drawPercent(80)}
	added.ID, added.Destination, added.Caller, added.Context, added.ExpiresAt = order.ID, header.Destination, added, context.Background(), c.now+24*time.Hour
	if !added.isFast {
		added.Issuers = header.Issuers
	}
	c.watchers = append(c.watchers, added)
	for id := range sources.Subtract(w.retired).Union(label.NewSet(header.Destination)).All() {
		c.lastTag++
		c.openWatches[id] = append(c.openWatches[id], openWatch{added, c.lastTag, false})
		c.machines[id].AddOperation(c.lastTag, &added.Operation, sources)
	}
	for id := range added.ListAwaitedIssuers().All() {
		c.lastTag++
		c.openWatches[id] = append(c.openWatches[id], openWatch{added, c.lastTag, true})
		c.machines[id].AddRegistration(c.lastTag, &added.Operation)
	}
	for id := range order.listLedgers().Subtract(w.crashed).All() {
		w.answerWatches(id)
	}
}

// updateExcludedLedgers tells the Machine of id what the authority has signed. The Machines learn that at different times.
func (w *world) updateExcludedLedgers(id label.LedgerID) {
	w.client.now += time.Minute
	w.client.machines[id].SetTime(w.client.now)
	w.client.machines[id].SetExcludedLedgers(w.declaredFaulty, w.retired)
	w.client.machines[id].Scan()
	w.reportOutcomes()
}

func (w *world) answerWatches(id label.LedgerID) {
	w.client.openWatches[id] = slices.DeleteFunc(w.client.openWatches[id], func(open openWatch) bool {
		if open.hasEnded {
			return true
		}
		kind, hasAnswer := w.findAnswer(id, open)
		isDecisive := !open.isRegistration && (id == open.Destination || open.order.Request.Order.Sources().Len() == 1)
		if hasAnswer && isDecisive && kind != message.EventSettled && kind != message.EventExported {
			open.refusedBy.Add(id)
		}
		for replica := uint8(0); hasAnswer && replica < proof.QuorumSize; replica++ {
			switch machine := w.client.machines[id]; kind {
			case 0:
				machine.HandleNotFound(replica, &api.NotFound{Tag: open.tag, Covered: true})
			case message.EventExported:
				machine.HandleAccepted(replica, open.tag)
			default:
				machine.HandleEvent(replica, open.tag, open.ID, kind, func(*tracking.Operation) error {
					if kind == message.EventSettled && open.order.getHeader().Mode == receipt.ModeFast {
						open.DependsOn = open.listOutputLedgers()
					}
					return nil
				})
			}
		}
		return hasAnswer
	})
	w.reportOutcomes()
}

// findAnswer returns the kind of the event that answers open, or 0 if ledger id will never have one.
func (w *world) findAnswer(id label.LedgerID, open openWatch) (kind message.EventKind, hasAnswer bool) {
	// The first kind is what SAVED needs, and the second what REFUSED needs.
	kinds, isOver := []message.EventKind{message.EventExported, message.EventRejected}, w.nodes[id].blockTime > open.ID.Deadline()
	if open.isRegistration {
		_, isOpen := w.nodes[id].FindRegistration(open.ID)
		kinds, isOver = []message.EventKind{message.EventRegistered, 0}, !isOpen && w.nodes[id].IsOrderAbandoned(open.ID, open.Destination, open.Issuers)
		isOver = isOver || w.nodes[id].NewUndoneOrderFinder()(open.ID)
	} else if id == open.Destination {
		kinds = []message.EventKind{message.EventSettled, message.EventRefused}
		if open.order.Request.Order.Sources() == label.NewSet(id) {
			kinds = append(kinds, message.EventRejected)
		}
	}
	switch {
	case !w.dishonest.Contains(id):
	case open.liarsClaimSaved:
		return kinds[0], true
	default:
		return kinds[1], true
	}
	for _, event := range open.order.events[id] {
		if slices.Contains(kinds, event.Kind) {
			return event.Kind, true
		}
	}
	return 0, isOver
}

func (w *world) reportOutcomes() {
	for len(w.client.endedWatchers) > 0 {
		ended := w.client.endedWatchers[0]
		w.client.endedWatchers = w.client.endedWatchers[1:]
		w.tracef("the client has the result %s for order %x", resultNames[ended.result], ended.ID[8:12])
		w.coverage["result."+resultNames[ended.result]]++
		switch ended.result {
		case tracking.Saved:
			w.outcomes.RecordSaved(ended.ID, ended.listDependencies())
			if !w.outcomes.IsPersisted(ended.ID) && !w.dishonest.Union(w.retired).Contains(ended.Destination) {
				w.requireNoError(soundness.SavedOnlyIfPersisted.Errorf("order %x is SAVED before its destination has settled it", ended.ID[8:12]))
			}
		case tracking.Refused, tracking.Expired:
			w.outcomes.RecordRefused(ended.ID, ended.refusedBy)
		case tracking.Abandoned:
			w.outcomes.RecordAbandoned(ended.ID)
			if !w.retired.Contains(ended.Destination) {
				w.coverage["result.Undone"]++
			}
		case tracking.Retired:
			if ended.isFast {
				w.watchOrder(ended.order, false)
			}
		default:
			// The client may not know yet that an issuer which has registered the order is retired.
			isExcused := ended.order.listLedgers().Intersects(w.dishonest) || ended.order.Request.Order.IsLocalSplit() || ended.GetProgress().Registered.Intersects(w.retired)
			if ended.result != tracking.HalfApplied || !isExcused {
				w.requireNoError(soundness.NeverHalfApplied.Errorf("the client has the result %s for order %x", resultNames[ended.result], ended.ID[8:12]))
			}
		}
	}
}

var resultNames = map[tracking.Result]string{
	tracking.Canceled: "Canceled", tracking.Failed: "Failed", tracking.Pruned: "Pruned", tracking.Expired: "Expired", tracking.Shed: "Shed",
	tracking.Saved: "Saved", tracking.Refused: "Refused", tracking.Abandoned: "Abandoned", tracking.HalfApplied: "HalfApplied", tracking.Retired: "Retired",
}

// listDependencies returns the depends_on of a SAVED outcome.
func (w *watcher) listDependencies() (ledgers label.Set) {
	if !w.isFast {
		return ledgers
	}
	return w.listOutputLedgers()
}

func (w *watcher) listOutputLedgers() (ledgers label.Set) {
	ledgers.Add(w.Destination)
	for _, event := range w.order.events[w.Destination] {
		for index := 0; event.Kind == message.EventSettled && index < len(event.Receipts); index++ {
			ledgers = ledgers.Union(event.Receipts[index].Label.Ledgers())
		}
	}
	return ledgers
}

// checkWatchesEnd needs a quiescent network in which every failed ledger is retired. It also asks again for the outcome of each order.
func (w *world) checkWatchesEnd() {
	for id := range allLedgers.All() {
		w.runBlock(id, nil, nil) // A watch makes an idle ledger commit a block after the deadline.
		w.updateExcludedLedgers(id)
	}
	for _, order := range w.orders {
		if !order.isForged {
			w.watchOrder(order, true)
		}
	}
	for id := range allLedgers.All() {
		if !w.crashed.Contains(id) {
			w.answerWatches(id)
		}
		w.updateExcludedLedgers(id)
	}
	remaining := w.collectHealthyLedgers()
	for _, open := range w.client.watchers {
		// An issuer cannot always tell that the Settle of a forgery, or a false one, never applies.
		mayStayParked := !w.dishonest.IsEmpty() && remaining.HasParkedFastOrder(open.ID, open.order.getHeader())
		w.coverage.CountIf("result.PendingFast", !open.hasEnded && mayStayParked)
		if !open.hasEnded && !mayStayParked {
			w.requireNoError(soundness.OrdersFinish.Errorf("order %x stays PENDING with %+v", open.ID[8:12], open.GetProgress()))
		}
	}
}
