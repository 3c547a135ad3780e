package faults

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Among fast destinations, a forgery could move ahead of each Dispute. So once one has come too late, the
// receipts that may descend from its subject wait for that issuer. Their labels contain the subject's, which names the forger.

// missedDisputeDuration outlasts the disputes of a forgery that visits every fast destination in turn.
const missedDisputeDuration = block.BacklogTimeout

// missedDispute covers one issuer's late Disputes that may have the same forger. The records of an issuer
// share no ledger but it and this one, which bounds their number.
type missedDispute struct {
	endTime receipt.Timestamp
	// ledgers are in the label of each one's subject.
	ledgers label.Set
	// returnedTo are the ledgers to which a subject was exported although its label already had them.
	returnedTo label.Set
}

// KeepUnconfirmedLabel takes an input that is being exported to destination. The outputs of a split share their transit digest.
func (r *Rules) KeepUnconfirmedLabel(input *state.Record, destination label.LedgerID) {
	ledgers := input.Label.Ledgers()
	if value, found := r.unconfirmedLabels.Get(input.Transit[:]); found {
		ledgers = ledgers.Intersect(state.DecodeSet(value[1:]))
	} else {
		r.Retention.AddTimer(r.Block.Time.Add(missedDisputeDuration), state.TimerUnconfirmedLabel, input.Transit[:])
	}
	r.unconfirmedLabels.Put(input.Transit[:], ledgers.AppendTo([]byte{byte(destination)}))
}

// DeleteUnconfirmedLabel handles a state.TimerUnconfirmedLabel.
func (r *Rules) DeleteUnconfirmedLabel(transit []byte) { r.unconfirmedLabels.Delete(transit) }

// HandleDispute marks the receipt that an issuer disputes.
func (r *Rules) HandleDispute(dispute *block.Message) {
	holder := &r.record
	isSubject := func(candidate *state.Record) bool {
		return candidate.PendingIssuers.Contains(dispute.Author) && candidate.Transit == dispute.Transit
	}
	// The receipt may have been transferred since. The issuer's Confirm of its current version clears the dispute.
	mayHaveSettled := r.Block.Time > dispute.OrderID.Deadline() || r.OrderDecisions.GetDecision(&dispute.OrderID).State == state.DecisionSettled
	mayBeSuccessor := func(candidate *state.Record) bool {
		return mayHaveSettled && candidate.PendingIssuers.Contains(dispute.Author)
	}
	isFound := r.FindRecord(dispute.ReceiptID, holder, isSubject) || r.FindRecord(dispute.ReceiptID, holder, mayBeSuccessor)
	if !isFound || holder.IsOutgoing {
		r.recordMissedDispute(dispute.Author, &dispute.Transit)
	}
	if !isFound || holder.Label.DisputedBy.Contains(dispute.Author) {
		return
	}
	holder.Label.DisputedBy.Add(dispute.Author)
	r.StoreRecord(holder)
	r.EmitEvent(&message.Event{
		Kind: message.EventDisputed, Ledger: dispute.Author,
		Versions: []message.ReceiptVersion{{ID: holder.State.ID, Version: holder.State.Version}},
	})
	disputed := message.ReceiptView{Status: message.StatusActive, State: holder.State, Label: holder.Label}
	r.EmitEvent(&message.Event{Kind: message.EventDisputeNotice, Ledger: dispute.Author, Receipts: []message.ReceiptView{disputed}})
}

// listMissedDisputes returns those of issuer that have not ended.
func (r *Rules) listMissedDisputes(issuer label.LedgerID) (active []missedDispute) {
	value, _ := r.missedDisputes.Get([]byte{byte(issuer)})
	for reader := codec.NewReader(value); reader.Offset() < len(value); {
		missed := missedDispute{endTime: state.ReadTime(&reader)}
		reader.Advance(missed.ledgers.DecodeAt(reader.Position()))
		reader.Advance(missed.returnedTo.DecodeAt(reader.Position()))
		state.CheckStoredValue("missed dispute", reader.Err())
		if r.Block.Time < missed.endTime {
			active = append(active, missed)
		}
	}
	return active
}

// recordMissedDispute takes a Dispute whose receipt has been split or exported.
func (r *Rules) recordMissedDispute(issuer label.LedgerID, transit *receipt.Digest) {
	value, found := r.unconfirmedLabels.Get(transit[:])
	if !found {
		return
	}
	ledgers, inEveryLabel := state.DecodeSet(value[1:]), label.NewSet(issuer, r.ID)
	returnedTo := ledgers.Intersect(label.NewSet(label.LedgerID(value[0]))).Subtract(inEveryLabel)
	active := r.listMissedDisputes(issuer)
	index := slices.IndexFunc(active, func(earlier missedDispute) bool {
		return earlier.ledgers == ledgers || earlier.ledgers.Subtract(inEveryLabel).Intersects(ledgers)
	})
	if index < 0 {
		index, active = len(active), append(active, missedDispute{ledgers: ledgers})
	}
	active[index] = missedDispute{r.Block.Time.Add(missedDisputeDuration), ledgers.Intersect(active[index].ledgers), returnedTo.Union(active[index].returnedTo)}
	var encoded []byte
	for _, missed := range active {
		encoded = missed.returnedTo.AppendTo(missed.ledgers.AppendTo(state.AppendTime(encoded, missed.endTime)))
	}
	r.missedDisputes.Put([]byte{byte(issuer)}, encoded)
}

// SelectDisputingIssuers returns those of pendingIssuers whose missed Dispute may concern an input from
// source, whose outputs get outputLabel. One that has already disputed the input, or is down, delays nothing.
func (r *Rules) SelectDisputingIssuers(pendingIssuers label.Set, outputLabel *label.Label, source label.LedgerID) (disputing label.Set) {
	if r.missedDisputes.Len() == 0 {
		return disputing
	}
	ledgers := outputLabel.Ledgers()
	for issuer := range pendingIssuers.Subtract(outputLabel.DisputedBy).Subtract(r.Block.Unresponsive).All() {
		for _, missed := range r.listMissedDisputes(issuer) {
			// A forgery that comes straight from its author has not outrun a Dispute, unless it has returned there.
			hasEarlierHolder := !ledgers.IsSubsetOf(label.NewSet(issuer, source, r.ID)) || missed.returnedTo.Contains(source)
			if hasEarlierHolder && missed.ledgers.IsSubsetOf(ledgers) {
				disputing.Add(issuer)
			}
		}
	}
	return disputing
}
