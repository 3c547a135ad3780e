package client

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const orderFileFormat = "tessera-order/1"

type orderFile struct {
	Format      string                   `json:"format"`
	Network     receipt.NetworkID        `json:"network"`
	Order       []byte                   `json:"order"`
	InputStates []receipt.State          `json:"input_states"`
	Signatures  []message.OwnerSignature `json:"signatures"`
}

// EncodeOrderFile returns the JSON file in which owners pass an order to each
// other for signing. request must have its InputStates.
func EncodeOrderFile(network receipt.NetworkID, request *Request) ([]byte, error) {
	encoded, err := json.MarshalIndent(orderFile{
		Format: orderFileFormat, Network: network, Order: request.Order.AppendTo(nil),
		InputStates: request.InputStates, Signatures: append([]message.OwnerSignature{}, request.Signatures...),
	}, "", "  ")
	return append(encoded, '\n'), err
}

// ParseOrderFile decodes a file from an untrusted party, offline. It checks that
// the input states are those that the order names and that each signature is
// valid, so the result shows exactly what a further signature agrees to.
func ParseOrderFile(manifest *proof.Manifest, encoded []byte) (*Request, error) {
	request, err := parseOrderFile(manifest, encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidFile, err)
	}
	return request, nil
}

func parseOrderFile(manifest *proof.Manifest, encoded []byte) (*Request, error) {
	var file orderFile
	switch err := json.Unmarshal(encoded, &file); {
	case err != nil:
		return nil, err
	case file.Format != orderFileFormat:
		return nil, fmt.Errorf("format is %.64q, expected %q", file.Format, orderFileFormat)
	case file.Network != manifest.Network:
		return nil, fmt.Errorf("network is %v, expected %v", file.Network, manifest.Network)
	}
	order, err := receipt.ParseOrder(file.Order)
	if err != nil {
		return nil, err
	}
	if err := order.Validate(len(manifest.Ledgers)); err != nil {
		return nil, err
	}
	request := NewOrder(manifest.Network, order, file.InputStates)
	if _, err := receipt.ApplyOrder(request.ID, &order, file.InputStates); err != nil {
		return nil, err
	}
	verifier, missing := signature.NewVerifier(), request.ListMissingSigners()
	for _, signed := range file.Signatures {
		index := slices.Index(missing, signed.Owner)
		if index < 0 || !signature.Verify(verifier, signature.Item{PublicKey: signed.Owner, Digest: request.ID, Signature: signed.Signature}) {
			return nil, fmt.Errorf("signature of %v is repeated or is not an owner's signature on order %v", signed.Owner, request.ID)
		}
		missing = slices.Delete(missing, index, index+1)
	}
	request.Signatures = file.Signatures
	return request, nil
}

// ListMissingSigners returns the owners of an order's inputs who have not signed it.
func (r *Request) ListMissingSigners() []receipt.PublicKey {
	return slices.DeleteFunc(r.Order.AppendOwners([]receipt.PublicKey{}), func(owner receipt.PublicKey) bool {
		return message.FindSignature(r.Signatures, &owner) >= 0
	})
}
