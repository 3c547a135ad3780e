package message

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/codec"
	"github.com/tevora-clearing/tessera/receipt"
)

// Digest covers every field of w.
func (w *Warrant) Digest() receipt.Digest {
	buffer := codec.AppendString(append(make([]byte, 0, 256), "tessera/warrant-contents"...), w.Number)
	buffer = append(binary.AppendUvarint(codec.AppendString(buffer, w.Kind), w.Quantity), w.Owner[:]...)
	for _, attribute := range w.Attributes {
		buffer = codec.AppendString(codec.AppendString(buffer, attribute.Name), attribute.Value)
	}
	return sha256.Sum256(buffer)
}
