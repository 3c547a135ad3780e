package ledger

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// handleSetPolicy replaces the policy. The version keeps a delayed or replayed
// request from reverting a later one.
func (l *Ledger) handleSetPolicy(id receipt.OrderID, policy message.Policy) {
	context := l.context
	if policy.Version != context.Policies[l.id].Version+1 {
		context.RejectRequest(id, message.ReasonStaleVersion)
		return
	}
	context.PutAnnouncement(l.id, context.GetRulesVersion(), policy)
	context.CompleteRequest(&message.Event{Kind: message.EventPolicyChanged, ID: id, Policy: policy})
	l.announcePolicy(context.Known)
	l.destination.QueueWaitingOrders()
}

func (l *Ledger) announcePolicy(receivers label.Set) {
	announcement := message.Message{Kind: message.KindAnnouncement, RulesVersion: l.context.GetRulesVersion(), Policy: l.context.Policies[l.id]}
	l.context.SendToPeers(receivers, &announcement, false)
}
