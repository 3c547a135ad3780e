package legacy

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// Among fast destinations, a forgery could move ahead of each Dispute. So once one has come too late, the
// receipts that may descend from its subject wait for that issuer. Their labels contain the subject's, which names the forger.
const (
	// missedDisputeDuration outlasts the disputes of a forgery that visits every fast destination in turn.
	missedDisputeDuration = backlogTimeout
	// issuerCheckDelay exceeds the time after which a peer that acknowledges no Probe is unresponsive.
	issuerCheckDelay = 15 * time.Second
	// issuerRecheckInterval applies after that, because an issuer can stop later, and this ledger's own outage extends its timeout.
	issuerRecheckInterval = 5 * time.Second
)

// missedDispute covers one issuer's late Disputes that may have the same forger. The records of an issuer
// share no ledger but it and this one, which bounds their number.
type missedDispute struct {
	endTime receipt.Timestamp
	// ledgers are in the label of each one's subject.
	ledgers label.Set
	// returnedTo are the ledgers to which a subject was exported although its label already had them.
	returnedTo label.Set
}

// keepUnconfirmedLabel takes an input that is being exported to destination. The outputs of a split share their transit digest.
func (l *Ledger) keepUnconfirmedLabel(input *record, destination label.LedgerID) {
	if l.rulesVersion < rulesVersion3 {
		return
	}
	ledgers := input.label.Ledgers()
	if value, found := l.unconfirmedLabels.Get(input.transit[:]); found {
		ledgers = ledgers.Intersect(decodeSet(value[1:]))
	} else {
		l.retention.addTimer(l.block.Time.Add(missedDisputeDuration), timerUnconfirmedLabel, input.transit[:])
	}
	l.unconfirmedLabels.Put(input.transit[:], ledgers.AppendTo([]byte{byte(destination)}))
}

// listMissedDisputes returns those of issuer that have not ended.
func (l *Ledger) listMissedDisputes(issuer label.LedgerID) (active []missedDispute) {
	value, _ := l.missedDisputes.Get([]byte{byte(issuer)})
	for reader := codec.NewReader(value); reader.Offset() < len(value); {
		missed := missedDispute{endTime: readTime(&reader)}
		reader.Advance(missed.ledgers.DecodeAt(reader.Position()))
		reader.Advance(missed.returnedTo.DecodeAt(reader.Position()))
		checkStoredValue("missed dispute", reader.Err())
		if l.block.Time < missed.endTime {
			active = append(active, missed)
		}
	}
	return active
}

// recordMissedDispute takes a Dispute whose receipt has been split or exported.
func (l *Ledger) recordMissedDispute(issuer label.LedgerID, transit *receipt.Digest) {
	value, found := l.unconfirmedLabels.Get(transit[:])
	if !found {
		return
	}
	ledgers, inEveryLabel := decodeSet(value[1:]), label.NewSet(issuer, l.id)
	returnedTo := ledgers.Intersect(label.NewSet(label.LedgerID(value[0]))).Subtract(inEveryLabel)
	active := l.listMissedDisputes(issuer)
	index := slices.IndexFunc(active, func(earlier missedDispute) bool {
		return earlier.ledgers == ledgers || earlier.ledgers.Subtract(inEveryLabel).Intersects(ledgers)
	})
	if index < 0 {
		index, active = len(active), append(active, missedDispute{ledgers: ledgers})
	}
	active[index] = missedDispute{l.block.Time.Add(missedDisputeDuration), ledgers.Intersect(active[index].ledgers), returnedTo.Union(active[index].returnedTo)}
	var encoded []byte
	for _, missed := range active {
		encoded = missed.returnedTo.AppendTo(missed.ledgers.AppendTo(appendTime(encoded, missed.endTime)))
	}
	l.missedDisputes.Put([]byte{byte(issuer)}, encoded)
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
		for _, missed := range l.listMissedDisputes(issuer) {
			// A forgery that comes straight from its author has not outrun a Dispute, unless it has returned there.
			hasEarlierHolder := !ledgers.IsSubsetOf(label.NewSet(issuer, input.Source, l.id)) || missed.returnedTo.Contains(input.Source)
			if hasEarlierHolder && missed.ledgers.IsSubsetOf(ledgers) {
				disputing.Add(issuer)
			}
		}
	}
	return disputing
}

// probeIssuers evaluates an order again after delay, so that those of issuers that are down can become unresponsive.
func (l *Ledger) probeIssuers(orderID *receipt.OrderID, issuers label.Set, delay time.Duration) {
	for issuer := range issuers.All() {
		l.maybeSendProbe(issuer, l.block.Height)
	}
	if !issuers.IsEmpty() {
		l.deadlines.addTimer(l.block.Time.Add(delay), timerIssuerCheck, orderID[:])
	}
}

// handleIssuerCheck repeats until the order is decided, or awaits no issuer whose Dispute has come too late.
func (l *Ledger) handleIssuerCheck(orderID receipt.OrderID) {
	l.evaluateWaitingOrder(orderID)
	waiting, isWaiting := l.loadWaitingOrder(orderID)
	if !isWaiting || l.orderDecisions.hasDecision(&orderID) {
		return
	}
	var issuers label.Set
	for issuer := range waiting.missingIssuers.Subtract(l.retired).All() {
		if hasKey(l.missedDisputes, []byte{byte(issuer)}) {
			issuers.Add(issuer)
		}
	}
	l.probeIssuers(&orderID, issuers, issuerRecheckInterval)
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
