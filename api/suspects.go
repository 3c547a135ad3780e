package api

import "github.com/tevora-clearing/tessera/label"

// QuerySuspects takes no body and returns the ledger's committed Suspects.
const QuerySuspects = "suspects"

// Suspects are the ledgers that taint or dispute every receipt whose label names them.
type Suspects struct {
	Faulty label.Set `json:"faulty,omitzero"`
	// Disputed holds the ledgers with an overdue challenge.
	Disputed label.Set `json:"disputed,omitzero"`
}
