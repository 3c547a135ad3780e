package replica

import (
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/proof"
)

// blockEvents holds one block's events and what proves them. It is immutable
// once the block is committed.
type blockEvents struct {
	certified     proof.CertifiedHeader
	encodedHeader []byte
	// encoded is the stored form: each event with a length prefix.
	encoded []byte
	// list and tree are set by buildTree. The list aliases encoded.
	list [][]byte
	tree merkle.Tree
}

func (b *blockEvents) setCertifiedHeader(certified *proof.CertifiedHeader) {
	b.certified, b.encodedHeader = *certified, certified.AppendTo(make([]byte, 0, 512))
}

// SplitEvents returns the events in the stored form of a block's events.
func SplitEvents(encoded []byte) ([][]byte, error) {
	events := make([][]byte, 0, len(encoded)/64)
	reader := codec.NewReader(encoded)
	for reader.Len() > 0 {
		events = append(events, reader.ReadBytes())
	}
	return events, reader.Err()
}

func (b *blockEvents) buildTree() (err error) {
	if b.list, err = SplitEvents(b.encoded); err != nil {
		return err
	}
	b.tree.Build(merkle.AppendLeafHashes(nil, b.list))
	return nil
}

func (b *blockEvents) proveEvent(index int) proof.EventProof {
	return proof.EventProof{
		Certified: b.certified, Event: b.list[index],
		Path: proof.MerklePath{Index: index, LeafCount: len(b.list), Hashes: b.tree.AppendPath(nil, index)},
	}
}

// appendOutcome adds the event at index to batch, and the header unless batch has it.
func (b *blockEvents) appendOutcome(batch *api.ResponseBatch, tag uint64, index int) {
	height := b.certified.Header.Height
	if !slices.ContainsFunc(batch.Headers, func(header *api.Header) bool { return header.Height == height }) {
		batch.Headers = append(batch.Headers, &api.Header{Height: height, CertifiedHeader: b.encodedHeader})
	}
	var storage [32]merkle.Hash
	hashes := b.tree.AppendPath(storage[:0], index)
	path := make([]byte, 0, len(hashes)*len(merkle.Hash{}))
	for hashIndex := range hashes {
		path = append(path, hashes[hashIndex][:]...)
	}
	batch.Outcomes = append(batch.Outcomes, &api.Outcome{
		Tag: tag, Height: height, Event: b.list[index], EventIndex: uint32(index), EventCount: uint32(len(b.list)), Path: path,
	})
}
