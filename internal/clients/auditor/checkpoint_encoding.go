package auditor

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// encodedEntryBytes is a little more than the mean size of a table entry, so that the buffer rarely grows.
const encodedEntryBytes = 18

// appendState appends all that the auditor has derived from the archives. No block is audited meanwhile.
func (a *auditor) appendState(buffer []byte) []byte {
	a.stageMutex.Lock()
	defer a.stageMutex.Unlock()
	a.progress.blockMutex.Lock()
	defer a.progress.blockMutex.Unlock()
	a.progress.mutex.Lock()
	defer a.progress.mutex.Unlock()
	buffer = appendWords(buffer, uint64(receipt.NewTimestamp(a.startTime)), uint64(a.backfillStage.Load()))
	buffer = a.tracker.appendState(buffer)
	for index := range a.progress.ledgers {
		buffer = a.progress.ledgers[index].appendState(buffer)
	}
	buffer = codec.AppendCount(buffer, len(a.progress.suspects))
	for observation, class := range a.progress.suspects {
		subject := observation.Subject
		buffer = append(buffer, byte(class), byte(observation.Author), byte(observation.Kind))
		buffer = appendWords(append(append(buffer, subject.Order[:]...), subject.Receipt[:]...), subject.Version)
	}
	return buffer
}

func (a *auditor) decodeState(reader *codec.Reader) {
	a.startTime = receipt.Timestamp(reader.ReadUint64()).Time()
	a.backfillStage.Store(int64(reader.ReadUint64()))
	a.tracker.decodeState(reader)
	for index := range a.progress.ledgers {
		a.progress.ledgers[index].decodeState(reader)
		for _, id := range a.progress.ledgers[index].challenged {
			a.tracker.paths.resumeBrokenPath(id, 1)
		}
	}
	for range reader.ReadCount("suspect", reader.Len()) {
		var decoded suspect
		decoded.class, decoded.Author, decoded.Kind = observationClass(reader.ReadUint8()), label.LedgerID(reader.ReadUint8()), message.Kind(reader.ReadUint8())
		reader.ReadInto(decoded.Subject.Order[:])
		reader.ReadInto(decoded.Subject.Receipt[:])
		decoded.Subject.Version = reader.ReadUint64()
		decoded.feeds = feedPair{decoded.Author, decoded.Author} // They are not stored. No new conflict has this pair.
		a.queueSuspect(decoded, len(a.oldSuspects[decoded.Author]) < maxQueuedSuspects)
	}
}

func (p *ledgerProgress) appendState(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(p.audited))
	for _, heights := range p.audited {
		buffer = appendWords(buffer, heights.After, heights.Through)
	}
	buffer = codec.AppendCount(buffer, len(p.returnHeights))
	for height := range p.returnHeights {
		buffer = appendWords(buffer, height)
	}
	buffer = codec.AppendCount(buffer, len(p.challenged))
	for _, id := range p.challenged {
		buffer = append(buffer, id[:]...)
	}
	return buffer
}

func (p *ledgerProgress) decodeState(reader *codec.Reader) {
	for range reader.ReadCount("height range", reader.Len()) {
		p.audited = append(p.audited, auditquery.HeightRange{After: reader.ReadUint64(), Through: reader.ReadUint64()})
	}
	for range reader.ReadCount("return height", reader.Len()) {
		p.returnHeights[reader.ReadUint64()] = true
	}
	for range reader.ReadCount("challenge", reader.Len()) {
		p.challenged = append(p.challenged, decodeReceiptID(reader))
	}
}

// appendState must not run beside addBlock.
func (t *tracker) appendState(buffer []byte) []byte {
	entryCount := t.batches.countEntries() + t.outcomes.countEntries() + t.exports.chunks.countEntries() + 2*t.exports.receipts.countEntries()
	buffer = appendWords(slices.Grow(buffer, entryCount*encodedEntryBytes), t.seed[:]...)
	buffer = t.batches.appendState(buffer, func(buffer []byte, _ struct{}) []byte { return buffer })
	buffer = t.outcomes.appendState(buffer, func(buffer []byte, kind message.Kind) []byte { return append(buffer, byte(kind)) })
	buffer = t.exports.chunks.appendState(buffer, binary.AppendUvarint)
	return t.paths.appendState(t.exports.receipts.appendState(buffer, appendVersionRange))
}

func (t *tracker) decodeState(reader *codec.Reader) {
	t.seed = hashKey{reader.ReadUint64(), reader.ReadUint64()}
	t.batches.decodeState(reader, func(*codec.Reader) struct{} { return struct{}{} })
	t.outcomes.decodeState(reader, func(reader *codec.Reader) message.Kind { return message.Kind(reader.ReadUint8()) })
	t.exports.chunks.decodeState(reader, (*codec.Reader).ReadUvarint)
	t.exports.receipts.decodeState(reader, decodeVersionRange)
	t.paths.decodeState(reader)
}

func (t *pathTracker) appendState(buffer []byte) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	buffer = t.spans.appendState(appendWords(buffer, t.seed[:]...), appendSpan)
	buffer = codec.AppendCount(buffer, len(t.oldPaths))
	for id, old := range t.oldPaths {
		buffer = binary.AppendUvarint(appendSpan(append(buffer, id[:]...), old.pathSpan), old.imbalance)
	}
	buffer = codec.AppendCount(buffer, len(t.broken))
	for _, broken := range t.broken {
		buffer = appendWords(append(buffer, broken.id[:]...), broken.imbalance)
	}
	return buffer
}

func (t *pathTracker) decodeState(reader *codec.Reader) {
	t.setSeed(hashKey{reader.ReadUint64(), reader.ReadUint64()})
	t.spans.decodeState(reader, decodeSpan)
	for range reader.ReadCount("old path", reader.Len()) {
		id := decodeReceiptID(reader)
		t.oldPaths[id] = path{decodeSpan(reader), reader.ReadUvarint()}
	}
	t.resumedKeys = map[uint64]bool{}
	for range reader.ReadCount("broken path", reader.Len()) {
		t.resumeBrokenPath(decodeReceiptID(reader), reader.ReadUint64())
	}
}

func (m *recentMap[V]) appendState(buffer []byte, appendValue func([]byte, V) []byte) []byte {
	buffer = appendWords(buffer, m.evictedCount)
	for _, entries := range []*hashTable[V]{m.previous, m.current} {
		buffer = codec.AppendCount(buffer, entries.length)
		for key, value := range entries.listEntries() {
			buffer = appendValue(appendWords(buffer, key), value)
		}
	}
	return buffer
}

// decodeState evicts what exceeds the capacity, which may be lower than that of the saved map.
func (m *recentMap[V]) decodeState(reader *codec.Reader, decodeValue func(*codec.Reader) V) {
	m.evictedCount = reader.ReadUint64()
	for _, isPrevious := range []bool{true, false} {
		for range reader.ReadCount("entry", reader.Len()) {
			m.setValue(reader.ReadUint64(), decodeValue(reader), isPrevious)
		}
	}
}

func appendVersionRange(buffer []byte, versions versionRange) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(buffer, versions.lowestChunk), versions.highestChunk), versions.bitmap)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, uint32(versions.firstRoute)), uint32(versions.lastRoute))
}

func decodeVersionRange(reader *codec.Reader) versionRange {
	return versionRange{reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint(), exportRoute(reader.ReadUint32()), exportRoute(reader.ReadUint32())}
}

func appendSpan(buffer []byte, span pathSpan) []byte {
	for _, end := range [...]pathEnd{span.low, span.high} {
		buffer = append(binary.AppendUvarint(buffer, uint64(end.position)), byte(end.ledger))
	}
	return buffer
}

func decodeSpan(reader *codec.Reader) pathSpan {
	decodeEnd := func() pathEnd { return pathEnd{uint32(reader.ReadUvarint()), label.LedgerID(reader.ReadUint8())} }
	return pathSpan{decodeEnd(), decodeEnd()}
}

func decodeReceiptID(reader *codec.Reader) (id receipt.ID) {
	reader.ReadInto(id[:])
	return id
}

func appendWords(buffer []byte, words ...uint64) []byte {
	for _, word := range words {
		buffer = binary.BigEndian.AppendUint64(buffer, word)
	}
	return buffer
}
