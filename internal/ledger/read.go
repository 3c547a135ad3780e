package ledger

import (
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// ReadReceipt returns the answer to a read of id. It shares no memory with the ledger.
func (l *Ledger) ReadReceipt(id receipt.ID) message.ReceiptView {
	var view message.ReceiptView
	l.loadView(id, new(record), &view)
	return view
}

// AppendReceiptView appends the encoding of ReadReceipt(id) without allocating.
func (l *Ledger) AppendReceiptView(buffer []byte, id receipt.ID) []byte {
	var view message.ReceiptView
	l.loadView(id, &l.record, &view)
	return view.AppendTo(buffer)
}

func (l *Ledger) loadView(id receipt.ID, buffer *record, view *message.ReceiptView) {
	l.refreshCache()
	if l.loadRecord(id, buffer) {
		l.fillView(view, buffer)
		return
	}
	retired, _ := l.getTombstone(id)
	view.Status, view.State.ID, view.State.Version, view.MovedTo = retired.status, id, retired.version, retired.movedTo
}

func (l *Ledger) readReceipts(ids []receipt.ID) []message.ReceiptView {
	views := make([]message.ReceiptView, len(ids))
	for index, id := range ids {
		views[index] = l.ReadReceipt(id)
	}
	return views
}

// ScanReceipts visits the ACTIVE and OUTGOING receipts from cursor (0 at first)
// until visit returns false, and returns the cursor after the last one visited.
// A receipt that stays live during a resumed scan is visited exactly once. The
// view is valid only during the call.
func (l *Ledger) ScanReceipts(cursor uint64, visit func(*message.ReceiptView) bool) (next uint64, done bool) {
	l.refreshCache()
	var buffer record
	var view message.ReceiptView
	return l.receipts.Scan(cursor, func(key, head []byte) bool {
		l.decodeRecord(receipt.ID(key), head, &buffer)
		l.fillView(&view, &buffer)
		return visit(&view)
	})
}

// IsRegistered reports whether digest is unconsumed in this issuer's registry.
func (l *Ledger) IsRegistered(digest receipt.Digest) bool { return hasKey(l.registry, digest[:]) }

// ListIssuerTotals returns what this ledger has issued and redeemed, sorted by kind.
func (l *Ledger) ListIssuerTotals() []IssuerTotal {
	var totals []IssuerTotal
	l.totals.Scan(0, func(_, value []byte) bool {
		totals = append(totals, decodeIssuerTotal(value))
		return true
	})
	slices.SortFunc(totals, func(a, b IssuerTotal) int { return strings.Compare(a.Kind, b.Kind) })
	return totals
}

// OpenExport is an order whose inputs are OUTGOING at this source. It waits for its destination.
type OpenExport struct {
	OrderID     receipt.OrderID `json:"order_id"`
	Destination label.LedgerID  `json:"destination"`
	InputCount  int             `json:"input_count"`
}

// ScanOpenExports visits this source's open orders, in the manner of ScanReceipts.
func (l *Ledger) ScanOpenExports(cursor uint64, visit func(OpenExport) bool) (next uint64, done bool) {
	return l.openExports.Scan(cursor, func(key, value []byte) bool {
		return visit(OpenExport{OrderID: receipt.OrderID(key), Destination: label.LedgerID(value[0]), InputCount: len(value[openExportPrefixSize:]) / openInputSize})
	})
}

// WaitingOrder is an order that this destination has not decided. If both sets
// are empty, it waits for another order under which one of its IDs is OUTGOING.
type WaitingOrder struct {
	OrderID receipt.OrderID `json:"order_id"`
	// MissingSources have not exported.
	MissingSources label.Set `json:"missing_sources"`
	// MissingIssuers had not confirmed when the order was last evaluated.
	MissingIssuers label.Set `json:"missing_issuers"`
}

// ScanWaitingOrders visits this destination's undecided orders that are in memory, in the manner of ScanReceipts.
func (l *Ledger) ScanWaitingOrders(cursor uint64, visit func(WaitingOrder) bool) (next uint64, done bool) {
	return l.waitingOrders.Scan(cursor, func(key, value []byte) bool {
		waiting := decodeWaitingOrder(value)
		return hasKey(l.orderDecisions, key) || visit(WaitingOrder{
			OrderID: receipt.OrderID(key), MissingSources: waiting.sources.Subtract(waiting.exported), MissingIssuers: waiting.missingIssuers,
		})
	})
}

// ParkedStep is a step that waits in this issuer's registry for a digest.
type ParkedStep struct {
	Key     StepKey
	Kind    message.Kind
	Author  label.LedgerID
	OrderID receipt.OrderID
	// Missing is a consumed digest that the registry lacks. It belongs to the
	// order's input Input, and a statement of Source produces it.
	Missing receipt.Digest
	Input   message.ReceiptVersion
	Source  label.LedgerID
	// Height and ParkedAt identify this ledger's block that received the statement.
	Height   uint64
	ParkedAt receipt.Timestamp
}

// FindParkedStep returns the step with the given key if it is still parked.
func (l *Ledger) FindParkedStep(key StepKey) (ParkedStep, bool) {
	value, found := l.parkedSteps.Get(key[:])
	if !found {
		return ParkedStep{}, false
	}
	return l.describeParkedStep(value), true
}

// ScanParkedSteps visits the parked steps that are in memory, in the manner of ScanReceipts.
func (l *Ledger) ScanParkedSteps(cursor uint64, visit func(ParkedStep) bool) (next uint64, done bool) {
	return l.parkedSteps.Scan(cursor, func(_, value []byte) bool { return visit(l.describeParkedStep(value)) })
}

// ScanSpilledSteps visits the parked steps on disk whose keys follow afterKey
// (nil at first) until visit returns false. It reports whether it reached the end.
func (l *Ledger) ScanSpilledSteps(afterKey []byte, visit func(ParkedStep) bool) (done bool) {
	return l.parkedSteps.ScanSpilled(afterKey, func(_, value []byte) bool { return visit(l.describeParkedStep(value)) })
}

func (l *Ledger) describeParkedStep(value []byte) ParkedStep {
	step := &l.step
	step.decode(value)
	missing := l.findAwaitedDigest(step)
	return ParkedStep{
		Key: step.makeKey(), Kind: step.kind, Author: step.author, OrderID: step.orderID,
		Missing: missing.digest, Input: missing.state, Source: missing.source, Height: step.height, ParkedAt: step.receivedAt,
	}
}

// RecordCounts holds the sizes of the ledger's tables.
type RecordCounts struct {
	Receipts, Tombstones, RegisteredDigests int
	OpenExports, WaitingOrders              int
	Decisions, EarlyConfirms                int
	ParkedSteps, RelayedSteps               int
}

// CountRecords returns the sizes of the ledger's tables in constant time.
func (l *Ledger) CountRecords() RecordCounts {
	return RecordCounts{
		Receipts: l.receipts.Len(), Tombstones: l.tombstones.Len(), RegisteredDigests: l.registry.Len(),
		OpenExports: l.openExports.Len(), WaitingOrders: l.waitingOrders.Len(),
		Decisions: l.requestDecisions.Len() + l.orderDecisions.Len(), EarlyConfirms: l.earlyConfirms.Len(),
		ParkedSteps: l.parkedSteps.Len(), RelayedSteps: l.relayedSteps.Len(),
	}
}
