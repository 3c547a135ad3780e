package api

// Query kinds that package client uses. Bodies are JSON unless noted.
const (
	// QueryKeys takes a KeysQuery and returns a KeysResult.
	QueryKeys = "keys"
	// QueryRequest takes a 32-byte order ID and returns the encoded
	// message.Request with that ID, if the ledger's archive has it.
	QueryRequest = "request"
)

// KeysQuery says which keys the client knows.
type KeysQuery struct {
	ManifestVersion uint64 `json:"manifest_version"`
	Epoch           uint32 `json:"epoch"`
}

// KeysResult has the replica's manifest and its ledger's epoch chain, each only
// if it is newer than the client's.
type KeysResult struct {
	Manifest   []byte `json:"manifest,omitempty"`
	EpochChain []byte `json:"epoch_chain,omitempty"`
}
