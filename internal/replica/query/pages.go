package query

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// observationCacheBlocks bounds the observationCache, which is filled for observationCacheLifetime after a query.
	observationCacheBlocks   = 128
	observationCacheLifetime = 5 * time.Second
)

// observationCache holds the observations of the blocks up to lastHeight. Execution has
// decoded their statements anyway, so an auditor that keeps up causes no
// archive reads and no hashing.
type observationCache struct {
	blocks     [][]byte
	lastHeight uint64
	queriedAt  clock.Instant
	writer     auditquery.ObservationWriter
}

// CacheObservations records the observations of the executed block at height while an auditor
// follows the ledger. batches holds every batch of deliveries, in order.
func (s *Service) CacheObservations(height uint64, deliveries []*proof.Delivery, batches []ledger.PreparedBatch) {
	cache := &s.observations
	isUnused := s.loop.Now().Sub(cache.queriedAt) > observationCacheLifetime
	if isUnused || height != cache.lastHeight+1 {
		cache.blocks = nil
	}
	cache.lastHeight = height
	if isUnused {
		return
	}
	block := encodeObservations(&cache.writer, deliveries, batches)
	cache.blocks = append(cache.blocks[max(0, len(cache.blocks)+1-observationCacheBlocks):], slices.Clone(block))
}

// encodeObservations reuses the memory of writer. batches holds every batch of deliveries, in order.
func encodeObservations(writer *auditquery.ObservationWriter, deliveries []*proof.Delivery, batches []ledger.PreparedBatch) []byte {
	writer.Block = writer.Block[:0]
	for _, delivery := range deliveries {
		for sequence := delivery.FirstSequence; sequence < delivery.EndSequence(); sequence, batches = sequence+1, batches[1:] {
			batches[0].VisitObservations(writer.AddObservation)
			writer.FinishBatch(delivery.Sender(), sequence)
		}
	}
	return writer.Block
}

// readObservations is safe on any thread.
func (s *Service) readObservations(store archive.Store, height uint64) ([]byte, error) {
	deliveries, err := archive.ReadDeliveries(store, height)
	var batches []ledger.PreparedBatch
	for _, delivery := range deliveries {
		for _, batch := range delivery.Batches {
			batches = append(batches, ledger.PreparedBatch{Sender: delivery.Sender(), SendTime: batch.Time, Encoded: batch.Messages})
		}
	}
	s.config.Ledger.PrepareBatches(batches)
	return encodeObservations(new(auditquery.ObservationWriter), deliveries, batches), err
}

// clampHeights returns the committed part of heights, within one page.
func (s *Service) clampHeights(heights auditquery.HeightRange) auditquery.HeightRange {
	committedHeight := s.config.Engine.CommittedHeight()
	heights.After = min(heights.After, committedHeight)
	heights.Through = max(heights.After, min(heights.Through, committedHeight, heights.After+auditquery.MaxPageBlocks))
	return heights
}

// newPageResponse returns a page with one item for each of heights that fits.
func newPageResponse(pageHeight uint64, heights auditquery.HeightRange, readItem func(height uint64) ([]byte, error)) response {
	return response{build: func() ([]byte, error) {
		page := auditquery.Page{Height: pageHeight}
		for height, size := heights.After+1, 0; height <= heights.Through && size < auditquery.PageBytes; height++ {
			item, err := readItem(height)
			if err != nil {
				return nil, classifyArchiveError(err)
			}
			page.Items, size = append(page.Items, item), size+len(item)
		}
		return page.Encode(), nil
	}}
}

func (s *Service) handleObservations(q request, heights auditquery.HeightRange) (response, error) {
	heights = s.clampHeights(heights)
	cache, committedHeight := &s.observations, s.config.Engine.CommittedHeight()
	cache.queriedAt = s.loop.Now()
	beforeCache := cache.lastHeight - uint64(len(cache.blocks))
	if heights.After < heights.Through && (heights.After < beforeCache || heights.Through > cache.lastHeight) {
		return newPageResponse(committedHeight, heights, func(height uint64) ([]byte, error) { return s.readObservations(q.meter, height) }), nil
	}
	result := newPageResponse(committedHeight, heights, func(height uint64) ([]byte, error) { return cache.blocks[height-beforeCache-1], nil })
	result.isCached = true
	return result, nil
}

func (s *Service) handleEvents(q request, heights auditquery.HeightRange) (response, error) {
	heights = s.clampHeights(heights)
	return newPageResponse(heights.Through, heights, func(height uint64) ([]byte, error) {
		_, events, err := q.meter.ReadCommit(height)
		if heights.EventKind != 0 {
			events = auditquery.SelectEvents(events, heights.EventKind)
		}
		return events, err
	}), nil
}
