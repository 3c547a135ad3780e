package storage

import (
	"encoding/binary"
	"testing"
)

func FuzzScanSegment(f *testing.F) {
	const salt = 7
	header := append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, salt), 1), 0)
	// Each byte of kinds is a valid record, so that the fuzzer gets past the checksums.
	f.Add([]byte{2, 3 | 8, 1, 4 | 8, 3 | 16}, []byte("tail"))
	f.Fuzz(func(t *testing.T, kinds, tail []byte) {
		output := &appender{}
		output.appendBytes(encodeEnvelope(segmentMagic, header))
		for _, kind := range kinds {
			appendRecord(output, salt, record{kind: recordKind(kind & 7), height: uint64(kind >> 3), fields: [3][]byte{2: tail}})
		}
		output.appendBytes(tail)
		for _, data := range [][]byte{output.buffer, tail} {
			scan, err := scanSegment(data, 1)
			if err != nil {
				continue
			}
			indexed, err := parseIndexHeader(encodeIndexFile(scan.segment), 1)
			if err != nil || indexed.commitCount != scan.segment.commitCount || indexed.sizeBytes > int64(len(data)) {
				t.Fatalf("index is %+v with error %v for segment %+v", indexed, err, scan.segment)
			}
		}
	})
}

func FuzzParseIndexHeader(f *testing.F) {
	f.Add(append(binary.BigEndian.AppendUint64(nil, 1), make([]byte, 36)...))
	f.Fuzz(func(t *testing.T, body []byte) {
		indexed, err := parseIndexHeader(encodeEnvelope(indexMagic, body), 1)
		if err == nil && (indexed.firstHeight != 1 || indexed.fileIndex.locationsOffset < int64(len(body))) {
			t.Fatalf("accepted the inconsistent index %+v", indexed)
		}
	})
}
