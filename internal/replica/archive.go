package replica

import (
	"errors"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
)

// The functions of this file read committed blocks, and are safe on any thread.

// classifyArchiveError returns the code for a failed read. An auditor skips pruned
// blocks for good, but retries after damage or an I/O error.
func classifyArchiveError(err error) api.ErrorCode {
	if errors.Is(err, storagetypes.ErrPruned) {
		return api.ErrorCode_PRUNED
	}
	return api.ErrorCode_UNAVAILABLE
}

func readBlock(store Store, height uint64) (*consensus.Block, error) {
	encoded, _, err := store.ReadBlock(height)
	if err != nil {
		return nil, err
	}
	return consensus.ParseBlock(encoded)
}

func readCertifiedBlock(store Store, height uint64) (*consensus.Block, proof.CertifiedHeader, error) {
	events, err := readCommit(store, height)
	if err != nil {
		return nil, proof.CertifiedHeader{}, err
	}
	block, err := readBlock(store, height)
	return block, events.certified, err
}

// readCommit returns the header and the encoded events at height.
func readCommit(store Store, height uint64) (*blockEvents, error) {
	encodedHeader, encoded, err := store.ReadCommit(height)
	if err != nil {
		return nil, err
	}
	certified, err := proof.ParseCertifiedHeader(encodedHeader)
	return &blockEvents{certified: certified, encodedHeader: encodedHeader, encoded: encoded}, err
}

// readEvents returns the events at height, ready for proofs.
func readEvents(store Store, height uint64) (*blockEvents, error) {
	events, err := readCommit(store, height)
	if err != nil {
		return nil, err
	}
	return events, events.buildTree()
}

// readDeliveries returns the deliveries that the block at height received.
func readDeliveries(store Store, height uint64) ([]*proof.Delivery, error) {
	payload, err := readPayload(store, height)
	if err != nil {
		return nil, err
	}
	return payload.parseDeliveries()
}

func readPayload(store Store, height uint64) (Payload, error) {
	block, err := readBlock(store, height)
	if err != nil {
		return Payload{}, err
	}
	return ParsePayload(block.Payload)
}
