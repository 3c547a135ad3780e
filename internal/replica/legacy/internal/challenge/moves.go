package challenge

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// MoveScan selects the received Exports and Returns of a receipt, latest block first.
type MoveScan struct {
	Receipt receipt.ID `json:"receipt"`
	// Height is the first block to read, or 0 for the latest. Cursor counts its candidates that are already read.
	Height uint64 `json:"height"`
	Cursor uint64 `json:"cursor"`
}

// MovePage is a part of the result of a MoveScan.
type MovePage struct {
	proof.Relay
	// Height and Cursor continue the scan. Height is 0 in the last page.
	Height, Cursor uint64
}

// AppendTo appends the encoding of p.
func (p *MovePage) AppendTo(buffer []byte) []byte {
	return p.Relay.AppendTo(binary.AppendUvarint(binary.AppendUvarint(buffer, p.Height), p.Cursor))
}

// Decode reads p from reader. The statements alias the input.
func (p *MovePage) Decode(reader *codec.Reader) {
	p.Height, p.Cursor = reader.ReadUvarint(), reader.ReadUvarint()
	reader.Advance(p.DecodeAt(reader.Position()))
}
