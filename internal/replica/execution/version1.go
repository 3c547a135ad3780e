package execution

import "github.com/tevora-clearing/tessera/internal/replica/ledger"

// version1TableNames lists the tables of storage format version 1. The certified write digests
// of its blocks, and its snapshots, identify a table by its position here, so the list is final.
var version1TableNames = []string{
	"settings", "channel_clocks", "receipts", "receipt_tails", "tombstones", "request_decisions", "open_exports",
	"order_decisions", "waiting_orders", "held_exports", "early_confirms", "blocked_orders",
	"registry", "warrants", "totals", "parked_steps", "step_waiters", "relayed_steps",
	"faults", "forwarded_faults", "invalid_statements", "archive_pins",
	"deadlines", "deadlines_heap", "retention", "retention_heap",
	"channel/peers", "channel/outbox", "channel/links", "replica.log_bytes",
}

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
