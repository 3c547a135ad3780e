package ledger

import (
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maybeApplyOwnRetirement precedes the other inputs of a block. The first block after an
// outage can also have orders that would be void, because the others have already sealed this ledger.
func (l *Ledger) maybeApplyOwnRetirement(requests []PreparedRequest) {
	for index := range requests {
		if request := &requests[index]; request.Err == nil && request.body.Kind == message.RequestRetire && request.body.retirement.Declaration.Ledger == l.id {
			l.applyRequest(request)
		}
	}
}

// handleSealed records the sender, and seals the ledger here too. Only a sender's first
// message about a ledger is verified, which is deterministic because it needs only the manifest.
func (l *Ledger) handleSealed(sealed *block.Message) {
	isNew := l.context.AddSealSender(sealed.Accused, sealed.Author)
	if !isNew {
		return
	}
	if l.context.Retired.Contains(sealed.Accused) {
		l.issuer.ScheduleRegistryScan()
		return
	}
	retirement, err := proof.ParseRetirement(sealed.Payload)
	if err == nil && retirement.Verify(proof.NewKeyring(l.context.Manifest, l.verifier)) == nil {
		l.maybeSealLedger(&retirement)
	}
}

// maybeSealLedger ends every wait for the ledger of a verified retirement. A ledger that
// learns of its own becomes faulty, and settles nothing more.
func (l *Ledger) maybeSealLedger(retirement *proof.Retirement) {
	context, retired := l.context, retirement.Declaration.Ledger
	if context.GetRetirement(retired) != nil {
		return
	}
	if !context.Faulty.Contains(retired) {
		l.faults.RecordFault(receipt.OrderID{}, retired, &message.Request{Kind: message.RequestDeclareFaulty, Ledger: l.id, Payload: retirement.Declaration.AppendTo(nil)})
	}
	context.PutRetirement(retirement)
	l.destination.QueueWaitingOrders()
	if retired == l.id {
		return
	}
	context.Block.Unresponsive.Add(retired)
	l.source.DropExports(retired)
	context.ReleasePinsOfRetiredIssuers()
	l.issuer.ScheduleRegistryScan()
	l.queueSeals(label.NewSet(retired))
}

// queueSeals makes this ledger send a Sealed for each of retired to all ledgers.
func (l *Ledger) queueSeals(retired label.Set) {
	if !retired.IsEmpty() {
		l.context.PutLedgerSet(state.SettingUnsentSeals, l.context.GetLedgerSet(state.SettingUnsentSeals).Union(retired))
	}
}

// resolveRetirements ends a block. The Sealed that this ledger sends to itself can enable further rules.
func (l *Ledger) resolveRetirements() {
	if l.context.Retired.IsEmpty() {
		return
	}
	l.context.BeginPhase()
	for hasWork := true; hasWork; {
		l.issuer.ResolveRetirements()
		l.drainLocalWork()
		if !l.issuer.NeedsResolution() {
			l.sendSeals()
			l.drainLocalWork()
		}
		hasWork = l.issuer.NeedsResolution()
		if hasWork && l.context.IsOverBudget() {
			l.issuer.DeferResolution()
			return
		}
	}
}

// sendSeals withholds a Sealed while the budget defers a Return or Restore that answers the retired ledger, because it must follow them.
func (l *Ledger) sendSeals() {
	context := l.context
	unsent := context.GetLedgerSet(state.SettingUnsentSeals)
	for retired := range unsent.All() {
		if context.GetLedgerCounter(state.SettingDeferredStatements, retired) > 0 {
			continue
		}
		sealed := message.Message{Kind: message.KindSealed, Accused: retired, Payload: context.GetRetirement(retired)}
		for receiver := range context.Known.All() {
			context.SendMessage(receiver, &sealed, true)
		}
		context.PutLedgerSet(state.SettingUnsentSeals, context.GetLedgerSet(state.SettingUnsentSeals).Subtract(label.NewSet(retired)))
	}
}
