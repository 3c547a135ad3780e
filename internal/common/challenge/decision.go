package challenge

import (
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// ConflictClass groups the statements that can form evidence with each other.
type ConflictClass struct {
	Author  label.LedgerID
	Subject proof.Subject
	// Variant is 0 if Subject is an order.
	Variant receipt.Variant
}

// Decision is what a statement says about a subject. Two different decisions of one class are evidence.
type Decision struct {
	Class    ConflictClass
	Order    receipt.OrderID
	IsReturn bool
}

// ExtractDecision returns the decision of subject in statement, if it has one.
func ExtractDecision(statement *transition.Statement, subject proof.Subject) (decision Decision, found bool) {
	decision = Decision{ConflictClass{Author: statement.Author, Subject: subject}, statement.OrderID, statement.Kind == message.KindReturn}
	for index := range statement.States {
		if state := &statement.States[index]; !subject.IsOrder() && state.ID == subject.Receipt {
			decision.Class.Variant = state.ComputeVariant(statement.Author)
		}
	}
	return decision, subject.IsDecidedBy(&statement.Message)
}
