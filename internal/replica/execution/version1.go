package execution

import "github.com/tevora-clearing/tessera/internal/replica/ledger"

// version1TableNames lists all tables of storage format version 1, in its order.
var version1TableNames = append(ledger.ListVersion1Tables(), "channel/peers", "channel/outbox", "channel/links", "replica.log_bytes")

// UsesFormatVersion1 reports whether the ledger has yet to execute the block that switches its format.
// Until then a peer may run a release that knows no other.
func (e *Engine) UsesFormatVersion1() bool { return ledger.UsesFormatVersion1(e.ledger.RulesVersion()) }

// beginTransaction gives the switch block itself the new write digest.
func (e *Engine) beginTransaction(inputs *Inputs) {
	if e.UsesFormatVersion1() && ledger.UsesFormatVersion1(inputs.RulesVersion) {
		e.tables.BeginVersion1()
	} else {
		e.tables.Begin()
	}
}
