package message_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/messagetest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func newRequest(kind message.RequestKind) *message.Request {
	export := messagetest.NewMessage(message.KindExport, messagetest.NewState(1))
	return &message.Request{
		Kind: kind, Order: export.Order.Order, Signatures: export.Signatures, Ledger: messagetest.Destination, Deadline: 1000, Reference: "reference",
		Warrants: []message.Warrant{{Number: "W1", Kind: "copper/A", Quantity: 25, Attributes: []message.Attribute{{Name: "brand", Value: "X"}}}},
		Input:    export.States[0].AsInput(), ReceiptIDs: []receipt.ID{{1}}, Payload: []byte("payload"),
		CancelledOrder: export.Order.Order, Signer: receipt.PublicKey{3},
		Epoch: 1, Keys: message.ReplicaKeys{{1}, {2}, {3}, {4}}, OwnerSignature: receipt.Signature{1}, OperatorSignature: receipt.Signature{2},
	}
}

func FuzzParseRequest(f *testing.F) {
	var samples [][]byte
	for kind := message.RequestOrder; kind <= message.RequestCancel; kind++ {
		samples = append(samples, newRequest(kind).AppendTo(nil))
	}
	messagetest.RunFuzzTest(f, samples, messagetest.MakeReencoder(message.ParseRequest, (*message.Request).AppendTo))
}

type requestChange struct {
	kind   message.RequestKind
	modify func(*message.Request)
}

func TestRequestIDCoversSignedFields(t *testing.T) {
	for name, change := range map[string]requestChange{
		"kind":      {message.RequestRead, func(r *message.Request) { r.Kind = message.RequestEndorse }},
		"ledger":    {message.RequestIssue, func(r *message.Request) { r.Ledger++ }},
		"deadline":  {message.RequestIssue, func(r *message.Request) { r.Deadline++ }},
		"reference": {message.RequestIssue, func(r *message.Request) { r.Reference = "" }},
		"owner":     {message.RequestIssue, func(r *message.Request) { r.Warrants[0].Owner[0]++ }},
		"quantity":  {message.RequestIssue, func(r *message.Request) { r.Warrants[0].Quantity++ }},
		"attribute": {message.RequestIssue, func(r *message.Request) { r.Warrants[0].Attributes[0].Value = "Y" }},
		"input":     {message.RequestRedeem, func(r *message.Request) { r.Input.Digest[0]++ }},
		"receipt":   {message.RequestEndorse, func(r *message.Request) { r.ReceiptIDs[0][0]++ }},
		"payload":   {message.RequestEvidence, func(r *message.Request) { r.Payload[0]++ }},
		"gap count": {message.RequestAcceptWarrantGaps, func(r *message.Request) { r.GapCount++ }},
		"version":   {message.RequestSetPolicy, func(r *message.Request) { r.Policy.Version++ }},
		"policy":    {message.RequestSetPolicy, func(r *message.Request) { r.Policy.RequireConfirmed = true }},
		"sources":   {message.RequestSetPolicy, func(r *message.Request) { r.Policy.AcceptedSources.Add(1) }},
		"epoch":     {message.RequestChangeReplicaKeys, func(r *message.Request) { r.Epoch++ }},
		"order":     {message.RequestCancel, func(r *message.Request) { r.CancelledOrder.Header.Deadline++ }},
		"signer":    {message.RequestCancel, func(r *message.Request) { r.Signer[0]++ }},
		"keys":      {message.RequestChangeReplicaKeys, func(r *message.Request) { r.Keys[3][0]++ }},
	} {
		request := newRequest(change.kind)
		original, foreign := request.ComputeID(messagetest.Network), request.ComputeID(receipt.NetworkID{})
		change.modify(request)
		if request.ComputeID(messagetest.Network) == original || foreign == original {
			t.Errorf("the ID of a %v request does not cover its %s and network", change.kind, name)
		}
	}
}

func TestValidateRequestNamesTheCause(t *testing.T) {
	for expected, change := range map[string]requestChange{
		"destination is 3":          {message.RequestOrder, func(r *message.Request) { r.Order.Header.Destination = 3 }},
		"kind is 0":                 {message.RequestRead, func(r *message.Request) { r.Kind = 0 }},
		"ledger is 3":               {message.RequestRead, func(r *message.Request) { r.Ledger = 3 }},
		"reference has 257 bytes":   {message.RequestRead, func(r *message.Request) { r.Reference = strings.Repeat("x", 257) }},
		"receipt ID count is 0":     {message.RequestRead, func(r *message.Request) { r.ReceiptIDs = nil }},
		"payload byte count is 0":   {message.RequestRelay, func(r *message.Request) { r.Payload = nil }},
		"warrant count is 0":        {message.RequestIssue, func(r *message.Request) { r.Warrants = nil }},
		"warrant number has 0":      {message.RequestIssue, func(r *message.Request) { r.Warrants[0].Number = "" }},
		"warrant 0: quantity is 0":  {message.RequestIssue, func(r *message.Request) { r.Warrants[0].Quantity = 0 }},
		"kind has 0 bytes":          {message.RequestIssue, func(r *message.Request) { r.Warrants[0].Kind = "" }},
		`attribute "brand"`:         {message.RequestIssue, func(r *message.Request) { r.Warrants[0].Attributes[0].Value = "\xff" }},
		"the order's destination 2": {message.RequestCancel, func(r *message.Request) { r.Ledger = 1 }},
		"key of replica 2":          {message.RequestChangeReplicaKeys, func(r *message.Request) { r.Keys[2] = r.Keys[0] }},
	} {
		request := newRequest(change.kind)
		if err := request.Validate(3); err != nil {
			t.Fatal(err)
		}
		change.modify(request)
		if err := request.Validate(3); !errors.Is(err, message.ErrMalformedRequest) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected a malformed request with %q", err, expected)
		}
	}
}

func TestParseRequestRejectsOversizedInput(t *testing.T) {
	request := newRequest(message.RequestRead)
	request.Reference = strings.Repeat("x", message.MaxRequestSize)
	if _, err := message.ParseRequest(request.AppendTo(nil)); !errors.Is(err, message.ErrMalformedRequest) {
		t.Errorf("error is %v, expected %v", err, message.ErrMalformedRequest)
	}
}

func TestIssuedIDsDependOnTheOperatorSignature(t *testing.T) {
	request := newRequest(message.RequestIssue)
	id := request.ComputeID(messagetest.Network)
	first := request.ComputeIssuedStates(id)[0]
	request.OperatorSignature[0]++
	if second := request.ComputeIssuedStates(id)[0]; first.ID == second.ID {
		t.Errorf("receipt ID %v is predictable from the unsigned request", first.ID)
	}
}
