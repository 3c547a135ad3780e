package orderstore

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const commitSummaryBytes = 16

// commitSummary describes a set of commits, which are numbered from 1. Each commit merges its own summary into
// one entry. A plain counter would hide the loss of an old table or log; this entry then has count < lastNumber.
type commitSummary struct{ count, lastNumber uint64 }

// commitSummaryMerger has the default merger's name, because Pebble refuses a database that was written with another.
var commitSummaryMerger = &pebble.Merger{
	Name: pebble.DefaultMerger.Name,
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		summary := &commitSummary{}
		return summary, summary.MergeNewer(value)
	},
}

func (s *commitSummary) encodeValue() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.count), s.lastNumber)
}

// MergeNewer implements pebble.ValueMerger. value has several summaries if the default merger has concatenated them.
func (s *commitSummary) MergeNewer(value []byte) error {
	if len(value)%commitSummaryBytes != 0 {
		return fmt.Errorf("the commit summary has %d bytes, expected a multiple of %d", len(value), commitSummaryBytes)
	}
	for encoded := range slices.Chunk(value, commitSummaryBytes) {
		s.count += binary.BigEndian.Uint64(encoded)
		s.lastNumber = max(s.lastNumber, binary.BigEndian.Uint64(encoded[8:]))
	}
	return nil
}

// MergeOlder implements pebble.ValueMerger.
func (s *commitSummary) MergeOlder(value []byte) error { return s.MergeNewer(value) }

// Finish implements pebble.ValueMerger.
func (s *commitSummary) Finish(bool) ([]byte, io.Closer, error) { return s.encodeValue(), nil, nil }
