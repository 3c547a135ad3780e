package api

import "github.com/tevora-clearing/tessera/label"

// QueryRegistryGaps takes a RegistryGapsQuery and returns a RegistryGaps.
const QueryRegistryGaps = "registry_gaps"

// RegistryGapsQuery names the ledgers that the client cannot ask for their records.
type RegistryGapsQuery struct {
	Unavailable label.Set `json:"unavailable"`
}

// RegistryGaps says which IDs of an issuer's live receipts a read of its registry can miss.
type RegistryGaps struct {
	// LacksEarlierIDs holds until the issuer has converted its registry after an upgrade.
	LacksEarlierIDs bool `json:"lacks_earlier_ids"`
	// LacksOutputs means that an unavailable ledger can have saved a fast sale of an output that is not registered.
	LacksOutputs bool `json:"lacks_outputs"`
}
