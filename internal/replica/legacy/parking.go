package legacy

import (
	"cmp"
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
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
	if l.rulesVersion >= rulesWithProbes {
		for _, digest := range step.produced {
			l.markPending(digest)
		}
		l.maybeStartStepChecks(step, missing)
	} else if !step.producesTransit() {
		l.scheduleDispute(key, 0)
	}
}

// findAwaitedDigest returns the digest for which applyStep would park step.
func (l *Ledger) findAwaitedDigest(step *registryStep) *consumedDigest {
	return cmp.Or(l.findMissingDigest(step.consumed[1:]), &step.consumed[0])
}

// retryReadySteps applies the queued parked steps, and those that they enable. It overwrites l.step.
func (l *Ledger) retryReadySteps() {
	for offset := 0; offset < len(l.readySteps); offset += len(stepKey{}) {
		key := stepKey(l.readySteps[offset:])
		if !l.loadParkedStep(key) {
			continue
		}
		// Every chain of steps passes through Exports. A retired ledger's must apply before a Reclaim takes its input.
		if l.isOverBudget() && l.step.kind == message.KindExport && !l.retired.Contains(l.step.author) {
			l.deferStatement(l.step.author, timerReadyStep, key[:])
			continue
		}
		missing := l.applyStep(&l.step)
		if missing == nil {
			l.parkedSteps.Delete(key[:])
			l.clearPendingDigests(&l.step)
			continue
		}
		l.stepWaiters.appendValue(missing.digest, key[:])
		if l.rulesVersion >= rulesWithProbes {
			l.maybeStartStepChecks(&l.step, missing)
		}
	}
	l.readySteps = l.readySteps[:0]
}

func (l *Ledger) loadParkedStep(key stepKey) bool {
	value, found := l.parkedSteps.Get(key[:])
	if found {
		l.chargeWork(len(value))
		l.step.decode(value)
	}
	return found
}

// flagHasPreimages shares the byte of isAwaited in a parked step.
const flagHasPreimages = 2

func (s *registryStep) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(append(buffer, byte(s.kind), byte(s.author), byte(s.holder)), s.isAwaited)
	if len(s.preimages) > 0 {
		buffer[len(buffer)-1] |= flagHasPreimages
		buffer = codec.AppendBytes(buffer, s.preimages)
	}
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
	flags := reader.ReadUint8()
	s.isAwaited, s.preimages = flags&^flagHasPreimages != 0, s.preimages[:0]
	if flags&flagHasPreimages != 0 {
		s.preimages = append(s.preimages, reader.ReadBytes()...)
	}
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
