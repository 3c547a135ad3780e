package ledger

// ExhaustBudget simulates the work that the last timers of a committed or reverted block leave counted.
func (l *Ledger) ExhaustBudget() { l.context.ChargeWork(l.context.GetRemainingBudget()) }

// SetMinParallelBytes replaces Config.MinParallelBytes between two blocks.
func (l *Ledger) SetMinParallelBytes(byteCount int) { l.config.MinParallelBytes = byteCount }
