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
}

// outputEntry is an event or a message.
type outputEntry struct {
	size                int32
	receiver            label.LedgerID
	isMessage, isUrgent bool
}

type outputMark struct{ entryCount, byteCount, indexKeyCount int }

func (b *outputBuffer) SendMessage(to label.LedgerID, encoded []byte, urgent bool) {
	b.addEntry(outputEntry{int32(len(encoded)), to, true, urgent}, encoded)
}

func (b *outputBuffer) EmitEvent(encoded []byte) {
	b.addEntry(outputEntry{size: int32(len(encoded))}, encoded)
}

func (b *outputBuffer) AddIndexKey(key uint64) { b.indexKeys = append(b.indexKeys, key) }

func (b *outputBuffer) addEntry(entry outputEntry, encoded []byte) {
	b.entries, b.data = append(b.entries, entry), append(b.data, encoded...)
	table.PrefetchSpareBytes(b.data, len(encoded))
}

func (b *outputBuffer) getMark() outputMark {
	return outputMark{len(b.entries), len(b.data), len(b.indexKeys)}
}

func (b *outputBuffer) truncate(mark outputMark) {
	b.entries, b.data, b.indexKeys = b.entries[:mark.entryCount], b.data[:mark.byteCount], b.indexKeys[:mark.indexKeyCount]
}

func (b *outputBuffer) copyTo(output Output) {
	data := b.data
	for _, entry := range b.entries {
		if entry.isMessage {
			output.SendMessage(entry.receiver, data[:entry.size], entry.isUrgent)
		} else {
			output.EmitEvent(data[:entry.size])
		}
		data = data[entry.size:]
	}
	for _, key := range b.indexKeys {
		output.AddIndexKey(key)
	}
}
