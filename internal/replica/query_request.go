package replica

import (
	"bytes"
	"fmt"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func init() { registerStateQuery(api.QueryRequest, (*Replica).handleRequestQuery) }

func (r *Replica) handleRequestQuery(q query) {
	if expected := len(receipt.OrderID{}); len(q.body) != expected {
		r.respondWithError(q.replyAddress, api.ErrorCode_INVALID, fmt.Errorf("order ID has %d bytes, expected %d", len(q.body), expected))
		return
	}
	id, network := receipt.OrderID(q.body), r.config.Keyring.Network()
	r.answerInBackground(q, func() ([]byte, api.ErrorCode, error) {
		heights, err := r.store.FindHeightsSince(message.IndexKeyOfOrder(id), getEarliestDecisionTime(id))
		if err != nil {
			return nil, api.ErrorCode_UNAVAILABLE, err
		}
		for _, height := range heights {
			if encoded, err := findRequest(r.store, height, network, id); encoded != nil || err != nil {
				return encoded, api.ErrorCode_UNAVAILABLE, err
			}
		}
		return nil, api.ErrorCode_NOT_FOUND, fmt.Errorf("request %v is not in the archive", id)
	})
}

// findRequest returns the encoded request id if the block at height has it, from
// a client or in a source's message, and otherwise nil.
func findRequest(store Store, height uint64, network receipt.NetworkID, id receipt.OrderID) ([]byte, error) {
	payload, err := readPayload(store, height)
	if err != nil {
		return nil, err
	}
	var request message.Request
	for _, encoded := range payload.Requests {
		if request.Parse(encoded) == nil && request.ComputeID(network) == id {
			return bytes.Clone(encoded), nil
		}
	}
	deliveries, err := payload.parseDeliveries()
	for _, delivery := range deliveries {
		for _, batch := range delivery.Batches {
			for _, encoded := range batch.Messages {
				received, err := message.ParseMessage(encoded)
				if order := &received.Order.Order; err == nil && len(order.Items) > 0 && order.ComputeID(network) == id {
					request = message.Request{Kind: message.RequestOrder, Order: *order}
					return request.AppendTo(nil), nil
				}
			}
		}
	}
	return nil, err
}
