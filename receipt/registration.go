package receipt

import (
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/label"
)

// HashRegisteredOutputs returns what issuer certifies when it registers an order with these outputs, given in order.
// It covers those that carry the backing of issuer.
func HashRegisteredOutputs(outputs []State, issuer label.LedgerID) Digest {
	buffer := append(make([]byte, 0, preimage.BufferSize), preimage.OutputsTag...)
	for index := range outputs {
		if outputs[index].Backing.Contains(issuer) {
			buffer = outputs[index].AppendTo(buffer)
		}
	}
	return hashing.Sum256(buffer)
}
