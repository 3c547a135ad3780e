package api

import "github.com/tevora-clearing/tessera/label"

// QuerySuspects takes no body and returns the ledger's committed SuspectsResult.
const QuerySuspects = "suspects"

// Suspects are the ledgers that taint or dispute every receipt whose label names them.
type Suspects struct {
	Faulty label.Set `json:"faulty,omitzero"`
	// Disputed holds the ledgers with an overdue challenge.
	Disputed label.Set `json:"disputed,omitzero"`
}

// SuspectsResult answers a QuerySuspects.
type SuspectsResult struct {
	Suspects
	// OpenedHeights has, by exporter, the height that opened its oldest overdue challenge. It tells
	// a later dispute from one that continues.
	OpenedHeights map[label.LedgerID]uint64 `json:"opened_heights,omitempty"`
	// Answered has, by exporter, its last challenge that was answered while overdue, from rules version 3 on.
	Answered map[label.LedgerID]AnsweredChallenge `json:"answered,omitempty"`
}

// AnsweredChallenge has the heights of a challenge and of its late answer.
type AnsweredChallenge struct {
	OpenedHeight uint64 `json:"opened_height"`
	AnswerHeight uint64 `json:"answer_height"`
}
