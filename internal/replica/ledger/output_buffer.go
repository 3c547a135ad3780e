package ledger

import (
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
)

// outputBuffer is the Output of a partition.
type outputBuffer struct {
	entries   []outputEntry
	data      []byte // the encoding of each entry
	indexKeys []uint64
	// inputIndex is that of the current step.
	inputIndex int32
	// copied is the part that copyEntries has passed on.
	copied outputMark
}

// outputEntry is an event or a message.
type outputEntry struct {
	inputIndex, size    int32
	receiver            label.LedgerID
	isMessage, isUrgent bool
}

type outputMark struct{ entryCount, byteCount, indexKeyCount int }

func (b *outputBuffer) SendMessage(to label.LedgerID, encoded []byte, urgent bool) {
	b.addEntry(outputEntry{receiver: to, isMessage: true, isUrgent: urgent}, encoded)
}

func (b *outputBuffer) EmitEvent(encoded []byte) { b.addEntry(outputEntry{}, encoded) }

func (b *outputBuffer) AddIndexKey(key uint64) { b.indexKeys = append(b.indexKeys, key) }

func (b *outputBuffer) addEntry(entry outputEntry, encoded []byte) {
	entry.inputIndex, entry.size = b.inputIndex, int32(len(encoded))
	b.entries, b.data = append(b.entries, entry), append(b.data, encoded...)
	table.PrefetchSpareBytes(b.data, len(encoded))
}

func (b *outputBuffer) getMark() outputMark {
	return outputMark{len(b.entries), len(b.data), len(b.indexKeys)}
}

func (b *outputBuffer) truncate(mark outputMark) {
	b.entries, b.data, b.indexKeys = b.entries[:mark.entryCount], b.data[:mark.byteCount], b.indexKeys[:mark.indexKeyCount]
	b.copied = outputMark{}
}

// copyEntries passes on the events and messages of one input. The calls must have the order of the steps.
func (b *outputBuffer) copyEntries(inputIndex int32, output Output) {
	for next := &b.copied; next.entryCount < len(b.entries) && b.entries[next.entryCount].inputIndex == inputIndex; next.entryCount++ {
		entry := &b.entries[next.entryCount]
		encoded := b.data[next.byteCount:][:entry.size]
		next.byteCount += len(encoded)
		table.PrefetchSpareBytes(b.data[:next.byteCount], len(encoded))
		if entry.isMessage {
			output.SendMessage(entry.receiver, encoded, entry.isUrgent)
		} else {
			output.EmitEvent(encoded)
		}
	}
}
