package table

// A slot's summary is one of these, or else that of its record.
const (
	unknownSummary uint16 = iota
	freeSummary
	minRecordSummary
)

// ScanMatching is ScanRange for the records whose summary equals summary in the bits of mask, and rarely others. It keeps
// 2 bytes per slot, so that later scans read only the records that match or were written
// meanwhile. summarize must be the same function in every call. It skips the keys that selectsKey
// rejects before it summarizes them. readCount counts the slots read.
func (t *Table) ScanMatching(start, end uint64, summary, mask uint16, selectsKey func(key []byte) bool,
	summarize func(key, value []byte) uint16, visit func(key, value []byte),
) (isLastRange bool, readCount int) {
	t.requireWholeTable()
	if len(t.slabs) == 0 || start >= uint64(t.slabs[0].slotCount) {
		return true, 0
	}
	s, summary := &t.slabs[0], max(summary, minRecordSummary)&mask
	s.summaries = append(s.summaries, make([]uint16, max(0, int(s.slotCount)-len(s.summaries)))...)
	summaries := s.summaries[start:min(end, uint64(s.slotCount))]
	for offset, cached := range summaries {
		if cached != unknownSummary && cached&mask != summary {
			continue
		}
		readCount++
		slot := s.getSlot(uint32(start) + uint32(offset))
		if slot[0] != tagLive {
			summaries[offset] = freeSummary
			continue
		}
		if !selectsKey(t.getKey(slot)) {
			continue
		}
		if cached == unknownSummary {
			summaries[offset] = max(summarize(t.getKey(slot), t.getValue(slot)), minRecordSummary)
		}
		if summaries[offset]&mask == summary {
			visit(t.getKey(slot), t.getValue(slot))
		}
	}
	return end >= uint64(s.slotCount), readCount
}
