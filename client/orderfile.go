package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/strictjson"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

const (
	orderFileFormat      = "tessera-order/1"
	redemptionFileFormat = "tessera-redemption/1"
)

type orderFile struct {
	Format  string            `json:"format"`
	Network receipt.NetworkID `json:"network"`
	// Order encodes a receipt.Order or, in redemptionFileFormat, an unsigned message.Request.
	Order       []byte                   `json:"order"`
	InputStates []receipt.State          `json:"input_states"`
	Signatures  []message.OwnerSignature `json:"signatures"`
	// CancelSignatures are those of Request.SignCancellation.
	CancelSignatures []message.OwnerSignature `json:"cancel_signatures,omitempty"`
	// IsSearchUnverified is that of the Request. No signature covers it.
	IsSearchUnverified bool `json:"controller_unverified,omitempty"`
}

// EncodeOrderFile returns the JSON file in which the signers of an order or a
// redemption pass it to each other. An order must have its InputStates, and a
// redemption must come from BuildRedeem or ParseOrderFile.
func EncodeOrderFile(network receipt.NetworkID, request *Request) ([]byte, error) {
	if err := request.checkFileContent(network); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if err := request.getSigningError(); err != nil {
		return nil, err
	}
	file := orderFile{
		Network: network, InputStates: request.InputStates, Signatures: request.listSignatures(),
		CancelSignatures: request.cancelSignatures, IsSearchUnverified: request.IsSearchUnverified,
	}
	if request.Kind == message.RequestRedeem {
		unsigned := request.Request
		unsigned.Signatures = nil
		unsigned.OwnerSignature, unsigned.HolderSignature, unsigned.OperatorSignature = receipt.Signature{}, receipt.Signature{}, receipt.Signature{}
		file.Format, file.Order = redemptionFileFormat, unsigned.AppendTo(nil)
	} else {
		file.Format, file.Order = orderFileFormat, request.Order.AppendTo(nil)
	}
	return encodeFile(file)
}

func encodeFile(file any) ([]byte, error) {
	encoded, err := json.MarshalIndent(file, "", "  ")
	return append(encoded, '\n'), err
}

// decodeFile accepts the byte-order mark that some editors add.
func decodeFile(encoded []byte, file any) error {
	return boundedjson.Unmarshal(bytes.TrimPrefix(encoded, []byte("\ufeff")), file)
}

// checkFileKeys rejects unknown, repeated and wrongly cased keys, with which another JSON reader
// would show unverified values. decodeFile, which bounds the memory, must have accepted encoded.
func checkFileKeys[File any](encoded []byte) error {
	return strictjson.Unmarshal(bytes.TrimPrefix(encoded, []byte("\ufeff")), new(File))
}

// ParseOrderFile decodes a file from an untrusted party, offline. It checks that
// the input states are those that the request names and that each signature is
// valid, so the result shows exactly what a further signature agrees to.
func ParseOrderFile(manifest *proof.Manifest, encoded []byte) (*Request, error) {
	request, err := parseOrderFile(manifest, encoded)
	if err == nil && request.Kind == message.RequestOrder && len(manifest.Kinds) > 0 {
		outputs, _ := receipt.ApplyOrder(request.ID, &request.Order, request.InputStates) // parseOrderFile has applied it.
		err = checkKinds(manifest, &request.Order, request.InputStates, outputs)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidFile, err)
	}
	return request, nil
}

func parseOrderFile(manifest *proof.Manifest, encoded []byte) (*Request, error) {
	var file orderFile
	if err := decodeFile(encoded, &file); err != nil {
		return nil, err
	}
	content, err := file.decodeContent()
	if err != nil {
		return nil, err
	}
	if file.Network != manifest.Network {
		return nil, fmt.Errorf("network is %v, expected %v", file.Network, manifest.Network)
	}
	if err := content.Validate(len(manifest.Ledgers)); err != nil {
		return nil, err
	}
	request := NewRequest(manifest.Network, content)
	request.InputStates, request.IsSearchUnverified = file.InputStates, file.IsSearchUnverified
	if request.Kind == message.RequestRedeem {
		request.operatorKey = &manifest.Ledgers[request.Ledger].OperatorKey
	}
	for index := range file.InputStates {
		if err := file.InputStates[index].Validate(len(manifest.Ledgers)); err != nil {
			return nil, err
		}
	}
	if err := request.checkFileContent(manifest.Network); err != nil {
		return nil, err
	}
	if err := checkFileKeys[orderFile](encoded); err != nil {
		return nil, err
	}
	return request, cmp.Or(request.addVerifiedSignatures(file.Signatures), request.addVerifiedCancelSignatures(manifest.Network, file.CancelSignatures))
}

func (f *orderFile) decodeContent() (message.Request, error) {
	switch f.Format {
	case orderFileFormat:
		order, err := receipt.ParseOrder(f.Order)
		return message.Request{Kind: message.RequestOrder, Order: order}, err
	case redemptionFileFormat:
		content, err := message.ParseRequest(f.Order)
		isSigned := cmp.Or(content.OwnerSignature, content.HolderSignature, content.OperatorSignature) != receipt.Signature{} || len(content.Signatures) > 0
		if err == nil && (content.Kind != message.RequestRedeem || isSigned) {
			err = fmt.Errorf("order is a request of kind %v, expected an unsigned redemption", content.Kind)
		}
		return content, err
	}
	return message.Request{}, fmt.Errorf("format is %.64q, expected %q or %q", f.Format, orderFileFormat, redemptionFileFormat)
}

// checkFileContent returns an error unless r and its InputStates show a signer all that r does.
func (r *Request) checkFileContent(network receipt.NetworkID) error {
	switch {
	case r.buildError != nil:
		return r.buildError
	case r.ID != r.ComputeID(network):
		return fmt.Errorf("request %v was changed, or is not of network %v", r.ID, network)
	case r.Kind == message.RequestOrder:
		if _, err := receipt.ApplyOrder(r.ID, &r.Order, r.InputStates); err != nil {
			return err
		}
		return cmp.Or(checkHeaderIssuers(&r.Order.Header, r.InputStates), r.checkRecipients())
	case r.Kind != message.RequestRedeem:
		return fmt.Errorf("request kind is %v, expected Order or Redeem", r.Kind)
	case r.operatorKey == nil:
		return errors.New("the redemption is not from BuildRedeem or ParseOrderFile")
	case len(r.InputStates) != 1 || r.InputStates[0].AsInput() != r.Input:
		return fmt.Errorf("input_states is not the one state of receipt %v that the redemption names", r.Input.ID)
	case r.HasHolder() && !r.InputStates[0].Terms.IsLockedTo(r.Holder):
		return fmt.Errorf("the redemption names the holder %v, but receipt %v is not locked to that key", r.Holder.Address(), r.Input.ID)
	}
	return nil
}

// addVerifiedSignatures adds all of signatures, which come from an untrusted party, or none.
func (r *Request) addVerifiedSignatures(signatures []message.OwnerSignature) error {
	isMissing := map[receipt.PublicKey]bool{}
	for _, signer := range r.ListMissingSigners() {
		isMissing[signer] = true
	}
	newError := func(signer receipt.PublicKey) error {
		return fmt.Errorf("signature of %v is repeated or is not a required signature on order %v", signer.Address(), r.ID)
	}
	var items []signing.Item
	for _, signed := range signatures {
		if !isMissing[signed.Owner] {
			return newError(signed.Owner)
		}
		if err := checkAccountSignature(&signed); err != nil {
			return fmt.Errorf("signature of %v: %w", signed.Owner.Address(), err)
		}
		isMissing[signed.Owner], items = false, signed.AppendBoundItems(items, &r.ID)
	}
	valid := make([]bool, len(items))
	getSharedVerifier().VerifyBatch(items, valid)
	if index := slices.Index(valid, false); index >= 0 {
		return newError(items[index].PublicKey)
	}
	for _, signed := range signatures {
		r.addSignature(signed)
	}
	return nil
}

// checkAccountSignature checks what the decoding of a request does, but allows any number of members' signatures.
func checkAccountSignature(signed *message.OwnerSignature) error {
	account := signed.Account
	if account == nil {
		return nil
	}
	if err := account.CheckStructure(); err != nil {
		return err
	}
	switch key := account.ComputeKey(); {
	case key != signed.Owner || signed.Signature != receipt.Signature{}:
		return fmt.Errorf("it has the definition of account %v, expected that of its owner, and no signature of its own", key.Address())
	case !slices.Equal(account.Merge().Signatures, account.Signatures):
		return errors.New("its signatures are not those of distinct members, in the order of the members")
	}
	return nil
}
