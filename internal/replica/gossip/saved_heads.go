package gossip

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// EncodeHeads returns the latest certified header of each other ledger, for RestoreHeads.
func (n *Node) EncodeHeads() (encoded []byte) {
	for index := range n.chains {
		if chain := &n.chains[index]; chain.getHeight() > 0 {
			encoded = chain.head.AppendTo(encoded)
		}
	}
	return encoded
}

// RestoreHeads starts each chain that is still empty from the result of an earlier EncodeHeads.
func (n *Node) RestoreHeads(encoded []byte) {
	for reader := codec.NewReader(encoded); reader.Len() > 0; {
		var segment Segment
		reader.Advance(segment.Certified.DecodeAt(reader.Position()))
		if reader.Err() != nil {
			return
		}
		if ledger := int(segment.Certified.Header.Ledger); ledger < len(n.chains) && n.chains[ledger].getHeight() == 0 {
			n.chains[ledger].extendTo(&segment)
			n.version++
			n.chains[ledger].version = n.version
		}
	}
}
