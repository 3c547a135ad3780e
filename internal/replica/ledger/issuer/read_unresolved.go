package issuer

import (
	"bytes"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// ListUnresolved answers reclaim.QueryUnresolved. The page ends after maxRecordCount records or maxBytes of states.
func (r *Registry) ListUnresolved(query reclaim.UnresolvedQuery, maxRecordCount, maxBytes int) (page reclaim.UnresolvedPage, recordCount int) {
	var reserved reservation
	var input entry
	sources := []struct {
		records   *table.Table
		addStates func(key, value []byte)
	}{
		{r.reservations, func(_, value []byte) {
			reserved.decode(value)
			for index := range reserved.inputs {
				if query.Retired.Intersects(label.NewSet(reserved.destination, reserved.inputs[index].source)) && r.loadEntry(&reserved.inputs[index].id, &input) {
					page.States = append(page.States, input.encoded...)
				}
			}
		}},
		{r.preimages, func(key, value []byte) {
			if query.Retired.Intersects(label.NewSet(label.LedgerID(value[0]), label.LedgerID(value[1]))) && state.HasKey(r.digests, key) {
				page.States = decodePreimage(value).state.AppendTo(page.States)
			}
		}},
	}
	for cursor := query.Cursor; int(cursor.Part) < 2*len(sources); cursor = (reclaim.Cursor{Part: cursor.Part + 1}) {
		source, isSpilled := sources[cursor.Part/2], cursor.Part%2 == 1
		visit := func(key, value []byte) bool {
			source.addStates(key, value)
			if isSpilled {
				cursor.AfterKey = bytes.Clone(key)
			}
			recordCount++
			return recordCount < maxRecordCount && len(page.States) < maxBytes
		}
		var isDone bool
		if isSpilled {
			isDone = source.records.ScanSpilled(cursor.AfterKey, visit)
		} else {
			cursor.Slot, isDone = source.records.Scan(cursor.Slot, visit)
		}
		if !isDone {
			page.Next = &cursor
			break
		}
	}
	return page, recordCount
}

// ScanUnlocatedDigests visits the digests of earlier releases whose states this issuer does not know, in the manner of ScanStranded.
func (r *Registry) ScanUnlocatedDigests(start, end uint64, visit func(receipt.Digest)) (isLastRange bool) {
	return r.digests.Len() == 0 || r.digests.ScanRange(start, end, func(key, _ []byte) {
		if !state.HasKey(r.preimages, key) {
			visit(receipt.Digest(key))
		}
	})
}
