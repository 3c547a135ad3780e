package client

import (
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// saleOrder is the signed order of a sale, which unlike its event does not depend on the destination.
// It stays encoded, because most sales never need it.
type saleOrder struct {
	id             receipt.OrderID
	encodedRequest []byte
}

type saleInput struct {
	receipt.Input
	transit receipt.Digest
}

func newSaleOrder(op *operation) saleOrder {
	if op.watchedOrder == nil {
		return saleOrder{op.ID, op.Encoded}
	}
	request := message.Request{Kind: message.RequestOrder, Order: *op.watchedOrder}
	return saleOrder{op.ID, request.AppendTo(nil)}
}

func (o *saleOrder) listInputs() (inputs []saleInput) {
	request, _ := message.ParseRequest(o.encodedRequest) // This client has validated and encoded it.
	for position, input := range request.Order.Inputs {
		inputs = append(inputs, saleInput{*input, receipt.TransitDigest(input.Digest, o.id, position)})
	}
	return inputs
}
