package blockdata

import (
	"slices"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/proof"
)

// Events holds one block's events and what proves them. It is immutable
// once the block is committed.
type Events struct {
	Certified     proof.CertifiedHeader
	EncodedHeader []byte
	// Encoded is the stored form: each event with a length prefix.
	Encoded []byte
	// List aliases Encoded. BuildTree sets it and tree.
	List [][]byte
	tree merkle.Tree
}

// SetCertifiedHeader sets Certified and EncodedHeader.
func (e *Events) SetCertifiedHeader(certified *proof.CertifiedHeader) {
	e.Certified, e.EncodedHeader = *certified, certified.AppendTo(make([]byte, 0, 512))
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

// AppendEvent copies event to the end of Encoded, and keeps List complete.
func (e *Events) AppendEvent(event []byte) {
	previousCapacity := cap(e.Encoded)
	e.Encoded = codec.AppendBytes(e.Encoded, event)
	if cap(e.Encoded) == previousCapacity {
		e.List = append(e.List, slices.Clip(e.Encoded[len(e.Encoded)-len(event):]))
	} else {
		e.List, _ = SplitEvents(e.Encoded) // Otherwise List would retain the old buffer.
	}
}

// BuildTree splits Encoded into List and hashes the events.
func (e *Events) BuildTree() (err error) {
	e.List, err = SplitEvents(e.Encoded)
	if err == nil {
		e.HashList(nil)
	}
	return err
}

// HashList builds the tree of List, in one call of runParallel unless that is nil.
func (e *Events) HashList(runParallel func(count int, work func(index int))) {
	e.tree.BuildFromData(e.List, runParallel)
}

// Root returns the Merkle root of the events.
func (e *Events) Root() merkle.Hash { return e.tree.Root() }

// ProveEvent returns the proof of the event at index.
func (e *Events) ProveEvent(index int) proof.EventProof {
	return proof.EventProof{
		Certified: e.Certified, Event: e.List[index],
		Path: proof.MerklePath{Index: index, LeafCount: len(e.List), Hashes: e.tree.AppendPath(nil, index)},
	}
}

// AppendOutcome adds the event at index to batch, and the header unless batch has it.
func (e *Events) AppendOutcome(batch *api.ResponseBatch, tag uint64, index int) {
	height := e.Certified.Header.Height
	if !slices.ContainsFunc(batch.Headers, func(header *api.Header) bool { return header.Height == height }) {
		batch.Headers = append(batch.Headers, &api.Header{Height: height, CertifiedHeader: e.EncodedHeader})
	}
	var storage [32]merkle.Hash
	hashes := e.tree.AppendPath(storage[:0], index)
	path := make([]byte, 0, len(hashes)*len(merkle.Hash{}))
	for hashIndex := range hashes {
		path = append(path, hashes[hashIndex][:]...)
	}
	batch.Outcomes = append(batch.Outcomes, &api.Outcome{
		Tag: tag, Height: height, Event: e.List[index], EventIndex: uint32(index), EventCount: uint32(len(e.List)), Path: path,
	})
}
