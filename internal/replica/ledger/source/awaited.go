package source

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// ListAwaitedLedgers returns the destination of an encoded, unverified order, and the issuers that
// must confirm it. It changes no state. Any other request awaits none.
func (e *Exports) ListAwaitedLedgers(encoded []byte) label.Set {
	request, err := message.ParseRequest(encoded)
	if err != nil || request.Kind != message.RequestOrder || request.Order.InputCount() == 0 {
		return label.Set{}
	}
	e.shared.RefreshCache()
	return e.shared.SelectAwaitedIssuers(&request.Order).Union(label.NewSet(request.Order.Header.Destination))
}
