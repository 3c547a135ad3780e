package query

import (
	"encoding/json"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/receipt"
)

// handleReferences needs no role, because an order ID gives access to the whole order.
func (s *Service) handleReferences(q request, orders []api.OrderLocation) (response, error) {
	if len(orders) > api.MaxReferenceOrders {
		return response{}, newError(api.ErrorCode_INVALID, "order count is %d, limit is %d", len(orders), api.MaxReferenceOrders)
	}
	ids := make([]receipt.OrderID, len(orders))
	for index, order := range orders {
		ids[index] = order.ID
		err := s.checkHeight(order.Height)
		if err != nil {
			return response{}, err
		}
	}
	return response{build: func() ([]byte, error) {
		found, err := archive.FindReferences(q.meter, s.config.Keyring.Network(), ids)
		if err != nil {
			return nil, attachCode(api.ErrorCode_UNAVAILABLE, err)
		}
		references := make([]*string, len(ids))
		for index, id := range ids {
			reference, isFound := found[id]
			if isFound {
				references[index] = &reference
			} else if !archive.CoversOrder(q.meter, id) {
				q.meter.needsOlderBlocks = true
			}
		}
		return json.Marshal(references)
	}}, nil
}
