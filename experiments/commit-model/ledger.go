package main

import "slices"

// Record is a live receipt. It is OUTGOING while Order is set, and otherwise ACTIVE.
type Record struct {
	State       State
	Label       Label
	ConfirmedBy Set
	Order       *Order
}

func (r *Record) isConfirmed() bool { return r.ConfirmedBy.containsAll(r.State.getIssuers()) }

// Ledger is the replicated state of one ledger, in all of its roles.
type Ledger struct {
	world                         *World
	index, clock                  int
	self                          Set
	requiresConfirmed, isManual   bool
	upgraded, sealed              Set
	sealedBy                      [ledgerCount]Set
	channelClocks                 [ledgerCount]int
	localMessages, parkedSteps    []Message
	records                       []*Record
	exports                       []*Export
	decisions                     []*Decision
	registry                      []*Entry
	arrivals, retainedSettlements []*Order
}

func (l *Ledger) sendMessage(receivers Set, message Message) {
	message.From, message.SendTime = l.index, l.clock
	l.world.checkStatement(message)
	for receiver := range (receivers &^ l.sealed).iterateMembers {
		if receiver == l.index {
			l.localMessages = append(l.localMessages, message)
		} else {
			l.world.enqueueMessage(receiver, message)
		}
	}
}

func (l *Ledger) supportsOrder(order *Order) bool {
	return order.IsLegacy || l.upgraded.contains(l.index)
}

func (l *Ledger) applyMessage(message Message) {
	order := message.Order
	if l.sealed.contains(message.From) || order != nil && !l.supportsOrder(order) {
		return
	}
	l.channelClocks[message.From] = max(l.channelClocks[message.From], message.SendTime)
	switch message.Type {
	case messageAnnouncement:
		l.upgraded |= makeSet(message.From)
	case messageSealed:
		if l.sealLedger(message.Subject) {
			l.sealedBy[message.From] |= makeSet(message.Subject)
		}
	case messageConfirm:
		if record := l.findRecord(message.State); record != nil && record.State == message.State {
			l.confirmRecord(record, makeSet(message.From))
		}
	}
	if order == nil {
		return
	}
	if order.Issuers.contains(l.index) {
		l.applyAsIssuer(message)
	}
	if order.Decider == l.index {
		l.applyAsDecider(message)
	}
	if order.Destination == l.index && message.Type == messageSettle && message.From == order.Decider {
		l.applySettleAsDestination(message)
	}
	if order.Sources.contains(l.index) {
		l.applyAsSource(message)
	}
}

// finishBlock applies the ledger's messages to itself and every rule that has become enabled.
func (l *Ledger) finishBlock() {
	for isFirst := true; isFirst || len(l.localMessages) > 0; isFirst = false {
		for len(l.localMessages) > 0 {
			message := l.localMessages[0]
			l.localMessages = l.localMessages[1:]
			l.applyMessage(message)
		}
		l.evaluateDecisions()
		if len(l.localMessages) == 0 {
			l.closeExports()
			l.returnAbandonedReservations()
		}
	}
	l.arrivals = slices.DeleteFunc(l.arrivals, func(order *Order) bool {
		return l.hasChannelPassed(order.Decider, order) || l.world.hasFault("destination_keeps_no_arrivals")
	})
}

// hasChannelPassed reports whether sender can no longer send a message that precedes the deadline of order.
func (l *Ledger) hasChannelPassed(sender int, order *Order) bool {
	return l.sealed.contains(sender) || l.channelClocks[sender] > order.Deadline
}

// sealLedger commits the retirement of retired. It returns false if the authority has not signed one.
func (l *Ledger) sealLedger(retired int) bool {
	if !l.world.retired.contains(retired) || retired == l.index {
		return false
	}
	if !l.sealed.contains(retired) {
		l.sealed |= makeSet(retired)
		l.world.channels[l.index][retired] = nil
		l.sendRecoveredSettlements()
		l.sendMessage(allLedgers, Message{Type: messageSealed, Subject: retired})
	}
	return true
}

// findRecord returns the record in the slot of state, which is its ID and its exact set of issuers.
func (l *Ledger) findRecord(state State) *Record {
	for _, record := range l.records {
		if record.State.ID == state.ID && (record.State.getIssuers() == state.getIssuers() || l.world.hasFault("slot_ignores_issuers")) {
			return record
		}
	}
	return nil
}

func (l *Ledger) storeRecord(state State, label Label, confirmedBy Set) {
	previous, record := l.findRecord(state), &Record{State: state, Label: label}
	l.world.checkStoredState(l, state, previous)
	l.records = append(slices.DeleteFunc(l.records, func(other *Record) bool { return other == previous }), record)
	l.confirmRecord(record, confirmedBy)
}

func (l *Ledger) confirmRecord(record *Record, issuers Set) {
	record.ConfirmedBy |= issuers & record.State.getIssuers()
	if !l.isManual {
		l.endorseRecord(record)
	}
}

func (l *Ledger) endorseRecord(record *Record) {
	if record.Order == nil && (record.isConfirmed() || l.world.hasFault("endorsement_needs_no_confirmation")) {
		retained := record.State.getIssuers() | l.self
		record.Label.Removed = (record.Label.Removed | record.Label.getLedgers()) &^ retained
		record.Label.Graph = slices.Collect(retained.iterateMembers)
	}
}

func (l *Ledger) extendLabel(label Label, ledgers Set) Label {
	if !l.world.hasFault("label_keeps_duplicates") {
		ledgers &^= label.getLedgers()
	}
	label.Graph = slices.AppendSeq(slices.Clone(label.Graph), ledgers.iterateMembers)
	return label
}

// applySettleAsDestination ignores only what no honest issuer sends: a replay, or a second copy of a confirmed record.
func (l *Ledger) applySettleAsDestination(message Message) {
	order, confirmedBy := message.Order, message.Order.Issuers
	if order.Decider == l.index {
		confirmedBy = l.findDecision(order).ReservedBy
	} else {
		isRefused := l.hasConflict(order, !l.world.hasFault("destination_refuses_any_conflict")) ||
			l.world.hasFault("destination_checks_deadline") && l.clock > order.Deadline
		if isRefused || l.hasChannelPassed(order.Decider, order) || slices.Contains(l.arrivals, order) {
			return
		}
		l.arrivals = append(l.arrivals, order)
	}
	var dependencies Set
	for _, output := range order.Outputs {
		label := l.extendLabel(Label{History: l.self}, output.getIssuers()|l.self)
		for position, input := range order.Inputs {
			if received, source := message.Labels[position], makeSet(input.Controller); input.Units&output.Units != 0 {
				label.Removed, label.History = label.Removed|received.Removed, label.History|received.History|source
				label = l.extendLabel(label, received.getLedgers())
				if !l.world.hasFault("label_omits_source") {
					label = l.extendLabel(label, source)
				}
			}
		}
		l.storeRecord(output, label, confirmedBy)
		dependencies |= l.findRecord(output).Label.getLedgers()
	}
	l.world.outcomes[order.ID].IsPersisted, l.world.outcomes[order.ID].DependsOn = true, dependencies
	l.sendMessage(order.Sources, Message{Type: messageNotice, Order: order})
}

// hasConflict reports whether an output's slot is in use. A confirmed arrival replaces an OUTGOING record of a lower version.
// With -issuer-decides, the destination cannot refuse, so it also replaces any other OUTGOING or unconfirmed record.
func (l *Ledger) hasConflict(order *Order, isConfirmed bool) bool {
	return slices.ContainsFunc(order.Outputs, func(output State) bool {
		record := l.findRecord(output)
		if record != nil && isConfirmed && !*isIssuerDecider && !l.world.hasFault("arrival_replaces_confirmed_record") {
			return record.Order == nil || record.State.Version >= output.Version
		}
		if record != nil && isConfirmed {
			return record.Order == nil && record.isConfirmed() && !l.world.hasFault("arrival_replaces_confirmed_record")
		}
		return record != nil && record.Order != order
	})
}
