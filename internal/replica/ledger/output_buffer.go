package ledger

import (
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
)

// outputBuffer is the Output of a partition.
type outputBuffer struct {
	events, messages outputList
	indexKeys        []uint64
	// inputIndex is that of the current step.
	inputIndex int32
}

// outputList holds a partition's events or its messages.
type outputList struct {
	entries []outputEntry
	data    []byte // the encoding of each entry
}

type outputEntry struct {
	inputIndex, size int32
	// receiver and isUrgent are those of a message.
	receiver label.LedgerID
	isUrgent bool
}

type listMark struct{ entryCount, byteCount int }

type outputMark struct {
	events, messages listMark
	indexKeyCount    int
}

func (b *outputBuffer) SendMessage(to label.LedgerID, encoded []byte, urgent bool) {
	b.messages.addEntry(outputEntry{b.inputIndex, int32(len(encoded)), to, urgent}, encoded)
}

func (b *outputBuffer) EmitEvent(encoded []byte) {
	b.events.addEntry(outputEntry{inputIndex: b.inputIndex, size: int32(len(encoded))}, encoded)
}

func (b *outputBuffer) AddIndexKey(key uint64) {
	b.indexKeys = append(b.indexKeys, key)
	table.PrefetchSpare(b.indexKeys)
}

func (b *outputBuffer) getMark() outputMark {
	return outputMark{b.events.getMark(), b.messages.getMark(), len(b.indexKeys)}
}

func (b *outputBuffer) truncate(mark outputMark) {
	b.events.truncate(mark.events)
	b.messages.truncate(mark.messages)
	b.indexKeys = b.indexKeys[:mark.indexKeyCount]
}

func (l *outputList) addEntry(entry outputEntry, encoded []byte) {
	l.entries, l.data = append(l.entries, entry), append(l.data, encoded...)
	table.PrefetchSpare(l.entries)
	table.PrefetchSpareBytes(l.data, len(encoded))
}

func (l *outputList) getMark() listMark { return listMark{len(l.entries), len(l.data)} }

func (l *outputList) truncate(mark listMark) {
	l.entries, l.data = l.entries[:mark.entryCount], l.data[:mark.byteCount]
}

// visitInInputOrder visits the entries of lists, which are by partition, in the order of inputs.
// The archive compresses that order best. It is valid because no step has read what another partition has written.
func visitInInputOrder(inputs segment, lists *[routeCount]outputList, visit func(entry *outputEntry, encoded []byte)) {
	for offset, selected := range inputs.routes {
		list := &lists[selected]
		for len(list.entries) > 0 && list.entries[0].inputIndex == inputs.start+int32(offset) {
			entry := &list.entries[0]
			table.PrefetchAhead(list.entries, 1)
			table.PrefetchAhead(list.data, int(entry.size))
			visit(entry, list.data[:entry.size])
			list.entries, list.data = list.entries[1:], list.data[entry.size:]
		}
	}
}

// listOutputTasks returns the tasks that pass on the outputs of active.
func (l *Ledger) listOutputTasks(inputs segment, active []*partition) []table.Task {
	var events, messages [routeCount]outputList
	for _, p := range active {
		events[p.index], messages[p.index] = p.output.events, p.output.messages
	}
	output, cost := l.context.Output, len(inputs.routes)/outputsPerWrite
	return []table.Task{{Cost: cost, Run: func() {
		visitInInputOrder(inputs, &messages, func(entry *outputEntry, encoded []byte) { output.SendMessage(entry.receiver, encoded, entry.isUrgent) })
	}}, {Cost: cost, Run: func() {
		visitInInputOrder(inputs, &events, func(_ *outputEntry, encoded []byte) { output.EmitEvent(encoded) })
		for _, p := range active {
			for _, key := range p.output.indexKeys {
				output.AddIndexKey(key)
			}
		}
	}}}
}
