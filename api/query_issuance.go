package api

// QueryIssuance takes a warrant number as plain bytes. It returns the concatenated
// message.Warrant digests of the whole block that issued it, or nothing if the
// archive lacks that block. Only the ledger's operator and auditors may ask.
const QueryIssuance = "issuance"

// QueryWarrantMigration has no parameters and returns a WarrantMigration. Only the
// ledger's operator and auditors may ask.
const QueryWarrantMigration = "warrant_migration"

// WarrantMigration is the progress of normalizing the warrant numbers that a ledger
// issued before rules version 2.
type WarrantMigration struct {
	// HasStarted is always set.
	HasStarted bool `json:"started"`
	// IsRunning is set while the replica expects progress without the operator.
	IsRunning bool `json:"running"`
	// UnmigratedCount is how many numbers the ledger knows only by the hash of one spelling.
	UnmigratedCount int `json:"unmigrated_count"`
	// AreGapsAccepted is set if the operator has allowed issuance despite those numbers.
	AreGapsAccepted bool `json:"gaps_accepted"`
}
