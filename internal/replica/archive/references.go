package archive

import (
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// FindReferences returns the references of those of ids whose requests the archive has,
// from a client or in a statement. It reads each block at most once.
func FindReferences(store Store, network receipt.NetworkID, ids []receipt.OrderID) (map[receipt.OrderID]string, error) {
	search := referenceSearch{network: network, hasDeadline: map[receipt.Timestamp]bool{}, references: map[receipt.OrderID]string{}}
	for _, id := range ids {
		search.hasDeadline[id.Deadline()] = true
	}
	isFound := func(id receipt.OrderID) bool {
		_, isFound := search.references[id]
		return isFound
	}
	return search.references, visitOrderBlocks(store, ids, isFound, func(height uint64) error { return search.readBlock(store, height) })
}

type referenceSearch struct {
	network receipt.NetworkID
	// hasDeadline selects the few requests whose IDs are worth computing.
	hasDeadline map[receipt.Timestamp]bool
	references  map[receipt.OrderID]string
	statement   transition.Statement
}

func (s *referenceSearch) readBlock(store Store, height uint64) error {
	payload, err := ReadPayload(store, height)
	if err != nil {
		return err
	}
	var request message.Request
	for _, encoded := range payload.Requests {
		err = request.Parse(encoded)
		if err == nil && (s.hasDeadline[request.Deadline] || s.hasDeadline[request.Order.Header.Deadline]) {
			s.references[request.ComputeID(s.network)] = request.GetReference()
		}
	}
	deliveries, err := payload.ParseDeliveries()
	for _, delivery := range deliveries {
		for _, batch := range delivery.Batches {
			for _, encoded := range batch.Messages {
				s.addStatement(encoded)
			}
		}
	}
	return err
}

// addStatement ignores a message that does not decode, which had no effect.
func (s *referenceSearch) addStatement(encoded []byte) {
	if !wire.PeekKind(encoded).IsStatement() {
		return
	}
	_, err := s.statement.Unmarshal(encoded, true)
	order := &s.statement.Order
	if err != nil || !s.hasDeadline[order.Header.Deadline] {
		return
	}
	id, err := order.ComputeID(s.network)
	if err == nil {
		s.references[id] = order.Header.Reference
	}
}
