package legacy

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// A small input can release much stored work, such as a Confirm that settles a waiting order. So from
// rulesVersion3 on, a block's batches, its requests and its timers each have a budget. Past it, the work
// that can exceed the size of its input is deferred to the next block.
const (
	// maxPhaseWorkBytes counts the events and messages emitted, and the stored orders and steps processed.
	maxPhaseWorkBytes = 8 << 20
	// timerWorkBytes is charged for the table operations of an order's timer.
	timerWorkBytes = 128
)

func (l *Ledger) chargeWork(byteCount int) { l.workBytes += byteCount }

func (l *Ledger) chargePlan(plan *settlementPlan) {
	if !plan.hasInvalidItem { // Its outputs are otherwise undefined.
		l.chargeWork(len(plan.outputs))
	}
}

func (l *Ledger) isOverBudget() bool {
	return l.workBytes >= maxPhaseWorkBytes && l.rulesVersion >= rulesVersion3
}

// deferWork sets a timer that is already due. It follows all others that are, so a backlog starves none of them.
func (l *Ledger) deferWork(kind timerKind, argument []byte) {
	l.deadlines.addTimer(l.block.Time.Add(-deadlineResolution), kind, argument)
}

// deferStatement is deferWork for a statement of author. It also delays this ledger's Sealed for author.
func (l *Ledger) deferStatement(author label.LedgerID, kind timerKind, argument []byte) {
	l.addToLedgerCounter(settingDeferredStatements, author, 1)
	l.deferWork(timerDeferredStatement, append([]byte{byte(author), byte(kind)}, argument...))
}

func (l *Ledger) handleDeferredStatement(argument []byte, due receipt.Timestamp) {
	author := label.LedgerID(argument[0])
	l.handleTimer(timerKind(argument[1]), argument[2:], due)
	l.addToLedgerCounter(settingDeferredStatements, author, -1)
	l.sendSealed(l.retired.Intersect(label.NewSet(author)), l.knownLedgers)
}

// isDeferrable is true for the requests whose events can far exceed their size, and for those that may depend on an earlier one of them.
func isDeferrable(request *preparedRequest) bool {
	switch request.body.Kind {
	case message.RequestOrder, message.RequestRead, message.RequestEndorse, message.RequestRedeem:
		return true
	default:
		return false
	}
}
