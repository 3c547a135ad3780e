package source

import (
	"sync"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// requestPool spares a leader the allocations of decoding each large order that it admits.
var requestPool = sync.Pool{New: func() any { return new(message.Request) }}

// ListAwaitedLedgers returns the destination of an encoded, unverified order, and the issuers that
// must confirm it. It changes no state. Any other request awaits none.
func (e *Exports) ListAwaitedLedgers(encoded []byte) label.Set {
	request := requestPool.Get().(*message.Request)
	defer requestPool.Put(request)
	if request.Parse(encoded) != nil || request.Kind != message.RequestOrder || request.Order.InputCount() == 0 {
		return label.Set{}
	}
	e.shared.RefreshCache()
	return e.shared.SelectAwaitedIssuers(&request.Order).Union(label.NewSet(request.Order.Header.Destination))
}

// HasUnconfirmedInput reports whether an encoded order has an ACTIVE input at this ledger that an issuer has yet to confirm.
func (e *Exports) HasUnconfirmedInput(encoded []byte) bool {
	request, err := message.ParseRequest(encoded)
	if err != nil {
		return false
	}
	var record state.Record
	for _, input := range request.Order.Inputs {
		if input.Source == e.shared.ID && e.shared.LoadActiveInput(input, &record) == message.ReasonNone && !record.PendingIssuers.IsEmpty() {
			return true
		}
	}
	return false
}
