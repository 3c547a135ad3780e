package api

import "github.com/tevora-clearing/tessera/receipt"

// QueryReferences takes a list of OrderLocation, and returns a list
// with the reference of each. A reference is null if the archive lacks the request.
const QueryReferences = "references"

// MaxReferenceOrders bounds the list of a QueryReferences.
const MaxReferenceOrders = 64

// OrderLocation names a request and a block that has one of its events.
type OrderLocation struct {
	ID     receipt.OrderID `json:"id"`
	Height uint64          `json:"height"`
}
