package consensus

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxNoncesPerBlock allows one nonce per pair of origin and forwarder.
const maxNoncesPerBlock = proof.ReplicaCount * proof.ReplicaCount

// Nonce is drawn by a recovering replica. A block that contains it was
// proposed after everything that the replica may have forgotten.
type Nonce [16]byte

// Block is one batch of inputs. It is immutable once it is hashed or encoded.
type Block struct {
	Height uint64
	// Parent is the hash of the previous block. Blocks of earlier releases have that of the previous header.
	Parent  proof.Hash
	Time    receipt.Timestamp
	Nonces  []Nonce
	Payload []byte
	// Decoded carries the Application's decoded form of Payload from one of its calls to
	// the next, and may be nil. It is not encoded, and the Core does not read it.
	Decoded any

	encoded []byte
	hash    proof.Hash
	// assumedParts are the MessageParts that Decoded treats as valid, although this replica has not checked them.
	assumedParts PartSet
	// isDecoded is set by the first CheckParts, and hasInvalidPart by one that has failed.
	isDecoded, hasInvalidPart bool
	// isBarrier is valid if isClassified.
	isClassified, isBarrier bool
}

// AppendTo appends the canonical encoding of b.
func (b *Block) AppendTo(buffer []byte) []byte {
	buffer = append(binary.AppendUvarint(buffer, b.Height), b.Parent[:]...)
	buffer = codec.AppendCount(binary.BigEndian.AppendUint64(buffer, uint64(b.Time)), len(b.Nonces))
	for _, nonce := range b.Nonces {
		buffer = append(buffer, nonce[:]...)
	}
	return codec.AppendBytes(buffer, b.Payload)
}

// Decode reads b from reader. Payload aliases the input.
func (b *Block) Decode(reader *codec.Reader) {
	start := reader.Offset()
	*b = Block{Height: reader.ReadUvarint()}
	reader.ReadInto(b.Parent[:])
	b.Time = receipt.Timestamp(reader.ReadUint64())
	b.Nonces = make([]Nonce, reader.ReadCount("nonce", maxNoncesPerBlock))
	for index := range b.Nonces {
		reader.ReadInto(b.Nonces[index][:])
	}
	b.Payload = reader.ReadBytes()
	b.encoded = reader.SliceFrom(start)
}

// ParseBlock decodes exactly one Block, which aliases encoded.
func ParseBlock(encoded []byte) (*Block, error) {
	reader, block := codec.NewReader(encoded), new(Block)
	block.Decode(&reader)
	return block, reader.Finish()
}

// Encoded returns the canonical encoding of b, without a copy if b was decoded.
func (b *Block) Encoded() []byte {
	if b.encoded == nil {
		b.encoded = b.AppendTo(nil)
	}
	return b.encoded
}

// Hash returns the hash of b, which it computes once.
func (b *Block) Hash() proof.Hash {
	if b.hash == (proof.Hash{}) {
		hasher := sha256.New()
		hasher.Write([]byte("tessera/block\x00"))
		hasher.Write(b.Encoded())
		hasher.Sum(b.hash[:0])
	}
	return b.hash
}

// partialLockMarker precedes the height of a partial lock. No block has this height.
const partialLockMarker = 0

// Lock is a quorum of prepares of one view for one block, which cover its ancestors too.
type Lock struct {
	Height    uint64
	BlockHash proof.Hash
	Prepares  proof.Certificate
	// IsPartial marks a lock that has the partial prepares of all three followers.
	IsPartial bool
}

// View returns the view of the prepares.
func (l *Lock) View() uint64 { return l.Prepares.View }

// outranks reports whether l has a higher view than other, or the same view and a greater height.
// Either may be nil, which every lock outranks.
func (l *Lock) outranks(other *Lock) bool {
	return l != nil && (other == nil || l.View() > other.View() || l.View() == other.View() && l.Height > other.Height)
}

// AppendTo appends the canonical encoding of l.
func (l *Lock) AppendTo(buffer []byte) []byte {
	if l.IsPartial {
		buffer = append(buffer, partialLockMarker)
	}
	return l.Prepares.AppendTo(append(binary.AppendUvarint(buffer, l.Height), l.BlockHash[:]...))
}

// Decode reads l from reader.
func (l *Lock) Decode(reader *codec.Reader) {
	l.Height = reader.ReadUvarint()
	l.IsPartial = l.Height == partialLockMarker
	if l.IsPartial {
		l.Height = reader.ReadUvarint()
	}
	reader.ReadInto(l.BlockHash[:])
	reader.Advance(l.Prepares.DecodeAt(reader.Position()))
}

// Domain binds prepares and reports to one ledger of one network.
type Domain struct {
	Network receipt.NetworkID
	Ledger  label.LedgerID
}

// PrepareDigest returns what a replica signs to prepare a block.
func (d Domain) PrepareDigest(view, height uint64, blockHash proof.Hash) proof.Hash {
	var storage [96]byte
	return sha256.Sum256(append(d.appendPosition(storage[:0], "tessera/prepare\x00", view, height), blockHash[:]...))
}

// PartialPrepareDigest returns what a follower signs that has checked only its parts of a block.
func (d Domain) PartialPrepareDigest(view, height uint64, blockHash proof.Hash) proof.Hash {
	var storage [128]byte
	return sha256.Sum256(append(d.appendPosition(storage[:0], "tessera/partial-prepare\x00", view, height), blockHash[:]...))
}

func (d Domain) getPrepareDigest(view, height uint64, blockHash proof.Hash, isPartial bool) proof.Hash {
	if isPartial {
		return d.PartialPrepareDigest(view, height, blockHash)
	}
	return d.PrepareDigest(view, height, blockHash)
}

// ReportDigest returns what a replica signs to report its committed height and
// its lock above that height, which may be nil.
func (d Domain) ReportDigest(view, committedHeight uint64, lock *Lock) proof.Hash {
	var storage [128]byte
	buffer := d.appendPosition(storage[:0], "tessera/report\x00", view, committedHeight)
	if lock != nil {
		buffer = append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, lock.View()), lock.Height), lock.BlockHash[:]...)
	}
	return sha256.Sum256(buffer)
}

func (d Domain) appendPosition(buffer []byte, tag string, view, height uint64) []byte {
	buffer = append(append(append(buffer, tag...), d.Network[:]...), byte(d.Ledger))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, view), height)
}
