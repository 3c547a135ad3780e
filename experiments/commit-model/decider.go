package main

import "slices"

// Decision is the decider's record of one order.
type Decision struct {
	Order                                    *Order
	Labels                                   []Label
	ExportedBy, ReservedBy, UnacknowledgedBy Set
	IsDeclined, IsSettled, IsReturned        bool
}

func (l *Ledger) findDecision(order *Order) *Decision {
	for _, decision := range l.decisions {
		if decision.Order.ID == order.ID {
			return decision
		}
	}
	l.decisions = append(l.decisions, &Decision{Order: order, Labels: make([]Label, len(order.Inputs))})
	return l.decisions[len(l.decisions)-1]
}

// declineOrder handles a Decline or a signer's Cancel. Past the deadline, a settlement may have been deleted.
func (l *Ledger) declineOrder(order *Order) {
	if l.supportsOrder(order) && (l.clock <= order.Deadline || l.world.hasFault("cancel_after_deadline")) {
		l.findDecision(order).IsDeclined = true
	}
}

func (l *Ledger) applyAsDecider(message Message) {
	order, sender := message.Order, makeSet(message.From)
	switch {
	case message.Type == messageExport && order.Sources.containsAll(sender) && !l.hasChannelPassed(message.From, order):
		decision := l.findDecision(order)
		if decision.ExportedBy.containsAll(sender) {
			return
		}
		decision.ExportedBy |= sender
		for position, input := range order.Inputs {
			if input.Controller == message.From {
				decision.Labels[position] = message.Labels[position]
			}
		}
		if decision.IsReturned {
			l.sendMessage(sender|order.Issuers, Message{Type: messageReturn, Order: order, Subject: message.From})
		}
	case message.Type == messageReserved && l.clock <= order.Deadline:
		l.findDecision(order).ReservedBy |= sender & order.Issuers
	case message.Type == messageDecline && (order.Sources | order.Issuers).containsAll(sender):
		l.declineOrder(order)
	case message.Type == messageAcknowledge:
		for _, decision := range l.decisions {
			if decision.Order == order {
				decision.UnacknowledgedBy &^= sender
			}
		}
	}
}

func (l *Ledger) evaluateDecisions() {
	for _, decision := range l.decisions {
		if !decision.IsSettled && !decision.IsReturned {
			l.evaluateDecision(decision)
		}
	}
	if len(l.localMessages) > 0 {
		return
	}
	l.decisions = slices.DeleteFunc(l.decisions, func(decision *Decision) bool {
		order := decision.Order
		isExpired := l.clock > order.Deadline && l.sealed.containsAll(decision.UnacknowledgedBy)
		for source := range decision.ExportedBy.iterateMembers {
			isExpired = isExpired && (l.hasChannelPassed(source, order) || l.world.hasFault("decision_ignores_channel_clock"))
		}
		if isExpired && decision.IsSettled && order.Issuers.countMembers() > 1 && !l.world.hasFault("decider_sends_no_forget") {
			l.sendMessage(order.Issuers, Message{Type: messageForget, Order: order})
		}
		return isExpired
	})
}

func (l *Ledger) evaluateDecision(decision *Decision) {
	order, awaited := decision.Order, decision.Order.Issuers
	if order.IsFast && (order.IsLocalSplit || !l.requiresConfirmed) {
		awaited &= l.self
	}
	isExpired := l.clock > order.Deadline && (decision.ReservedBy == order.Issuers || !l.world.hasFault("decider_waits_for_all_issuers"))
	isSupported := order.IsLegacy || l.upgraded.containsAll(order.getLedgers()) || l.world.hasFault("decider_ignores_announcements")
	switch {
	case isExpired || !isSupported || decision.IsDeclined || order.getRequiredLedgers()&l.sealed != 0:
		decision.IsReturned = true
		l.world.outcomes[order.ID].RefusedBy |= l.self
		for source := range decision.ExportedBy.iterateMembers {
			l.sendMessage(makeSet(source)|order.Issuers, Message{Type: messageReturn, Order: order, Subject: source})
		}
	case decision.ExportedBy != order.Sources || !decision.ReservedBy.containsAll(awaited):
	case order.Destination == l.index && l.hasConflict(order, decision.ReservedBy == order.Issuers):
	case len(l.localMessages) == 0: // Each settlement is applied before the next conflict check.
		decision.IsSettled, decision.UnacknowledgedBy = true, order.Issuers
		l.world.outcomes[order.ID].IsDecided = true
		l.sendMessage(order.getLedgers(), Message{Type: messageSettle, Order: order, Labels: decision.Labels})
	}
}
