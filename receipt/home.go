package receipt

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
)

// From rules version 4 on, the last byte of each new ID is the receipt's home: its first issuer.
// That ledger's registry says where the receipt is, and no other ledger can pass for its issuer.

// homeNetworkSuffix ends the ID of each network that was created with rules version 4 or later.
const homeNetworkSuffix = "\x00home"

// GetHome returns the ledger that id names. It is arbitrary for an ID of earlier rules.
func (id ID) GetHome() label.LedgerID { return label.LedgerID(id[len(id)-1]) }

// ReplaceHome returns id with the home issuer.
func (id ID) ReplaceHome(issuer label.LedgerID) ID {
	id[len(id)-1] = byte(issuer)
	return id
}

// DeriveOutputID returns the ID of an output of the merge or split i, which is at position in
// the order orderID. Its home is the output's first issuer.
func (i *Item) DeriveOutputID(orderID OrderID, header *OrderHeader, position Position) ID {
	id := DeriveID(orderID, position)
	switch {
	case !header.NamesIssuers(): // The order is of an earlier release.
	case i.Type == Split && len(i.Outputs[position.Index].Backing) > 0:
		return id.ReplaceHome(i.Outputs[position.Index].Backing[0].Issuer)
	case i.Type == Merge:
		if reader := codec.NewReader(i.mergedShares); reader.ReadUvarint() > 0 {
			return id.ReplaceHome(label.LedgerID(reader.ReadUint8()))
		}
	}
	return id
}

// NewNetworkID returns the ID of a new network, which starts with the bytes of seed.
func NewNetworkID(seed [16]byte) NetworkID {
	copy(seed[len(seed)-len(homeNetworkSuffix):], homeNetworkSuffix)
	return seed
}

// HasOnlyHomeIDs reports whether id is a result of NewNetworkID, so that the network has no receipt ID of earlier rules.
func (id NetworkID) HasOnlyHomeIDs() bool { return id == NewNetworkID(id) }
