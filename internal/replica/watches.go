package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// watch holds the clients that wait for the decision on one request.
type watch struct {
	id receipt.OrderID
	// waiters is empty once the watch has ended. It starts in storage.
	waiters []replyAddress
	storage [1]replyAddress
	// isComplete is set if the request was undecided and unexpired when the
	// watch started, so that no decision can have escaped the watch.
	isComplete bool
	// isSearching is set while the archive is searched for the decision.
	isSearching bool
}

type watchSet struct {
	byID map[receipt.OrderID]*watch
	// queue orders the sweep deterministically. It keeps ended watches until then.
	queue []*watch
}

func (r *Replica) handleWatch(to replyAddress, orderID []byte) {
	if expected := len(receipt.OrderID{}); len(orderID) != expected {
		r.respondWithError(to, api.ErrorCode_INVALID, fmt.Errorf("order_id has %d bytes, expected %d", len(orderID), expected))
	} else if r.reserveMemory(to, entryOverheadBytes) {
		r.addWatch(to, receipt.OrderID(orderID))
	}
}

// addWatch answers to with the decision on id, now or later. The caller has
// charged entryOverheadBytes.
func (r *Replica) addWatch(to replyAddress, id receipt.OrderID) {
	if existing := r.watches.byID[id]; existing != nil {
		existing.waiters = append(existing.waiters, to)
		return
	}
	w := &watch{id: id}
	w.waiters = append(w.storage[:0], to)
	r.watches.byID[id], r.watches.queue = w, append(r.watches.queue, w)

	switch height, state := r.ledger.FindDecision(id); {
	case state == ledger.DecisionNone:
		// An uncommitted block past the deadline may have pruned the decision.
		w.isComplete = r.getStateTime() <= id.Deadline()
		r.maybeExpireWatch(w)
	case height <= r.committed.Header.Height:
		r.lookups.addHeight(height, w)
	}
}

// getStateTime returns the time of the last block that the tables reflect.
func (r *Replica) getStateTime() receipt.Timestamp {
	if r.executed != nil {
		return r.executed.time
	}
	return r.committed.Header.Time
}

// endWatch calls respond for each waiter of w and removes w.
func (r *Replica) endWatch(w *watch, respond func(to replyAddress)) {
	if len(w.waiters) == 0 {
		return
	}
	for _, to := range w.waiters {
		r.sessions.chargeMemory(to.session, -entryOverheadBytes)
		respond(to)
	}
	w.waiters = nil
	delete(r.watches.byID, w.id)
}

// resolveWatches answers the watches that a committed block decides.
func (r *Replica) resolveWatches(events *blockEvents) {
	if len(r.watches.byID) == 0 {
		return
	}
	// A ledger that is both source and destination can reject and refuse an
	// order in one block. Only the refusal is final, so it goes first.
	var rejections []int
	for index, event := range events.list {
		switch kind := message.EventKind(event[0]); {
		case kind == message.EventRejected:
			rejections = append(rejections, index)
		case kind == message.EventExported:
			r.respondWithAcceptance(event)
		case kind.IsOutcome():
			r.respondWithOutcome(events, index)
		}
	}
	for _, index := range rejections {
		r.respondWithOutcome(events, index)
	}
}

func (r *Replica) respondWithOutcome(events *blockEvents, index int) {
	_, id, _ := message.PeekOutcome(events.list[index])
	if w := r.watches.byID[id]; w != nil {
		r.endWatch(w, func(to replyAddress) {
			events.appendOutcome(r.getResponse(to.session, len(events.list[index])+entryOverheadBytes), to.tag, index)
		})
	}
}

func (r *Replica) respondWithAcceptance(event []byte) {
	id, destination := message.PeekExported(event)
	if w := r.watches.byID[id]; w != nil && destination != r.config.ID.Ledger {
		r.endWatch(w, func(to replyAddress) {
			batch := r.getResponse(to.session, binary.MaxVarintLen64)
			batch.AcceptedTags = append(batch.AcceptedTags, to.tag)
		})
	}
}

func (r *Replica) respondWithNotFound(w *watch, result searchResult) {
	r.endWatch(w, func(to replyAddress) {
		batch := r.getResponse(to.session, binary.MaxVarintLen64)
		batch.NotFound = append(batch.NotFound, &api.NotFound{Tag: to.tag, Covered: result.covered, FirstHeight: result.firstHeight})
	})
}

func (r *Replica) failWatch(w *watch, cause error) {
	r.endWatch(w, func(to replyAddress) { r.respondWithError(to, api.ErrorCode_UNAVAILABLE, cause) })
}

// failWatches makes every waiting client ask again. A replica that skips blocks
// must call it, because the decisions in them escape the watches.
func (r *Replica) failWatches(cause error) {
	for _, w := range r.watches.queue {
		r.failWatch(w, cause)
	}
}

// maybeExpireWatch ends w if a committed block is past its deadline.
func (r *Replica) maybeExpireWatch(w *watch) {
	switch {
	case w.isSearching || r.committed.Header.Time <= w.id.Deadline():
	case w.isComplete:
		r.respondWithNotFound(w, searchResult{covered: true})
	default:
		r.lookups.addSearch(w)
	}
}

func (r *Replica) sweepWatches() {
	needsBlock := false
	r.watches.queue = slices.DeleteFunc(r.watches.queue, func(w *watch) bool {
		if !slices.ContainsFunc(w.waiters, func(to replyAddress) bool { return to.session.isOpen }) {
			r.endWatch(w, func(replyAddress) {})
			return true
		}
		r.maybeExpireWatch(w)
		needsBlock = needsBlock || (r.committed.Header.Time <= w.id.Deadline() && w.id.Deadline() < r.now)
		return len(w.waiters) == 0
	})
	if needsBlock && r.getOldestPendingTime() == receipt.Never {
		r.requestBlock()
	}
}

// requestBlock advances the time of an idle ledger. It submits a read, which
// changes nothing and which a leader cannot censor for long.
func (r *Replica) requestBlock() {
	const lifetime = 10 * time.Second
	request := message.Request{
		Kind: message.RequestRead, Ledger: r.config.ID.Ledger,
		Deadline: r.getLedgerTime().Add(lifetime), ReceiptIDs: make([]receipt.ID, 1),
	}
	r.submitLocalRequest(request.AppendTo(nil))
}
