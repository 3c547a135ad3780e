package proof

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
)

// ErrInvalidCertificate matches every certificate that can never verify.
var ErrInvalidCertificate = errors.New("invalid certificate")

// SignerSet is a set of replica indexes: bit i stands for replica i.
type SignerSet uint8

// Contains reports whether the replica at index is in s.
func (s SignerSet) Contains(index uint8) bool { return s>>index&1 != 0 }

// Len returns the number of replicas in s.
func (s SignerSet) Len() int { return bits.OnesCount8(uint8(s)) }

// IsQuorum reports whether s has exactly QuorumSize valid replica indexes.
func (s SignerSet) IsQuorum() bool { return s < 1<<ReplicaCount && s.Len() == QuorumSize }

// Certificate is a quorum of signatures of one view on one digest.
type Certificate struct {
	View    uint64
	Signers SignerSet
	// Signatures are in ascending order of replica index.
	Signatures [QuorumSize][64]byte
}

// VoteDigest returns what a replica signs to vote for a header in a view. The
// header hash covers the network, the ledger and the height.
func VoteDigest(view uint64, headerHash Hash) Hash {
	var storage [55]byte
	buffer := binary.BigEndian.AppendUint64(append(storage[:0], "tessera/vote\x00"...), view)
	return hashing.Sum256(append(buffer, headerHash[:]...))
}

// AddSignature adds the signature of the replica at index, in any order. It
// does nothing if c has a quorum or already has that signer.
func (c *Certificate) AddSignature(index uint8, signature [64]byte) {
	if c.Signers.Contains(index) || c.Signers.Len() >= QuorumSize {
		return
	}
	position := (c.Signers & (1<<index - 1)).Len()
	copy(c.Signatures[position+1:], c.Signatures[position:])
	c.Signatures[position] = signature
	c.Signers |= 1 << index
}

// All iterates over the signers' replica indexes and their signatures.
func (c *Certificate) All(yield func(index uint8, signature [64]byte) bool) {
	position := 0
	for index := uint8(0); index < ReplicaCount && position < QuorumSize; index++ {
		if c.Signers.Contains(index) {
			if !yield(index, c.Signatures[position]) {
				return
			}
			position++
		}
	}
}

// AppendTo appends the canonical encoding of c.
func (c *Certificate) AppendTo(buffer []byte) []byte {
	buffer = append(binary.AppendUvarint(buffer, c.View), byte(c.Signers))
	for index := range c.Signatures {
		buffer = append(buffer, c.Signatures[index][:]...)
	}
	return buffer
}

// DecodeAt reads the output of AppendTo from encoded[offset:] into c, reusing its
// memory, and returns the offset at which it ends. It checks only the encoding.
func (c *Certificate) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	c.decode(&reader)
	return reader.Offset(), reader.Err()
}

func (c *Certificate) decode(reader *codec.Reader) {
	c.View = reader.ReadUvarint()
	c.Signers = SignerSet(reader.ReadUint8())
	if !c.Signers.IsQuorum() {
		reader.Failf("signer set is %#b, expected %d of %d replicas", c.Signers, QuorumSize, ReplicaCount)
	}
	for index := range c.Signatures {
		reader.ReadInto(c.Signatures[index][:])
	}
}

// CertifiedHeader is a header with the votes that committed it.
type CertifiedHeader struct {
	Header      Header
	Certificate Certificate
}

// AppendTo appends the canonical encoding of c.
func (c *CertifiedHeader) AppendTo(buffer []byte) []byte {
	return c.Certificate.AppendTo(c.Header.AppendTo(buffer))
}

// DecodeAt reads the output of AppendTo from encoded[offset:] into c, reusing its
// memory, and returns the offset at which it ends. It checks only the encoding.
func (c *CertifiedHeader) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	c.decode(&reader)
	return reader.Offset(), reader.Err()
}

func (c *CertifiedHeader) decode(reader *codec.Reader) {
	c.Header.decode(reader)
	c.Certificate.decode(reader)
}

// ParseCertifiedHeader decodes exactly one CertifiedHeader.
func ParseCertifiedHeader(encoded []byte) (CertifiedHeader, error) {
	return codec.ParseWith(encoded, (*CertifiedHeader).decode)
}
