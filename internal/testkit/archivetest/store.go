// Package archivetest provides an archive.Store in memory, for unit tests.
package archivetest

import (
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Store is the archive of ledger 0 of prooftest.Network. The zero value has no block.
type Store struct {
	// IndexError is returned by every search of the index.
	IndexError error
	// DamagedHeight is a block whose reads fail with storagetypes.ErrCorrupt, or 0.
	DamagedHeight uint64
	// PrunedCount is the number of oldest blocks that are no longer stored.
	PrunedCount uint64
	// BlockReadCount counts the calls of ReadArchivedBlock.
	BlockReadCount int
	// HasFirstReleaseFormat is the result of IsFromFirstRelease.
	HasFirstReleaseFormat bool
	entries               []storagetypes.Entry
}

// GetBlockTime returns the time of the block at height.
func GetBlockTime(height uint64) receipt.Timestamp {
	return receipt.Timestamp(0).Add(time.Duration(height) * time.Second)
}

// AppendBlock commits and indexes the next block.
func (s *Store) AppendBlock(payload blockdata.Payload, events ...message.Event) {
	height := uint64(len(s.entries) + 1)
	block := consensus.Block{Height: height, Time: GetBlockTime(height), Payload: payload.Encode()}
	certified := prooftest.CertifyHeader(proof.Header{Network: prooftest.Network, Height: height, Time: block.Time}, 0)
	entry := storagetypes.Entry{Height: height, Time: int64(block.Time), Block: block.Encoded(), CertifiedHeader: certified.AppendTo(nil)}
	for _, event := range events {
		entry.Events = codec.AppendBytes(entry.Events, event.AppendTo(nil))
	}
	s.entries = append(s.entries, entry)
}

// AppendIssuance commits a block that issues one receipt for each of the warrant numbers.
func (s *Store) AppendIssuance(numbers ...string) {
	event := message.Event{Kind: message.EventIssued}
	for index, number := range numbers {
		view := message.ReceiptView{Status: message.StatusActive, State: prooftest.NewState(0, byte(index)), Label: label.New(0)}
		event.Receipts = append(event.Receipts, view)
		event.Warrants = append(event.Warrants, message.WarrantDetails{Number: number})
	}
	s.AppendBlock(blockdata.Payload{}, event)
}

func (s *Store) getEntry(height uint64) (storagetypes.Entry, error) {
	switch {
	case height <= s.PrunedCount:
		return storagetypes.Entry{}, storagetypes.ErrPruned
	case height > uint64(len(s.entries)):
		return storagetypes.Entry{}, storagetypes.ErrNotFound
	case height == s.DamagedHeight:
		return storagetypes.Entry{}, storagetypes.ErrCorrupt
	}
	return s.entries[height-1], nil
}

// FirstHeight implements archive.Store.
func (s *Store) FirstHeight() (height uint64, time int64) {
	return s.PrunedCount + 1, int64(GetBlockTime(s.PrunedCount + 1))
}

// ReadBlock implements archive.Store.
func (s *Store) ReadBlock(height uint64) (block, lock []byte, err error) {
	entry, err := s.getEntry(height)
	return entry.Block, nil, err
}

// ReadArchivedBlock implements archive.Store.
func (s *Store) ReadArchivedBlock(height uint64) ([]byte, error) {
	s.BlockReadCount++
	entry, err := s.getEntry(height)
	return entry.Block, err
}

// ReadCommit implements archive.Store.
func (s *Store) ReadCommit(height uint64) (certified, events []byte, err error) {
	entry, err := s.getEntry(height)
	return entry.CertifiedHeader, entry.Events, err
}

// FindHeights implements archive.Store.
func (s *Store) FindHeights(indexKey uint64) ([]uint64, error) {
	return s.FindHeightsSince(indexKey, 0)
}

// FindHeightsSince implements archive.Store.
func (s *Store) FindHeightsSince(indexKey uint64, minTime int64) (heights []uint64, err error) {
	if s.IndexError != nil {
		return nil, s.IndexError
	}
	for _, entry := range s.entries[s.PrunedCount:] {
		if entry.Time >= minTime && slices.Contains(archive.ListIndexKeys(&entry), indexKey) {
			heights = append(heights, entry.Height)
		}
	}
	return heights, nil
}

// FindHeightsFrom implements archive.Store.
func (s *Store) FindHeightsFrom(indexKey, fromHeight uint64, limit int) ([]uint64, error) {
	heights, err := s.FindHeightsSince(indexKey, int64(GetBlockTime(fromHeight)))
	return heights[:min(len(heights), limit)], err
}

// FindHeightsOfKeys implements archive.Store.
func (s *Store) FindHeightsOfKeys(indexKeys []uint64, minTime int64) (heights []uint64, _ error) {
	for _, key := range indexKeys {
		found, err := s.FindHeightsSince(key, minTime)
		if err != nil {
			return nil, err
		}
		heights = append(heights, found...)
	}
	slices.Sort(heights)
	return slices.Compact(heights), nil
}

// PrefetchBlocks implements archive.Store.
func (*Store) PrefetchBlocks([]uint64) {}

// BoundHeightByTime implements archive.Store.
func (*Store) BoundHeightByTime(int64) (olderHeight, laterHeight uint64, _ error) {
	return 0, math.MaxUint64, nil
}

// LacksKeyBelow implements archive.Store for an index that keeps nothing of pruned blocks.
func (*Store) LacksKeyBelow(uint64, uint64, int64) (bool, error) { return false, nil }

// IsFromFirstRelease implements upgrade.Store.
func (s *Store) IsFromFirstRelease() bool { return s.HasFirstReleaseFormat }

// ReadHeads implements heads.Store for a directory without that file.
func (*Store) ReadHeads() ([]byte, error) { return nil, fs.ErrNotExist }

// WriteHeads implements heads.Store, and discards the heads.
func (*Store) WriteHeads([]byte) error { return nil }
