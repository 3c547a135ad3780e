package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxOutputAge keeps the time in which another party can move an input unnoticed near that of a slow read.
const maxOutputAge = time.Second

// chainLocator gives a trade the certified outputs of its predecessors in the batch,
// which are as recent as a read would be. It is safe for concurrent use.
type chainLocator struct {
	fallback wallet.Locator
	mutex    sync.Mutex
	// outputs has been empty at clearedAt, which bounds its age and its size.
	outputs   map[receipt.ID]*message.ReceiptView
	clearedAt time.Time
}

// recordOutcome replaces the outputs of earlier trades, which a trade with from_ledger does not take.
// isReusable must be false for a replayed outcome, which may be days old.
func (l *chainLocator) recordOutcome(outcome *client.Outcome, isReusable bool) {
	isReusable = isReusable && outcome.Status == client.Saved && !outcome.IsSearchUnverified
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.clearedAt) > maxOutputAge {
		l.outputs, l.clearedAt = map[receipt.ID]*message.ReceiptView{}, time.Now()
	}
	for index := range outcome.Receipts {
		view := &outcome.Receipts[index]
		if isReusable && view.Status == message.StatusActive && view.Slot == receipt.NoSlot && view.TaintedBy.IsEmpty() {
			l.outputs[view.State.ID] = new(*view)
		} else {
			delete(l.outputs, view.State.ID)
		}
	}
}

// LocateReceipts implements wallet.Locator.
func (l *chainLocator) LocateReceipts(ctx context.Context, ids ...receipt.ID) ([]client.Receipt, error) {
	found := l.takeOutputs(ids)
	if len(found) < len(ids) {
		return l.fallback.LocateReceipts(ctx, ids...)
	}
	return found, nil
}

// takeOutputs removes the outputs of ids, because the caller spends them, and returns the recent ones.
func (l *chainLocator) takeOutputs(ids []receipt.ID) (found []client.Receipt) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.clearedAt) > maxOutputAge {
		return nil
	}
	for _, id := range ids {
		view := l.outputs[id]
		if view != nil {
			found = append(found, client.Receipt{ReceiptView: *view, Ledger: view.State.Controller})
			delete(l.outputs, id)
		}
	}
	return found
}
