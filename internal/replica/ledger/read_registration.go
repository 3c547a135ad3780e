package ledger

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// The rules of this package emit no Registered event yet.

// PrefetchRegistration loads what FindRegistration reads into the CPU's cache.
func (l *Ledger) PrefetchRegistration(*receipt.OrderID) {}

// FindRegistration returns the height of this issuer's Registered event for an order, or 0.
func (l *Ledger) FindRegistration(receipt.OrderID) (height uint64, isOpen bool) { return 0, false }

// IsOrderAbandoned reports whether no honest ledger can cause a Registered event for an order any more.
func (l *Ledger) IsOrderAbandoned(receipt.OrderID, label.LedgerID, label.Set) bool { return false }
