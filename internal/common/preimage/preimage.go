// Package preimage lays out the inputs of the hashes that identify states, orders
// and receipts. Package receipt hashes them one at a time and package transition
// in batches; both use this package, so that their digests are equal.
package preimage

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
)

// Each input starts with a domain tag. Tags are short so that most inputs fit one or two SHA-256 blocks.
const (
	StateTag    = "Tsta"
	TransitTag  = "Ttra"
	ReturnedTag = "Tret"
	ItemTag     = "Titm"
	OrderTag    = "Tor4"
	// EarlierOrderTag is for the headers of rules versions 0 to 3, which name no issuers.
	EarlierOrderTag = "Tord"
	InputTag        = "Tinp"
	OutputsTag      = "Tout"
	NewIDTag        = "Tnid"
)

// BufferSize is the size of a stack buffer that holds a typical input.
const BufferSize = 192

// HashEncodedState returns the digest of the state whose canonical encoding is encoded.
func HashEncodedState(encoded []byte) [32]byte {
	return hashing.Sum256(append(append(make([]byte, 0, BufferSize), StateTag...), encoded...))
}

// HashEncodedOutputs returns the hash that an issuer certifies for the concatenated encodings of the states that it registers.
func HashEncodedOutputs(encoded []byte) [32]byte {
	return hashing.Sum256(append(append(make([]byte, 0, BufferSize), OutputsTag...), encoded...))
}

// AppendOrderPrefix appends what precedes the header in the input of an order ID.
func AppendOrderPrefix(buffer, networkID []byte, namesIssuers bool) []byte {
	tag := EarlierOrderTag
	if namesIssuers {
		tag = OrderTag
	}
	return append(append(buffer, tag...), networkID...)
}

// AppendOrderSuffix appends what follows the header in the input of an order ID.
func AppendOrderSuffix(buffer []byte, itemCount int, itemsRoot *[32]byte) []byte {
	return append(codec.AppendCount(buffer, itemCount), itemsRoot[:]...)
}

// AppendTransitPrefix appends what precedes the position in the input of a transit digest.
func AppendTransitPrefix(buffer, stateDigest, orderID []byte) []byte {
	return append(append(append(buffer, TransitTag...), stateDigest...), orderID...)
}

// AppendPosition appends the position of an input or output in its order.
func AppendPosition(buffer []byte, itemIndex, index int) []byte {
	return codec.AppendCount(codec.AppendCount(buffer, itemIndex), index)
}
