package execution

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func acceptDeliveries([]*proof.Delivery) error { return nil }

// listFailingParts checks each part of payload separately.
func listFailingParts(engine *Engine, payload blockdata.Payload, verifyDeliveries DeliveryVerifier) (partIndexes []int) {
	for index := range consensus.PartCount {
		isValid := engine.CheckParts(&consensus.Block{Height: 1, Payload: payload.Encode()}, 1<<index, verifyDeliveries)
		if !isValid {
			partIndexes = append(partIndexes, index)
		}
	}
	return partIndexes
}

func TestOneFollowerFindsEachForgedOrder(t *testing.T) {
	engine := newTestEngine(t)
	var requests [][]byte
	for index := range 4 * signatureChunkSize {
		owner, state := symbolic.NewSigner(fmt.Sprint(index)), prooftest.NewState(0, byte(index))
		state.Owner = owner.PublicKey()
		request := message.Request{Kind: message.RequestOrder, Order: receipt.Order{Items: []receipt.Item{receipt.NewTransfer(&state, state.Owner)}}}
		request.Signatures = []message.OwnerSignature{{Owner: state.Owner, Signature: owner.Sign(request.Order.ComputeID(prooftest.Network))}}
		requests = append(requests, request.AppendTo(nil))
	}
	failing := listFailingParts(engine, blockdata.Payload{Requests: requests}, acceptDeliveries)
	if len(failing) > 0 {
		t.Fatalf("parts %v of the genuine orders fail, expected none", failing)
	}
	var failureCounts [consensus.FollowerCount]int
	for index := 0; index < len(requests); index += 7 {
		signatureByte := &requests[index][len(requests[index])-len(receipt.Signature{})]
		*signatureByte ^= 1
		failing = listFailingParts(engine, blockdata.Payload{Requests: requests}, acceptDeliveries)
		*signatureByte ^= 1
		if len(failing) != 1 || !consensus.RequestParts.Contains(failing[0]) {
			t.Fatalf("parts %v fail with forged order %d, expected one request part", failing, index)
		}
		failureCounts[failing[0]]++
	}
	if slices.Contains(failureCounts[:], 0) {
		t.Errorf("the parts have %v of the forged orders, expected some in each", failureCounts)
	}
}

func TestOneFollowerFindsEachForgedDelivery(t *testing.T) {
	const senderCount = 2 * consensus.PartCount
	engine := newTestEngine(t)
	var payload blockdata.Payload
	for id := range label.LedgerID(senderCount) {
		sender := prooftest.Chain{Ledger: id + 1}
		payload.Deliveries = append(payload.Deliveries, sender.SendMessages(0, []byte{0}).Encoded)
	}
	for id := range label.LedgerID(senderCount) {
		failing := listFailingParts(engine, payload, func(deliveries []*proof.Delivery) error {
			if slices.ContainsFunc(deliveries, func(delivery *proof.Delivery) bool { return delivery.Sender() == id+1 }) {
				return errors.New("forged delivery")
			}
			return nil
		})
		if len(failing) != 1 || !consensus.RequestParts.Contains(failing[0]) {
			t.Errorf("parts %v fail with a forged delivery of ledger %d, expected one request part", failing, id+1)
		}
	}
}

func TestOneMessagePartHasAForgedExport(t *testing.T) {
	engine, state := newTestEngine(t), prooftest.NewState(0, 1)
	state.Controller = 1
	transfer := prooftest.NewTransfer(state, 0)
	for expectedCount, export := range [][]byte{transfer.Export, transfer.ForgedExport} {
		sender := prooftest.Chain{Ledger: 1}
		payload := blockdata.Payload{Deliveries: [][]byte{sender.SendMessages(0, export).Encoded}}
		failing := listFailingParts(engine, payload, acceptDeliveries)
		own := &consensus.Block{Height: 1, Payload: payload.Encode(), Decoded: engine.DecodePayload(payload.Encode())}
		isValid := engine.CheckParts(own, consensus.MessageParts, acceptDeliveries)
		if len(failing) != expectedCount || isValid != (expectedCount == 0) {
			t.Errorf("with %d forged exports, parts %v fail and the leader's result is %t", expectedCount, failing, isValid)
		}
	}
}
