package session

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// ClientID identifies one client stream. The host never reuses one.
type ClientID uint64

// Role is what a client's certificate permits.
type Role uint8

// The roles.
const (
	// RoleParticipant reads receipts by ID, and lists only owners whose keys it holds.
	RoleParticipant Role = iota
	// RoleOperator also sees everything on the ledger of Client.Ledger.
	RoleOperator
	// RoleAuditor sees everything.
	RoleAuditor
)

// Client is the authenticated identity of a client stream.
type Client struct {
	ID   ClientID
	Role Role
	// Ledger is the ledger of an operator.
	Ledger label.LedgerID
	// Key is that of the certificate. All its streams count towards the same limits on memory and archive queries.
	Key receipt.PublicKey
}

// CanSeeLedger reports whether c may list all the contents of ledger.
func (c Client) CanSeeLedger(ledger label.LedgerID) bool {
	return c.Role == RoleAuditor || (c.Role == RoleOperator && c.Ledger == ledger)
}
