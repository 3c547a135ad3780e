package ledger

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// Among fast destinations, a forgery could move ahead of each Dispute. So once one has come too late, the
// receipts that may descend from its subject wait for that issuer. Their labels contain the subject's, which names the forger.
const (
	// missedDisputeDuration outlasts the disputes of a forgery that visits every fast destination in turn.
	missedDisputeDuration = BacklogTimeout
	// issuerCheckDelay exceeds the time after which a peer that acknowledges no Probe is unresponsive.
	issuerCheckDelay = 15 * time.Second
)

// missedDispute covers the late Disputes of one issuer.
type missedDispute struct {
	endTime receipt.Timestamp
	// ledgers are in the label of each one's subject.
	ledgers label.Set
}

// keepUnconfirmedLabel takes an input that is being exported. The outputs of a split share their transit digest.
func (l *Ledger) keepUnconfirmedLabel(input *record) {
	if l.rulesVersion < rulesVersion3 {
		return
	}
	ledgers := input.label.Ledgers()
	if value, found := l.unconfirmedLabels.Get(input.transit[:]); found {
		ledgers = ledgers.Intersect(decodeSet(value))
	} else {
		l.retention.addTimer(l.block.Time.Add(missedDisputeDuration), timerUnconfirmedLabel, input.transit[:])
	}
	l.unconfirmedLabels.Put(input.transit[:], ledgers.AppendTo(nil))
}

func (l *Ledger) getMissedDispute(issuer label.LedgerID) (missed missedDispute, isActive bool) {
	value, found := l.missedDisputes.Get([]byte{byte(issuer)})
	if !found {
		return missed, false
	}
	missed = missedDispute{readTime(new(codec.NewReader(value))), decodeSet(value[timeSize:])}
	return missed, l.block.Time < missed.endTime
}

// recordMissedDispute takes a Dispute whose receipt has been split or exported.
func (l *Ledger) recordMissedDispute(issuer label.LedgerID, transit *receipt.Digest) {
	value, found := l.unconfirmedLabels.Get(transit[:])
	if !found {
		return
	}
	ledgers := decodeSet(value)
	if earlier, isActive := l.getMissedDispute(issuer); isActive {
		ledgers = ledgers.Intersect(earlier.ledgers)
	}
	l.missedDisputes.Put([]byte{byte(issuer)}, ledgers.AppendTo(appendTime(nil, l.block.Time.Add(missedDisputeDuration))))
}

// selectDisputingIssuers returns those of pendingIssuers whose missed Dispute may concern the input
// at inputIndex. One that has already disputed the input, or is down, delays nothing.
func (l *Ledger) selectDisputingIssuers(s *settlement, inputIndex int, pendingIssuers label.Set) (disputing label.Set) {
	input := &s.inputs[inputIndex]
	// An owner must be able to separate other metal from that of an issuer that sends false disputes.
	if l.missedDisputes.Len() == 0 || input.Source == l.id && !s.transits[inputIndex].changesOwner && s.separatesIssuers(inputIndex) {
		return disputing
	}
	outputLabel := &s.records[input.FirstOutput].label
	ledgers := outputLabel.Ledgers()
	for issuer := range pendingIssuers.Subtract(outputLabel.DisputedBy).Subtract(l.block.Unresponsive).All() {
		// A forgery that comes straight from its author has not outrun a Dispute.
		hasEarlierHolder := !ledgers.IsSubsetOf(label.NewSet(issuer, input.Source, l.id))
		if missed, isActive := l.getMissedDispute(issuer); isActive && hasEarlierHolder && missed.ledgers.IsSubsetOf(ledgers) {
			disputing.Add(issuer)
		}
	}
	return disputing
}

// probeIssuers evaluates an order again once those of issuers that are down have become unresponsive.
func (l *Ledger) probeIssuers(orderID *receipt.OrderID, issuers label.Set) {
	for issuer := range issuers.All() {
		l.maybeSendProbe(issuer, l.block.Height)
	}
	if !issuers.IsEmpty() {
		l.deadlines.addTimer(l.block.Time.Add(issuerCheckDelay), timerWaitingOrder, orderID[:])
	}
}

// separatesIssuers reports whether each output of an input has fewer issuers, which a forgery cannot repeat for long.
func (s *settlement) separatesIssuers(inputIndex int) bool {
	input, issuers := &s.inputs[inputIndex], s.transits[inputIndex].issuers
	for outputIndex := range input.OutputCount {
		if issuers.IsSubsetOf(s.records[input.FirstOutput+outputIndex].state.Backing.Issuers()) {
			return false
		}
	}
	return true
}
