package api

import "github.com/tevora-clearing/tessera/receipt"

// QuerySettlement takes a SettlementQuery and returns a SettlementResult as JSON, to any client. It tells whether an
// issuer has applied an order's Settle, also if the outputs have been spent since. It needs two rounds:
// the first finds the order's transit digests in the archive, and the second looks them up in the registry.
const QuerySettlement = "issuer-settlement"

// SettlementQuery is the body of QuerySettlement.
type SettlementQuery struct {
	OrderID receipt.OrderID `json:"order_id"`
	// Transits is empty, or that of an earlier SettlementResult.
	Transits []byte `json:"transits"`
}

// SettlementResult shows that the issuer has registered OutputIDs if Transits is that of the query and no flag is set.
type SettlementResult struct {
	// Transits has one transit digest for each item with this issuer's backing of which the archive has an Export or Settle.
	Transits []byte `json:"transits"`
	// OutputIDs are the outputs of those items.
	OutputIDs []receipt.ID `json:"output_ids"`
	// IsReturned means that the archive has a Return of the order, or that its destination is retired.
	IsReturned bool `json:"returned"`
	// IsPruned means that the archive may lack statements of the order.
	IsPruned bool `json:"pruned"`
	// IsOpen means that the issuer has no decision on one of the query's Transits.
	IsOpen bool `json:"open"`
	// IsParked means that the Settle of one of the query's Transits waits for an earlier statement.
	IsParked bool `json:"parked"`
}
