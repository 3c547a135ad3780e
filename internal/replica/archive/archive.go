// Package archive reads and searches a replica's committed blocks. Its functions
// wait for the disk and are safe on any thread.
package archive

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Store holds the committed blocks and their index. It is safe for concurrent use.
type Store interface {
	// FirstHeight returns the lowest height from which all blocks are stored, and that block's time.
	FirstHeight() (height uint64, time int64)
	ReadBlock(height uint64) (block, lock []byte, err error)
	// ReadArchivedBlock also returns a compacted block, for which ReadBlock fails.
	ReadArchivedBlock(height uint64) ([]byte, error)
	ReadCommit(height uint64) (certified, events []byte, err error)
	// FindHeights returns the blocks that may have been committed with indexKey.
	FindHeights(indexKey uint64) ([]uint64, error)
	// FindHeightsSince is FindHeights without the blocks before minTime.
	FindHeightsSince(indexKey uint64, minTime int64) ([]uint64, error)
	// FindHeightsFrom returns the first limit results of FindHeights from fromHeight on.
	FindHeightsFrom(indexKey, fromHeight uint64, limit int) ([]uint64, error)
	// FindHeightsOfKeys returns the ascending union of FindHeightsSince for indexKeys.
	FindHeightsOfKeys(indexKeys []uint64, minTime int64) ([]uint64, error)
	// PrefetchBlocks is a hint that heights will be read in that order.
	PrefetchBlocks(heights []uint64)
	// BoundHeightByTime returns the height of a block before time, or 0, and that of a block from time on, or the maximum.
	BoundHeightByTime(time int64) (olderHeight, laterHeight uint64, err error)
	// LacksKeyBelow reports whether it is proven that no block from minTime on and below endHeight had indexKey.
	LacksKeyBelow(indexKey, endHeight uint64, minTime int64) (bool, error)
}

// CoversSince reports whether store has every block from the time since on, and its first height.
func CoversSince(store Store, since receipt.Timestamp) (isCovered bool, firstHeight uint64) {
	height, time := store.FirstHeight()
	return height == 1 || (time > 0 && time < int64(since)), height
}

// ReadCertifiedBlock returns the block at height and its header, unless it is compacted.
func ReadCertifiedBlock(store Store, height uint64) (*consensus.Block, proof.CertifiedHeader, error) {
	encoded, _, err := store.ReadBlock(height) // It never waits for object storage.
	if err != nil {
		return nil, proof.CertifiedHeader{}, err
	}
	events, err := ReadCommit(store, height)
	if err != nil {
		return nil, proof.CertifiedHeader{}, err
	}
	block, err := consensus.ParseBlock(encoded)
	return block, events.Certified, err
}

// ReadCommit returns the header and the encoded events at height.
func ReadCommit(store Store, height uint64) (*blockdata.Events, error) {
	encodedHeader, encoded, err := store.ReadCommit(height)
	if err != nil {
		return nil, err
	}
	certified, err := proof.ParseCertifiedHeader(encodedHeader)
	return &blockdata.Events{Certified: certified, EncodedHeader: encodedHeader, Encoded: encoded}, err
}

// ReadEventList is ReadCommit, and also sets the List of the result.
func ReadEventList(store Store, height uint64) (*blockdata.Events, error) {
	events, err := ReadCommit(store, height)
	if err == nil {
		events.List, err = blockdata.SplitEvents(events.Encoded)
	}
	return events, err
}

// ReadEvents returns the events at height, ready for proofs.
func ReadEvents(store Store, height uint64) (*blockdata.Events, error) {
	events, err := ReadCommit(store, height)
	if err != nil {
		return nil, err
	}
	return events, events.BuildTree()
}

// ReadDeliveries returns the deliveries that the block at height received. In a compacted
// block most have no proof: pass one to RestoreProof before calling its ProveMessage.
func ReadDeliveries(store Store, height uint64) ([]*proof.Delivery, error) {
	payload, err := ReadPayload(store, height)
	if err != nil {
		return nil, err
	}
	return payload.ParseDeliveries()
}

// ReadCertifiedDeliveries returns those results of ReadDeliveries that still have their sender's header and links.
func ReadCertifiedDeliveries(store Store, height uint64) ([]*proof.Delivery, error) {
	deliveries, err := ReadDeliveries(store, height)
	return slices.DeleteFunc(deliveries, func(delivery *proof.Delivery) bool { return !compaction.HasProof(delivery) }), err
}

// RestoreProof returns a result of ReadDeliveries for height with a proof. It reads up to 64 blocks.
func RestoreProof(store Store, height uint64, delivery *proof.Delivery) (*proof.Delivery, error) {
	return compaction.RestoreProof(height, delivery, func(height uint64) ([]*proof.Delivery, error) { return ReadDeliveries(store, height) })
}

// ReadPayload returns the payload of the block at height.
func ReadPayload(store Store, height uint64) (blockdata.Payload, error) {
	encoded, err := store.ReadArchivedBlock(height)
	if err != nil {
		return blockdata.Payload{}, err
	}
	block, err := consensus.ParseBlock(encoded)
	if err != nil {
		return blockdata.Payload{}, err
	}
	return blockdata.ParsePayload(block.Payload)
}

// ReadStatements returns the deliveries and relayed statements of a block.
func ReadStatements(store Store, height uint64) (deliveries []*proof.Delivery, relayed []proof.StatementProof, err error) {
	payload, err := ReadPayload(store, height)
	if err != nil {
		return nil, nil, err
	}
	for _, encoded := range payload.Requests {
		statements, err := parseRelayedStatements(encoded)
		if err != nil {
			return nil, nil, err
		}
		relayed = append(relayed, statements...)
	}
	deliveries, err = payload.ParseDeliveries()
	return deliveries, relayed, err
}

// parseRelayedStatements returns nothing unless encodedRequest is a Relay.
func parseRelayedStatements(encodedRequest []byte) ([]proof.StatementProof, error) {
	if len(encodedRequest) == 0 || message.RequestKind(encodedRequest[0]) != message.RequestRelay {
		return nil, nil
	}
	request, err := message.ParseRequest(encodedRequest)
	if err != nil {
		return nil, err
	}
	relay, err := proof.ParseRelay(request.Payload)
	if err != nil {
		return nil, err
	}
	return relay.Statements, nil
}
