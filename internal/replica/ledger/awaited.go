package ledger

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// maxSampledInputs bounds the lookups of ListAwaitedLedgers.
const maxSampledInputs = 16

// ListAwaitedLedgers returns the destination of an encoded, unverified order, and the issuers that
// must confirm an even sample of its inputs. It changes no state. Any other request awaits none.
func (l *Ledger) ListAwaitedLedgers(encoded []byte) (awaited label.Set) {
	request, err := message.ParseRequest(encoded)
	if err != nil || request.Kind != message.RequestOrder {
		return awaited
	}
	l.refreshCache()
	order := &request.Order
	var sample [1]record
	index, stride := 0, 1+order.InputCount()/(maxSampledInputs+1)
	for _, input := range order.Inputs {
		isLoaded := index%stride == 0 && input.Source == l.id && l.loadActiveInput(input, &sample[0]) == message.ReasonNone
		if isLoaded {
			awaited = awaited.Union(l.collectAwaitedIssuers(&order.Header, sample[:]))
		}
		index++
	}
	awaited.Add(order.Header.Destination)
	return awaited
}
