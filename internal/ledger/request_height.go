package ledger

import "github.com/tevora-clearing/tessera/receipt"

// FindRequestHeight returns the height of the block that had the request as an
// input, or 0. The destination's decision on an order can be in a later block.
func (l *Ledger) FindRequestHeight(id receipt.OrderID) uint64 {
	return getDecision(l.requestDecisions, &id).height
}
