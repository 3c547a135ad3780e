// Package storagetypes has the types that storage shares with the pure packages:
// archive entries, snapshot descriptions and the errors of reading them.
package storagetypes

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// Errors of reading stored data, for errors.Is.
var (
	ErrCorrupt  = errors.New("stored data is corrupt")
	ErrNotFound = errors.New("height is not stored yet")
	ErrPruned   = errors.New("height is not in this replica's archive")
	// ErrUnavailable is temporary: the block or its index is in object storage, which has not supplied it intact.
	ErrUnavailable = errors.New("the history in object storage is unavailable")
	// ErrIndexIncomplete is temporary: a search may have missed blocks that are still being indexed.
	ErrIndexIncomplete = errors.New("the archive is not fully indexed yet")
)

// Entry is everything that the archive holds for one committed height. Replicas
// agree on every field except CertifiedHeader, whose signers may differ.
type Entry struct {
	Height          uint64
	Time            int64
	Block           []byte
	CertifiedHeader []byte
	Events          []byte
	// Fingerprints is the stored form of the index keys.
	Fingerprints []byte
	// ProofOutlines replaces Fingerprints in a compact entry. It has what execution needs of the
	// delivery proofs, from the last one on. Before rules version 3, a replica may lack it.
	ProofOutlines []byte
	// IsCompact reports that Block may lack delivery proofs, so that its hash is not that
	// of its header. It is not encoded.
	IsCompact bool
}

// MarkCompact follows the Decode of a compact entry.
func (e *Entry) MarkCompact() {
	e.IsCompact, e.ProofOutlines, e.Fingerprints = true, e.Fingerprints, nil
}

func (e *Entry) getLastField() []byte {
	if e.IsCompact {
		return e.ProofOutlines
	}
	return e.Fingerprints
}

// AppendTo appends the canonical encoding.
func (e *Entry) AppendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, e.Height), uint64(e.Time))
	for _, field := range [...][]byte{e.Block, e.CertifiedHeader, e.Events, e.getLastField()} {
		buffer = codec.AppendBytes(buffer, field)
	}
	return buffer
}

// Decode reads the canonical encoding, aliasing the input.
func (e *Entry) Decode(r *codec.Reader) {
	*e = Entry{r.ReadUvarint(), int64(r.ReadUvarint()), r.ReadBytes(), r.ReadBytes(), r.ReadBytes(), r.ReadBytes(), nil, false}
}

// Clone returns a copy that shares no memory with e.
func (e *Entry) Clone() Entry {
	return Entry{
		e.Height, e.Time, slices.Clone(e.Block), slices.Clone(e.CertifiedHeader), slices.Clone(e.Events),
		slices.Clone(e.Fingerprints), slices.Clone(e.ProofOutlines), e.IsCompact,
	}
}

// SizeBytes returns the total length of the variable fields.
func (e *Entry) SizeBytes() int {
	return len(e.Block) + len(e.CertifiedHeader) + len(e.Events) + len(e.getLastField())
}

// Digest covers the fields on which replicas agree.
func (e *Entry) Digest() [32]byte {
	hash := sha256.New()
	hash.Write(binary.AppendUvarint(binary.AppendUvarint([]byte("tessera/entry"), e.Height), uint64(e.Time)))
	for _, field := range [...][]byte{e.Block, e.Events, e.getLastField()} {
		hash.Write(codec.AppendCount(nil, len(field)))
		hash.Write(field)
	}
	return [32]byte(hash.Sum(nil))
}

// ComputeFingerprint reduces an index key to the 32 bits that are stored.
func ComputeFingerprint(indexKey uint64) uint32 { return uint32(indexKey * 0x9e3779b97f4a7c15 >> 32) }

// AppendFingerprints appends indexKeys in the form of Entry.Fingerprints.
func AppendFingerprints(buffer []byte, indexKeys []uint64) []byte {
	buffer = slices.Grow(buffer, 4*len(indexKeys))
	for _, key := range indexKeys {
		buffer = binary.BigEndian.AppendUint32(buffer, ComputeFingerprint(key))
	}
	return buffer
}
