package query

import (
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

// The observationCache outlasts an auditor's checkpoint, or its timeouts with a failed replica.
const (
	maxObservationAge        = 20 * time.Second
	maxObservationCacheBytes = 128 << 20
)

// observationCache holds the observations of the blocks up to lastHeight. Execution has decoded their statements
// anyway, so an auditor that keeps up causes no archive reads. Every replica fills it, because an auditor can change replicas at any time.
type observationCache struct {
	blocks     []observedBlock
	sizeBytes  int
	lastHeight uint64
	writer     auditquery.ObservationWriter
}

type observedBlock struct {
	observations []byte
	committedAt  clock.Instant
}

func (c *observationCache) addBlock(height uint64, added observedBlock) {
	if height != c.lastHeight+1 {
		c.blocks, c.sizeBytes = nil, 0
	}
	c.blocks, c.sizeBytes, c.lastHeight = append(c.blocks, added), c.sizeBytes+len(added.observations), height
	for len(c.blocks) > 0 && (c.sizeBytes > maxObservationCacheBytes || added.committedAt.Sub(c.blocks[0].committedAt) > maxObservationAge) {
		c.sizeBytes -= len(c.blocks[0].observations)
		c.blocks[0], c.blocks = observedBlock{}, c.blocks[1:]
	}
}

// getBaseHeight returns the height above which the cache has every committed block.
func (c *observationCache) getBaseHeight(committedHeight uint64) uint64 {
	if c.lastHeight != committedHeight { // After a start or a state transfer.
		return committedHeight
	}
	return c.lastHeight - uint64(len(c.blocks))
}

func (c *observationCache) readBlock(height uint64) ([]byte, error) {
	return c.blocks[len(c.blocks)-1-int(c.lastHeight-height)].observations, nil
}

// CacheObservations records the observations of the committed block at height. batches holds every batch of deliveries, in order.
func (s *Service) CacheObservations(height uint64, deliveries []*proof.Delivery, batches []ledger.PreparedBatch) {
	observations := slices.Clone(encodeObservations(&s.observations.writer, deliveries, batches))
	s.observations.addBlock(height, observedBlock{observations, s.loop.Now()})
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

// rejectingVerifier checks nothing. A message has the same observations with valid and with invalid signatures.
type rejectingVerifier struct{}

func (rejectingVerifier) VerifyBatch(items []signing.Item, valid []bool) { clear(valid[:len(items)]) }

// readObservations is safe on any thread.
func (s *Service) readObservations(store archive.Store, height uint64) ([]byte, error) {
	deliveries, err := archive.ReadDeliveries(store, height)
	var batches []ledger.PreparedBatch
	for _, delivery := range deliveries {
		for _, batch := range delivery.Batches {
			batches = append(batches, ledger.PreparedBatch{Sender: delivery.Sender(), SendTime: batch.Time, Encoded: batch.Messages})
		}
	}
	s.config.Ledger.DeferBatches(batches, rejectingVerifier{})
	observations := encodeObservations(new(auditquery.ObservationWriter), deliveries, batches)
	if len(batches) > 0 {
		batches[0].Release()
	}
	return observations, err
}

func (s *Service) handleObservations(q request, heights auditquery.HeightRange) (response, error) {
	heights = s.clampHeights(heights)
	committedHeight := s.config.Engine.CommittedHeight()
	if heights.After < s.observations.getBaseHeight(committedHeight) {
		return newPageResponse(committedHeight, heights, func(height uint64) ([]byte, error) { return s.readObservations(q.meter, height) }), nil
	}
	result := newPageResponse(committedHeight, heights, s.observations.readBlock)
	result.isCached = true
	return result, nil
}

func (s *Service) handleRecentObservations(_ request, recent auditquery.RecentRange) (response, error) {
	heights, committedHeight := s.clampHeights(auditquery.HeightRange{After: recent.After, Through: math.MaxUint64}), s.config.Engine.CommittedHeight()
	page := auditquery.Page{Height: committedHeight, Cursor: s.observations.getBaseHeight(committedHeight)}
	if heights.After < page.Cursor {
		heights.Through = heights.After
	}
	return response{isCopied: true, build: func() ([]byte, error) {
		return encodePage(page, heights, min(recent.PageBytes, auditquery.MaxRecentPageBytes), s.observations.readBlock)
	}}, nil
}
