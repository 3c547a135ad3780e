package proof

import (
	"bytes"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Subject is what an honest ledger decides only once: the order that exports a
// receipt version, or the outcome of an order. Two statements can be Evidence
// only if they have one author and a Subject in common.
type Subject struct {
	// Order is zero if the subject is a receipt version.
	Order   receipt.OrderID `json:"order,omitzero"`
	Receipt receipt.ID      `json:"receipt,omitzero"`
	Version uint64          `json:"version,omitzero"`
}

// IsOrder reports whether s is the outcome of an order.
func (s Subject) IsOrder() bool { return s.Order != receipt.OrderID{} }

// IndexKey returns the archive index key of the statements that decide s.
func (s Subject) IndexKey() uint64 {
	if s.IsOrder() {
		return indexkey.ForOrder(s.Order)
	}
	return indexkey.ForReceipt(s.Receipt)
}

// IsDecidedBy reports whether statement, whose OrderID must be set, decides s.
func (s Subject) IsDecidedBy(statement *message.Message) bool {
	switch statement.Kind {
	case message.KindSettle, message.KindSettleNotice, message.KindReturn:
		return s.IsOrder() && statement.OrderID == s.Order
	case message.KindExport:
		return !s.IsOrder() && slices.ContainsFunc(statement.States, func(state receipt.State) bool {
			return state.ID == s.Receipt && state.Version == s.Version
		})
	default:
		return false
	}
}

// FindConflict returns the evidence that statement forms with one of others, or nil.
// It prefers evidence that passes CheckAccusationLimits.
func FindConflict(keyring *Keyring, statement *StatementProof, others []StatementProof) (oversized *Evidence) {
	for index := range others {
		other := &others[index]
		if other.Author() != statement.Author() || bytes.Equal(other.Message, statement.Message) {
			continue
		}
		if evidence := FindEvidence(keyring, *other, *statement); evidence != nil {
			if CheckAccusationLimits(evidence) == nil {
				return evidence
			}
			oversized = evidence
		}
	}
	return oversized
}
