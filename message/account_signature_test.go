package message

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/receipt"
)

// makeAccountSignature has the signatures of all members. Decoding verifies none.
func makeAccountSignature(number, threshold, memberCount int) OwnerSignature {
	signed := &AccountSignature{Account: receipt.Account{Threshold: threshold}}
	for index := range memberCount {
		member := receipt.PublicKey{byte(index), byte(number), byte(number >> 8), 1}
		signed.Members, signed.Signatures = append(signed.Members, member), append(signed.Signatures, MemberSignature{member, receipt.Signature{byte(index + 1)}})
	}
	return OwnerSignature{Owner: signed.ComputeKey(), Account: signed}
}

func makeAccountOrder(signatures ...OwnerSignature) *Request {
	request := &Request{Kind: RequestOrder, Signatures: signatures}
	var states []receipt.State
	for index, signed := range signatures {
		states = append(states, receipt.State{ID: receipt.ID{byte(index), byte(index >> 8)}, Kind: "tin/A", Backing: receipt.Backing{{Quantity: 1}}, Owner: signed.Owner})
		request.Order.Items = append(request.Order.Items, receipt.NewTransfer(&states[index], signed.Owner))
	}
	request.Order.SetIssuers(states)
	return request
}

func TestAccountSignatureHasExactlyItsThreshold(t *testing.T) {
	signed, holder := makeAccountSignature(0, 2, 3), makeAccountSignature(1, 2, 2)
	order := makeAccountOrder(signed)
	for _, request := range []*Request{
		order,
		{Kind: RequestCancel, CancelledOrder: order.Order, Signer: signed.Owner, Signatures: order.Signatures},
		{Kind: RequestRedeem, Input: receipt.Input{Owner: signed.Owner}, Signatures: order.Signatures},
		{Kind: RequestRedeem, Input: receipt.Input{Owner: signed.Owner}, Holder: holder.Owner, Signatures: []OwnerSignature{signed, holder}},
	} {
		encoded := request.AppendTo(nil)
		decoded, err := ParseRequest(encoded)
		if err != nil || len(decoded.Signatures) != len(request.Signatures) || !bytes.Equal(decoded.AppendTo(nil), encoded) ||
			!slices.Equal(decoded.Signatures[0].Account.Signatures, signed.Account.Signatures[:2]) {
			t.Fatalf("%v decodes to %+v with error %v, expected the first 2 signatures", request.Kind, decoded.Signatures, err)
		}
		definition := signed.Account.AppendTo(nil)
		start := bytes.Index(encoded, definition)
		bitmapOffset := start + len(definition)
		for name, edit := range map[string]func([]byte) []byte{
			"one signature": func(data []byte) []byte { return slices.Replace(data, bitmapOffset, bitmapOffset+1+64, 0b001) },
			"surplus signature": func(data []byte) []byte {
				return slices.Replace(data, bitmapOffset, bitmapOffset+1, append([]byte{0b111}, make([]byte, 64)...)...)
			},
			"fourth member": func(data []byte) []byte { return slices.Replace(data, bitmapOffset, bitmapOffset+1, 0b1001) },
			"lower threshold": func(data []byte) []byte {
				data[start] = 1
				return slices.Replace(data, bitmapOffset, bitmapOffset+1+64, 0b001)
			},
			"other member": func(data []byte) []byte { return slices.Replace(data, bitmapOffset-1, bitmapOffset, 9) },
			"truncation":   func(data []byte) []byte { return data[:start+40] },
		} {
			if _, err := ParseRequest(edit(slices.Clone(encoded))); err == nil {
				t.Errorf("%v with the defect %q decodes", request.Kind, name)
			}
		}
	}
}

// A dishonest party can give out the address of a malformed definition.
func TestMalformedDefinitionDoesNotDecode(t *testing.T) {
	for expected, edit := range map[string]func(*AccountSignature){
		"threshold is 0": func(signed *AccountSignature) { signed.Threshold = 0 },
		"listed twice":   func(signed *AccountSignature) { signed.Members[2] = signed.Members[1] },
		"ascending":      func(signed *AccountSignature) { slices.Reverse(signed.Members) },
	} {
		signed := makeAccountSignature(0, 2, 3)
		edit(signed.Account)
		signed.Owner = signed.Account.ComputeKey()
		if _, err := ParseRequest(makeAccountOrder(signed).AppendTo(nil)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestMembersOfOneOrderAreLimited(t *testing.T) {
	const maxAccountCount = MaxOrderMembers / receipt.MaxAccountMembers
	var signatures []OwnerSignature
	for number := range maxAccountCount + 1 {
		signatures = append(signatures, makeAccountSignature(number, receipt.MaxAccountMembers, receipt.MaxAccountMembers))
	}
	if _, err := ParseRequest(makeAccountOrder(signatures[:maxAccountCount]...).AppendTo(nil)); err != nil {
		t.Errorf("%d accounts of 16 of 16 members do not fit in a request: %v", maxAccountCount, err)
	}
	if _, err := ParseRequest(makeAccountOrder(signatures...).AppendTo(nil)); err == nil || !strings.Contains(err.Error(), "members in total") {
		t.Errorf("error is %v, expected the limit of %d members", err, MaxOrderMembers)
	}
}
