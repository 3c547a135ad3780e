package compaction

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// maxOutlineHashes exceeds the length of each list of hashes in a delivery's proof.
const maxOutlineHashes = 1 << 16

// appendOutline appends the numbers of a delivery's proof, without its hashes and signatures.
// Execution reads only these and the delivery's size, which follows from them.
func appendOutline(buffer []byte, delivery *proof.Delivery) []byte {
	buffer = codec.AppendBool(append(buffer, byte(delivery.Sender()), byte(delivery.Receiver)), len(delivery.Batches) > 0)
	for _, value := range [...]uint64{
		uint64(delivery.Certified.Header.Epoch), delivery.Certified.Certificate.View,
		uint64(delivery.LeafPath.Index), uint64(delivery.LeafPath.LeafCount), uint64(len(delivery.LeafPath.Hashes)),
		uint64(len(delivery.Steps)), uint64(len(delivery.Links.Bodies)), delivery.Certified.Header.Height, delivery.Acknowledged,
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	if len(delivery.Batches) == 0 {
		buffer = binary.AppendUvarint(buffer, delivery.FirstSequence)
	}
	return buffer
}

// readOutline returns a delivery without batches, whose hashes and signatures are zero.
func readOutline(reader *codec.Reader) (delivery proof.Delivery, hasBatches bool) {
	header := &delivery.Certified.Header
	header.Ledger, delivery.Receiver, hasBatches = label.LedgerID(reader.ReadUint8()), label.LedgerID(reader.ReadUint8()), reader.ReadBool()
	header.Epoch = uint32(reader.ReadUvarint())
	delivery.Certified.Certificate = proof.Certificate{View: reader.ReadUvarint(), Signers: 1<<proof.QuorumSize - 1}
	delivery.LeafPath.Index, delivery.LeafPath.LeafCount = int(reader.ReadUvarint()), int(reader.ReadUvarint())
	delivery.LeafPath.Hashes = make([]proof.Hash, reader.ReadBounded("path length", maxOutlineHashes))
	delivery.Steps = make([]proof.HashStep, reader.ReadBounded("step count", maxOutlineHashes))
	delivery.Links.Bodies = make([]proof.Hash, reader.ReadBounded("link count", maxOutlineHashes))
	header.Height, delivery.Acknowledged = reader.ReadUvarint(), reader.ReadUvarint()
	if !hasBatches {
		delivery.FirstSequence = reader.ReadUvarint()
	}
	return delivery, hasBatches
}

// ExpandBlock returns a block that executes as the one of header did, from its trusted compact form and
// Entry.ProofOutlines. Its delivery proofs do not verify. Release 9fe2ba7 stored no outlines, so
// ExpandBlock fails for each block that its compaction has changed.
func ExpandBlock(header *proof.Header, compact, outlines []byte) (*consensus.Block, error) {
	block, err := consensus.ParseBlock(compact)
	if err != nil || block.Hash() == header.InputsDigest {
		return block, err
	}
	if len(outlines) == 0 {
		return nil, fmt.Errorf("the block at height %d was compacted without the outlines of its delivery proofs", header.Height)
	}
	payload, err := blockdata.ParsePayload(block.Payload)
	if err != nil {
		return nil, err
	}
	kept, err := payload.ParseDeliveries()
	if err != nil {
		return nil, err
	}
	// A peer can add these without changing the ContentsDigest.
	kept = slices.DeleteFunc(kept, func(delivery *proof.Delivery) bool { return len(delivery.Batches) == 0 })
	payload.Deliveries = nil
	reader := codec.NewReader(outlines)
	for reader.Len() > 0 && reader.Err() == nil {
		delivery, hasBatches := readOutline(&reader)
		if last := len(kept) - 1; hasBatches && last >= 0 {
			delivery.FirstSequence, delivery.Previous, delivery.Batches = kept[last].FirstSequence, kept[last].Previous, kept[last].Batches
			kept = kept[:last]
		}
		payload.Deliveries = append(payload.Deliveries, delivery.AppendTo(nil))
	}
	slices.Reverse(payload.Deliveries)
	return &consensus.Block{Height: block.Height, Parent: block.Parent, Time: block.Time, Nonces: block.Nonces, Payload: payload.Encode()}, reader.Finish()
}
