package proof

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/batchhash"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// MaxRelayStatements bounds the statements of one Relay.
const MaxRelayStatements = 256

// StatementProof proves to anyone that a ledger sent one channel message.
type StatementProof struct {
	// ChannelProof starts at the digest of the message's batch.
	ChannelProof
	Sequence uint64
	Time     receipt.Timestamp
	// Message is an encoded message.Message, and MessagePath locates it in its batch.
	Message     []byte
	MessagePath MerklePath
}

// ProveMessage returns the proof of d.Batches[batchIndex].Messages[messageIndex].
// The proof shares no memory with d.
func (d *Delivery) ProveMessage(batchIndex, messageIndex int) StatementProof {
	batch := &d.Batches[batchIndex]
	tree := merkle.NewTree(merkle.AppendLeafHashes(nil, batch.Messages))
	result := StatementProof{
		ChannelProof: d.ChannelProof,
		Sequence:     d.FirstSequence + uint64(batchIndex),
		Time:         batch.Time,
		Message:      slices.Clone(batch.Messages[messageIndex]),
		MessagePath:  MerklePath{Index: messageIndex, LeafCount: tree.Len(), Hashes: tree.AppendPath(nil, messageIndex)},
	}
	steps := []HashStep{{Sibling: d.Previous, IsLeft: true}}
	for index := range d.Batches {
		if index == batchIndex {
			continue
		}
		if digest := d.Batches[index].ComputeDigest(d.FirstSequence + uint64(index)); index < batchIndex {
			steps[0].Sibling = HashPair(steps[0].Sibling, digest)
		} else {
			steps = append(steps, HashStep{Sibling: digest})
		}
	}
	result.Steps, result.LeafPath.Hashes = slices.Concat(steps, d.Steps), slices.Clone(d.LeafPath.Hashes)
	return result
}

// Author returns the ledger that sent the message.
func (p *StatementProof) Author() label.LedgerID { return p.Sender() }

func (p *StatementProof) hasSameMessage(other StatementProof) bool {
	return p.Author() == other.Author() && bytes.Equal(p.Message, other.Message)
}

// Network returns the network of the header that certifies the message.
func (p *StatementProof) Network() receipt.NetworkID { return p.Certified.Header.Network }

// parseStatement decodes the message and computes its steps.
func (p *StatementProof) parseStatement() (*transition.Statement, error) {
	return transition.ParseStatement(p.Network(), p.Author(), p.Message)
}

// VerifyInclusion checks everything except the certificate.
func (p *StatementProof) VerifyInclusion() error {
	root, ok := p.MessagePath.computeRoot(merkle.HashLeaf(p.Message))
	if !ok {
		return fmt.Errorf("%w: %d hashes are not a path to message %d of %d",
			ErrInvalidProof, len(p.MessagePath.Hashes), p.MessagePath.Index, p.MessagePath.LeafCount)
	}
	return p.verifyPath(batchhash.ComputeDigest(p.Sequence, p.Time, root))
}

// Verify checks the message's inclusion and the certificate.
func (p *StatementProof) Verify(keyring *Keyring) error {
	if err := p.VerifyInclusion(); err != nil {
		return err
	}
	return keyring.VerifyCertificate(&p.Certified)
}

// AppendTo appends the canonical encoding of p.
func (p *StatementProof) AppendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.AppendUvarint(p.appendTo(buffer), p.Sequence), uint64(p.Time))
	return p.MessagePath.appendTo(codec.AppendBytes(buffer, p.Message))
}

// DecodeAt reads the output of AppendTo from encoded[offset:] into p, reusing its
// memory, and returns the offset at which it ends. It checks only the encoding.
func (p *StatementProof) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	p.decode(&reader)
	return reader.Offset(), reader.Err()
}

func (p *StatementProof) decode(reader *codec.Reader) {
	p.ChannelProof.decode(reader)
	p.Sequence = reader.ReadUvarint()
	p.Time = receipt.Timestamp(reader.ReadUint64())
	p.Message = reader.ReadBytes()
	p.MessagePath.decode(reader)
}

// ParseStatementProof decodes exactly one StatementProof.
func ParseStatementProof(encoded []byte) (StatementProof, error) {
	return codec.ParseWith(encoded, (*StatementProof).decode)
}

// Relay gives an issuer statements that their authors sent to other ledgers.
type Relay struct {
	// Statements are in causal order.
	Statements []StatementProof
}

// Verify checks every statement's proof, and that no statement is repeated.
func (r *Relay) Verify(keyring *Keyring) error {
	var items []signing.Item
	for index := range r.Statements {
		if earlier := slices.IndexFunc(r.Statements[:index], r.Statements[index].hasSameMessage); earlier >= 0 {
			return fmt.Errorf("%w: relayed statement %d repeats statement %d", ErrInvalidProof, index, earlier)
		}
		err := r.Statements[index].VerifyInclusion()
		if err == nil {
			items, err = keyring.AppendCertificateItems(items, &r.Statements[index].Certified)
		}
		if err != nil {
			return fmt.Errorf("relayed statement %d: %w", index, err)
		}
	}
	if !signature.VerifyAll(keyring.verifier, items) {
		return fmt.Errorf("%w: a vote signature of a relayed statement does not verify", ErrInvalidCertificate)
	}
	return nil
}

// AppendTo appends the canonical encoding of r.
func (r *Relay) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(r.Statements))
	for index := range r.Statements {
		buffer = r.Statements[index].AppendTo(buffer)
	}
	return buffer
}

// DecodeAt reads the output of AppendTo from encoded[offset:] into r, reusing its
// memory, and returns the offset at which it ends. It checks only the encoding.
func (r *Relay) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	r.decode(&reader)
	return reader.Offset(), reader.Err()
}

func (r *Relay) decode(reader *codec.Reader) {
	r.Statements = make([]StatementProof, reader.ReadCount("relayed statement", MaxRelayStatements))
	for index := range r.Statements {
		r.Statements[index].decode(reader)
	}
}

// ParseRelay decodes exactly one Relay.
func ParseRelay(encoded []byte) (Relay, error) { return codec.ParseWith(encoded, (*Relay).decode) }
