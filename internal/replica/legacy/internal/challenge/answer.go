package challenge

import (
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/transition"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// Answer ends the challenges of a Gap. It is the payload of an Answer request.
type Answer struct {
	Gap Gap
	// Arrival is nil if the exporter's archive lacks blocks that could hold it.
	// The exporter's replica at ReplicaIndex then states so with Signature.
	Arrival      *proof.StatementProof
	ReplicaIndex uint8
	Signature    receipt.Signature
}

// NewPrunedAnswer returns the answer of a replica whose archive does not cover gap.
func NewPrunedAnswer(network receipt.NetworkID, gap Gap, replicaIndex uint8, replica signing.Signer) *Answer {
	return &Answer{Gap: gap, ReplicaIndex: replicaIndex, Signature: replica.Sign(gap.computeDigest(prunedTag, network))}
}

// Verify checks that a answers its Gap.
func (a *Answer) Verify(keyring *proof.Keyring) error {
	if a.Arrival == nil {
		replica := proof.ReplicaID{Ledger: a.Gap.Exporter, Index: a.ReplicaIndex}
		key, found := keyring.CurrentKey(replica)
		item := signing.Item{PublicKey: key, Digest: a.Gap.computeDigest(prunedTag, keyring.Network()), Signature: a.Signature}
		if !found || !signature.Verify(keyring.Verifier(), item) {
			return fmt.Errorf("%w: replica %s did not sign the answer", proof.ErrInvalidProof, replica)
		}
		return keyring.CheckKeyConflict(a.Gap.Exporter)
	}
	if err := a.CheckArrival(); err != nil {
		return err
	}
	return a.Arrival.Verify(keyring)
}

// CheckArrival checks that the message of a.Arrival is an arrival of the Gap. It verifies no proof.
func (a *Answer) CheckArrival() error {
	statement, err := transition.ParseStatement(a.Arrival.Network(), a.Arrival.Author(), a.Arrival.Message)
	if err != nil {
		return err
	}
	if !a.Gap.IsArrival(statement) {
		return fmt.Errorf("%w: the %v did not bring receipt %v to ledger %d between versions %d and %d",
			proof.ErrInvalidProof, statement.Kind, a.Gap.Receipt, a.Gap.Exporter, a.Gap.FirstVersion, a.Gap.SecondVersion)
	}
	return nil
}

// AppendTo appends the canonical encoding of a.
func (a *Answer) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(a.Gap.AppendTo(buffer), a.Arrival != nil)
	if a.Arrival != nil {
		return a.Arrival.AppendTo(buffer)
	}
	return append(codec.AppendCount(buffer, int(a.ReplicaIndex)), a.Signature[:]...)
}

// Decode reads a from reader. Arrival aliases the input.
func (a *Answer) Decode(reader *codec.Reader) {
	*a = Answer{}
	a.Gap.Decode(reader)
	hasArrival := reader.ReadBool()
	if hasArrival {
		a.Arrival = new(proof.StatementProof)
		reader.Advance(a.Arrival.DecodeAt(reader.Position()))
		return
	}
	a.ReplicaIndex = uint8(reader.ReadBounded("replica index", proof.ReplicaCount-1))
	reader.ReadInto(a.Signature[:])
}
