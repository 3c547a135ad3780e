package proof

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
)

// Limits of a MerklePath.
const (
	maxTreeDepth  = 30
	maxTreeLeaves = 1 << maxTreeDepth
)

// ErrInvalidProof reports data that its certified header does not commit to.
var ErrInvalidProof = errors.New("invalid proof")

// HashEvent returns the Merkle leaf of an encoded event.
func HashEvent(event []byte) Hash { return merkle.HashLeaf(event) }

// MerklePath locates one leaf in a Merkle tree.
type MerklePath struct {
	Index, LeafCount int
	Hashes           []Hash
}

func (p *MerklePath) computeRoot(leaf Hash) (Hash, bool) {
	return merkle.ComputeRootFromPath(leaf, p.Index, p.LeafCount, p.Hashes)
}

func (p *MerklePath) appendTo(buffer []byte) []byte {
	return codec.AppendHashes(codec.AppendCount(codec.AppendCount(buffer, p.Index), p.LeafCount), p.Hashes)
}

func (p *MerklePath) decode(reader *codec.Reader) {
	p.Index = int(reader.ReadBounded("leaf index", maxTreeLeaves))
	p.LeafCount = int(reader.ReadBounded("leaf count", maxTreeLeaves))
	p.Hashes = reader.ReadHashes(p.Hashes, "Merkle path hash", maxTreeDepth)
}

// EventProof proves that a ledger certified an event.
type EventProof struct {
	Certified CertifiedHeader
	// Event is an encoded message.Event.
	Event []byte
	Path  MerklePath
}

// VerifyInclusion checks that the header commits to the event. It does not
// check the certificate, which many events can share.
func (p *EventProof) VerifyInclusion() error {
	header := &p.Certified.Header
	if root, ok := p.Path.computeRoot(HashEvent(p.Event)); !ok || root != header.EventsRoot {
		return fmt.Errorf("%w: ledger %d, height %d: the header does not commit to event %d of %d",
			ErrInvalidProof, header.Ledger, header.Height, p.Path.Index, p.Path.LeafCount)
	}
	return nil
}

// Verify checks the event's inclusion and the certificate.
func (p *EventProof) Verify(keyring *Keyring) error {
	if err := p.VerifyInclusion(); err != nil {
		return err
	}
	return keyring.VerifyCertificate(&p.Certified)
}

// AppendTo appends the canonical encoding of p.
func (p *EventProof) AppendTo(buffer []byte) []byte {
	return p.Path.appendTo(codec.AppendBytes(p.Certified.AppendTo(buffer), p.Event))
}

// decode reads p from reader. Event aliases the input.
func (p *EventProof) decode(reader *codec.Reader) {
	p.Certified.decode(reader)
	p.Event = reader.ReadBytes()
	p.Path.decode(reader)
}

// ParseEventProof decodes exactly one EventProof.
func ParseEventProof(encoded []byte) (EventProof, error) {
	return codec.ParseWith(encoded, (*EventProof).decode)
}
