package legacy

// UsesFormatVersion1 reports whether a ledger with these rules has the write digests and snapshots of storage format version 1.
func UsesFormatVersion1(rulesVersion uint8) bool { return rulesVersion < rulesVersion2 }

// ListVersion1Tables returns the ledger's tables in that format. The certified write digests of
// its blocks, and its snapshots, identify a table by its position here, so the list is final.
func ListVersion1Tables() []string {
	return []string{
		"settings", "channel_clocks", "receipts", "receipt_tails", "tombstones", "request_decisions", "open_exports",
		"order_decisions", "waiting_orders", "held_exports", "early_confirms", "blocked_orders",
		"registry", "warrants", "totals", "parked_steps", "step_waiters", "relayed_steps",
		"faults", "forwarded_faults", "invalid_statements", "archive_pins",
		"deadlines", "deadlines_heap", "retention", "retention_heap",
	}
}
