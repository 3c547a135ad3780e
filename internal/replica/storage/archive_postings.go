package storage

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// postingsWriter builds the index inside an archive file.
type postingsWriter struct{ index memoryIndex }

func (w *postingsWriter) addEntry(entry *storagetypes.Entry) {
	w.index.addCommit(commitLocation{}, entry.Fingerprints)
}

// appendPages appends the sorted postings, and returns the last fingerprint and the extent of each page.
func (w *postingsWriter) appendPages(output *appender, salt uint64) (pageTable []byte) {
	slices.Reverse(w.index.fingerprints)
	var encoded []byte
	for page := range slices.Chunk(w.index.sortPostings(), postingsPerPage) {
		encoded = encoded[:0]
		for _, posting := range page {
			encoded = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(encoded, uint32(posting>>16)), uint16(posting))
		}
		location := appendRecord(output, salt, record{kind: recordPostings, fields: [3][]byte{encoded}})
		pageTable = location.appendTo(binary.BigEndian.AppendUint32(pageTable, uint32(page[len(page)-1]>>16)))
	}
	return pageTable
}

// findArchivedPositions returns the ascending positions of the commits with fingerprint.
func (s *Store) findArchivedPositions(view segmentView, fingerprint uint32) (positions []int, err error) {
	table, err := s.readFrameTable(view)
	for pages := codec.NewReader(table.fields[1]); pages.Len() > 0; {
		lastFingerprint, location := pages.ReadUint32(), readExtent(&pages)
		if lastFingerprint < fingerprint {
			continue
		}
		page, err := s.readArchiveRecord(view, location, recordPostings)
		for posting := range slices.Chunk(page.fields[0], postingBytes) {
			if binary.BigEndian.Uint32(posting) == fingerprint {
				positions = append(positions, int(binary.BigEndian.Uint16(posting[fingerprintBytes:])))
			}
		}
		if err != nil || lastFingerprint > fingerprint {
			return positions, err
		}
	}
	return positions, err
}
