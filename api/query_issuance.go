package api

// QueryIssuance takes a warrant number as plain bytes. It returns the concatenated
// message.Warrant digests of the whole block that issued it, or nothing if the
// archive lacks that block. Only the ledger's operator and auditors may ask.
const QueryIssuance = "issuance"

// QueryNonASCIIWarrants takes a JSON list of up to MaxWarrantDigitKeys keys like those of HistoryQuery.WarrantDigitKeys, and returns
// a list of NonASCIIWarrant. It needs no archive, and omits the warrants of earlier releases. Only the ledger's operator and auditors may ask.
const QueryNonASCIIWarrants = "non_ascii_warrants"

// MaxWarrantDigitKeys bounds one QueryNonASCIIWarrants.
const MaxWarrantDigitKeys = 256

// NonASCIIWarrant is an issued warrant whose number a wrong encoding can change.
type NonASCIIWarrant struct {
	Number   string `json:"number"`
	Kind     string `json:"kind"`
	Quantity uint64 `json:"quantity,string"`
}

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
