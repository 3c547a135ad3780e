package label

import (
	"encoding/json"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// AppendTo appends the canonical encoding of l.
func (l *Label) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(l.Entries))
	for index := range l.Entries {
		entry := &l.Entries[index]
		buffer = entry.From.AppendTo(append(buffer, byte(entry.Ledger)))
	}
	return l.DisputedBy.AppendTo(l.Removed.AppendTo(buffer))
}

// DecodeAt reads the output of AppendTo from encoded[offset:] into l, reusing its
// memory, and returns the offset at which it ends. It checks only the encoding.
func (l *Label) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	l.decode(&reader)
	return reader.Offset(), reader.Err()
}

func (l *Label) decode(reader *codec.Reader) {
	count := reader.ReadCount("label entry", MaxLedgers)
	l.Entries = slices.Grow(l.Entries[:0], count)[:count]
	var ledgers, predecessors Set
	for index := range l.Entries {
		entry := &l.Entries[index]
		entry.Ledger = LedgerID(reader.ReadUint8())
		entry.From.decode(reader)
		if (index > 0 && entry.Ledger <= l.Entries[index-1].Ledger) || entry.From.Contains(entry.Ledger) {
			reader.Failf("label entry for ledger %d is out of order or has a self-edge", entry.Ledger)
		}
		ledgers.Add(entry.Ledger)
		predecessors = predecessors.Union(entry.From)
	}
	l.Removed.decode(reader)
	l.DisputedBy.decode(reader)
	if !predecessors.IsSubsetOf(ledgers) {
		reader.Failf("label has edges from ledgers %v, which have no entry", predecessors.Subtract(ledgers))
	}
	if l.Removed.Intersects(ledgers) {
		reader.Failf("label has ledgers %v both in the graph and removed", l.Removed.Intersect(ledgers))
	}
}

// ParseLabel decodes a complete canonical encoding.
func ParseLabel(encoded []byte) (Label, error) {
	var parsed Label
	reader := codec.NewReader(encoded)
	parsed.decode(&reader)
	return parsed, reader.Finish()
}

type labelJSON struct {
	Ledgers    Set    `json:"ledgers"`
	Edges      []Edge `json:"edges"`
	Removed    Set    `json:"removed"`
	DisputedBy Set    `json:"disputed_by,omitzero"`
}

// MarshalJSON encodes l as {"ledgers", "edges", "removed"}, with "disputed_by" if it is not empty.
func (l Label) MarshalJSON() ([]byte, error) {
	return json.Marshal(labelJSON{Ledgers: l.Ledgers(), Edges: l.Edges(), Removed: l.Removed, DisputedBy: l.DisputedBy})
}

// UnmarshalJSON decodes the output of MarshalJSON.
func (l *Label) UnmarshalJSON(data []byte) error {
	var decoded labelJSON
	if err := json.Unmarshal(data, &decoded); err != nil {
		return err
	}
	*l = Label{Removed: decoded.Removed, DisputedBy: decoded.DisputedBy}
	l.AddLedgers(decoded.Ledgers)
	for _, edge := range decoded.Edges {
		l.AddEdge(edge.From, edge.To)
	}
	return nil
}
