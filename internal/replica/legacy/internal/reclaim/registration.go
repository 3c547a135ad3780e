package reclaim

import "github.com/tevora-clearing/tessera/label"

// Registration is what an issuer keeps of a digest that another ledger holds or has produced, from rules version 3 on.
type Registration struct {
	// Preimage is a result of Preimage.AppendTo. Its digest is not yet registered if it is an output of a prepared Settle.
	Preimage []byte `json:"preimage"`
	// Statement is the Export or Return that has produced the digest, if that is its first one at the issuer.
	Statement []byte `json:"statement,omitempty"`
	// HasRestore means that a Restore of the exported state is parked.
	HasRestore bool `json:"has_restore,omitzero"`
}

// RegistrationsQuery selects the digests above After that one of Retired holds or has produced.
type RegistrationsQuery struct {
	Retired label.Set `json:"retired"`
	After   []byte    `json:"after"`
}
