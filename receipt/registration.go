package receipt

import (
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/label"
)

// HashRegisteredOutputs returns what issuer certifies when it registers an order with these outputs, given in order.
// It covers only that issuer's share of each, because an issuer has verified no more of a merge.
func HashRegisteredOutputs(outputs []State, issuer label.LedgerID) Digest {
	buffer := append(make([]byte, 0, preimage.BufferSize), preimage.OutputsTag...)
	for index := range outputs {
		if outputs[index].Backing.Contains(issuer) {
			share := outputs[index].SelectShare(issuer)
			buffer = share.AppendTo(buffer)
		}
	}
	return hashing.Sum256(buffer)
}
