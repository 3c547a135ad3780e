package legacy

import (
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
	"github.com/tevora-clearing/tessera/label"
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
	var sample []record
	index, stride := 0, 1+order.InputCount()/(maxSampledInputs+1)
	for position, input := range order.Inputs {
		var loaded record
		isLoaded := index%stride == 0 && input.Source == l.id && l.loadActiveInput(input, &loaded) == message.ReasonNone
		if isLoaded {
			loaded.outgoing.position = position
			sample = append(sample, loaded)
		}
		index++
	}
	awaited = l.collectAwaitedIssuers(order, sample)
	awaited.Add(order.Header.Destination)
	return awaited
}
