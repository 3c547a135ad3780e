package challenge

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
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
