package ledger

import (
	"encoding/binary"
	"time"

	"github.com/tevora-clearing/tessera/internal/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// DisputeDelay is how long a Settle or Restore step stays parked before its issuer disputes it.
	DisputeDelay = 3 * time.Second
	// stallThreshold is the lateness of a timer that shows that the ledger was not committing blocks.
	stallThreshold = time.Second
	// maxDisputePostponements limits how often a stall or a backlog postpones one dispute.
	maxDisputePostponements = 20
)

// parkStep keeps step until the missing digest is registered.
func (l *Ledger) parkStep(step *registryStep, missing *consumedDigest) {
	key := step.makeKey()
	if hasKey(l.parkedSteps, key[:]) {
		return
	}
	l.valueBuffer = step.appendTo(l.valueBuffer[:0])
	l.parkedSteps.Put(key[:], l.valueBuffer)
	l.stepWaiters.appendValue(missing.digest, key[:])
	if !step.producesTransit() {
		l.scheduleDispute(key, 0)
	}
}

// retryReadySteps applies the queued parked steps, and those that they enable. It overwrites l.step.
func (l *Ledger) retryReadySteps() {
	for offset := 0; offset < len(l.readySteps); offset += len(StepKey{}) {
		key := StepKey(l.readySteps[offset:])
		if !l.loadParkedStep(key) {
			continue
		}
		if missing := l.applyStep(&l.step); missing != nil {
			l.stepWaiters.appendValue(missing.digest, key[:])
		} else {
			l.parkedSteps.Delete(key[:])
		}
	}
	l.readySteps = l.readySteps[:0]
}

func (l *Ledger) loadParkedStep(key StepKey) bool {
	value, found := l.parkedSteps.Get(key[:])
	if found {
		l.step.decode(value)
	}
	return found
}

func (l *Ledger) scheduleDispute(key StepKey, postponementCount byte) {
	argument := [1 + len(key)]byte{postponementCount}
	copy(argument[1:], key[:])
	l.deadlines.addTimer(l.block.Time.Add(DisputeDelay), timerDispute, argument[:])
}

// maybeDisputeStep disputes a step that is still parked. If this issuer was
// stalled, or is still applying batches older than the step, the missing
// statement may be in its own backlog, so it waits for another DisputeDelay.
func (l *Ledger) maybeDisputeStep(argument []byte, due receipt.Timestamp) {
	postponementCount, key := argument[0], StepKey(argument[1:])
	if !l.loadParkedStep(key) {
		return
	}
	isBehind := l.block.Time > due.Add(stallThreshold) || l.hasBacklog(l.step.sentAt)
	if isBehind && postponementCount < maxDisputePostponements {
		l.scheduleDispute(key, postponementCount+1)
		return
	}
	l.notifyHolder(&l.step, message.KindDispute, l.step.consumed[0].digest, true)
}

func (s *registryStep) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(append(buffer, byte(s.kind), byte(s.author), byte(s.holder)), s.isAwaited)
	buffer = appendTime(appendTime(append(buffer, s.orderID[:]...), s.receivedAt), s.sentAt)
	buffer = codec.AppendCount(binary.AppendUvarint(buffer, s.height), len(s.consumed))
	for index := range s.consumed {
		consumed := &s.consumed[index]
		buffer = append(append(append(buffer, consumed.digest[:]...), consumed.state.ID[:]...), byte(consumed.source))
		buffer = binary.AppendUvarint(buffer, consumed.state.Version)
	}
	buffer = codec.AppendCount(buffer, len(s.produced))
	for index := range s.produced {
		buffer = append(buffer, s.produced[index][:]...)
	}
	for index := range s.receiptIDs {
		buffer = append(buffer, s.receiptIDs[index][:]...)
	}
	return buffer
}

func (s *registryStep) decode(value []byte) {
	reader := codec.NewReader(value)
	s.kind, s.author, s.holder = message.Kind(reader.ReadUint8()), label.LedgerID(reader.ReadUint8()), label.LedgerID(reader.ReadUint8())
	s.isAwaited = reader.ReadBool()
	reader.ReadInto(s.orderID[:])
	s.receivedAt, s.sentAt, s.height = readTime(&reader), readTime(&reader), reader.ReadUvarint()
	s.consumed, s.produced, s.receiptIDs = s.consumed[:0], s.produced[:0], s.receiptIDs[:0]
	for range reader.ReadUvarint() {
		var consumed consumedDigest
		reader.ReadInto(consumed.digest[:])
		reader.ReadInto(consumed.state.ID[:])
		consumed.source, consumed.state.Version = label.LedgerID(reader.ReadUint8()), reader.ReadUvarint()
		s.consumed = append(s.consumed, consumed)
	}
	for range reader.ReadUvarint() {
		s.produced = append(s.produced, receipt.Digest(reader.ReadFixed(digestSize)))
	}
	for reader.Len() > 0 {
		s.receiptIDs = append(s.receiptIDs, receipt.ID(reader.ReadFixed(idSize)))
	}
	checkStoredValue("parked step", reader.Finish())
}
