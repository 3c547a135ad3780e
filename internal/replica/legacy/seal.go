package legacy

import (
	"bytes"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/reclaim"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// retiredLedgers returns the ledgers that this ledger has sealed.
func (l *Ledger) retiredLedgers() label.Set {
	l.refreshCache()
	return l.retired
}

// getRetirement returns the encoded proof.Retirement of one of retiredLedgers or of this ledger, or nil.
func (l *Ledger) getRetirement(retired label.LedgerID) []byte {
	encoded, _ := l.retirements.Get([]byte{byte(retired)})
	return bytes.Clone(encoded)
}

func (l *Ledger) loadSeals() reclaim.Seals {
	seals := reclaim.Seals{}
	for retired := range l.retiredLedgers().All() {
		senders := l.getSealSenders(retired)
		if !l.hasDeferredStatements(retired) {
			senders.Add(l.id)
		}
		seals[retired] = senders
	}
	return seals
}

func (l *Ledger) getSealSenders(retired label.LedgerID) label.Set {
	value, _ := l.sealSenders.Get([]byte{byte(retired)})
	return decodeSet(value)
}

func (l *Ledger) handleRetire(id receipt.OrderID, retirement *proof.Retirement) {
	l.maybeSealLedger(retirement)
	l.completeRequest(&message.Event{Kind: message.EventRelayed, ID: id})
}

// maybeApplyOwnRetirement precedes the other inputs of a block. The first block after an
// outage can also have orders that would be void, because the others have already sealed this ledger.
func (l *Ledger) maybeApplyOwnRetirement(requests []preparedRequest) {
	for index := 0; l.rulesVersion >= rulesVersion3 && index < len(requests); index++ {
		request := &requests[index]
		isOwn := request.Err == nil && request.body.Kind == message.RequestRetire && request.body.retirement.Declaration.Ledger == l.id
		if isOwn && l.checkRequest(request, l.block.Time) == nil {
			l.handleRequest(request)
			l.drainLocalWork()
		}
	}
}

// handleSealed records the sender, and seals the ledger here too. Only a sender's first
// message about a ledger is verified, which is deterministic because it needs only the manifest.
func (l *Ledger) handleSealed(sealed *preparedMessage) {
	senders := l.getSealSenders(sealed.Accused)
	if l.rulesVersion < rulesVersion2 || senders.Contains(sealed.Author) {
		return
	}
	senders.Add(sealed.Author)
	l.sealSenders.Put([]byte{byte(sealed.Accused)}, senders.AppendTo(nil))
	retirement, err := proof.ParseRetirement(sealed.Payload)
	if err == nil && !l.retired.Contains(sealed.Accused) && retirement.Verify(proof.NewKeyring(l.manifest, l.verifier)) == nil {
		l.maybeSealLedger(&retirement)
	}
}

// maybeSealLedger ends every wait for the ledger of a verified retirement. A ledger that
// learns of its own becomes faulty, and settles nothing more.
func (l *Ledger) maybeSealLedger(retirement *proof.Retirement) {
	retired := retirement.Declaration.Ledger
	if hasKey(l.retirements, []byte{byte(retired)}) {
		return
	}
	if !l.faulty.Contains(retired) {
		request := &message.Request{Kind: message.RequestDeclareFaulty, Ledger: l.id, Payload: retirement.Declaration.AppendTo(nil)}
		l.recordFault(retired, request)
		l.announceFault(receipt.OrderID{}, retired, request)
	}
	if retired == l.id {
		if l.rulesVersion >= rulesVersion3 {
			l.retirements.Put([]byte{byte(retired)}, retirement.AppendTo(nil))
			l.refuseOrdersFrom(l.knownLedgers, message.ReasonDestinationFaulty)
		}
		return
	}
	l.retired.Add(retired)
	l.block.Unresponsive.Add(retired)
	l.settings.Put([]byte{settingRetired}, l.retired.AppendTo(nil))
	l.retirements.Put([]byte{byte(retired)}, retirement.AppendTo(nil))

	l.refuseOrdersFrom(label.NewSet(retired), message.ReasonSourceFaulty)
	namesRetired := func(value []byte) bool { return label.LedgerID(value[0]) == retired }
	for _, orderID := range selectKeys(l.openExports, namesRetired) {
		l.keepSealedExport(receipt.OrderID(orderID))
		l.handleSettle(retired, receipt.OrderID(orderID))
	}
	for _, orderID := range selectKeys(l.preparedSettles, namesRetired) {
		l.discardPreparedSettle((*receipt.OrderID)(orderID))
	}
	for _, key := range selectKeys(l.relayedStepAuthors, namesRetired) {
		l.relayedStepAuthors.Delete(key)
	}
	l.removeRetiredIssuer(retired)
	l.releaseCopyPin(retired)
	l.releasePinsOfRetiredIssuers()
	l.queueUnconfirmedOrders(0)
	l.sendSealed(label.NewSet(retired), l.knownLedgers)
}

// isRetired reports whether this ledger has committed its own retirement under rulesVersion3 or later.
func (l *Ledger) isRetired() bool {
	return l.faulty.Contains(l.id) && hasKey(l.retirements, []byte{byte(l.id)})
}

func (l *Ledger) refuseOrdersFrom(sources label.Set, reason message.Reason) {
	l.demotePendingOrders(l.block.Time)
	for _, key := range selectKeys(l.waitingOrders, func(value []byte) bool { return decodeWaitingOrder(value).sources.Intersects(sources) }) {
		if !l.orderDecisions.hasDecision((*receipt.OrderID)(key)) {
			waiting, _ := l.loadWaitingOrder(receipt.OrderID(key))
			l.refuseOrder(receipt.OrderID(key), &waiting, refusal{reason: reason})
		}
	}
}

// hasDeferredStatements delays this ledger's seal of author, because a Reclaim relies on the seal following their effects.
func (l *Ledger) hasDeferredStatements(author label.LedgerID) bool {
	return l.getLedgerCounter(settingDeferredStatements, author) > 0
}

func (l *Ledger) sendSealed(retiredLedgers, receivers label.Set) {
	receivers.Remove(l.id)
	for retired := range retiredLedgers.All() {
		if l.hasDeferredStatements(retired) {
			continue
		}
		sealed := message.Message{Kind: message.KindSealed, Accused: retired, Payload: l.getRetirement(retired)}
		for receiver := range receivers.All() {
			l.sendMessage(receiver, &sealed, true)
		}
	}
}

// selectKeys returns the sorted keys of the records, in memory or spilled, whose values isSelected accepts.
func selectKeys(source *table.Table, isSelected func(value []byte) bool) (keys [][]byte) {
	visit := func(key, value []byte) bool {
		if isSelected(value) {
			keys = append(keys, bytes.Clone(key))
		}
		return true
	}
	source.Scan(0, visit)
	source.ScanSpilled(nil, visit)
	slices.SortFunc(keys, bytes.Compare)
	return keys
}
