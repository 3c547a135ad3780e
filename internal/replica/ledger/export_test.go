package ledger

// ExhaustBudget simulates the work that the last timers of a committed or reverted block leave counted.
func (l *Ledger) ExhaustBudget() { l.context.ChargeWork(l.context.GetRemainingBudget()) }

// SetMinParallelInputs replaces Config.MinParallelInputs between two blocks.
func (l *Ledger) SetMinParallelInputs(count int) { l.config.MinParallelInputs = count }
