package transition

import "github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"

// DecisionHorizon is how long before its deadline a ledger can export or settle an order. A destination
// refuses an earlier Export, so a search for the order may skip all older blocks.
const DecisionHorizon = 2 * message.MaxLifetime
