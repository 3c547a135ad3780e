package table

// ScanRange visits the records in the slots from start up to end of a table with
// fixed-size values, and reports whether no slot follows. Unlike Scan, it lets
// replicas at different heights divide a scan at the same points.
func (t *Table) ScanRange(start, end uint64, visit func(key, value []byte)) (isLastRange bool) {
	if len(t.slabs) == 0 {
		return true
	}
	slotCount := uint64(t.slabs[0].slotCount)
	for index := start; index < min(end, slotCount); index++ {
		if slot := t.slabs[0].getSlot(uint32(index)); slot[0] == tagLive {
			visit(t.getKey(slot), t.getValue(slot))
		}
	}
	return end >= slotCount
}
