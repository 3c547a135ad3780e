package message

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// Limits of a request.
const (
	// MaxRequestSize limits an encoded request without a Payload, in bytes.
	MaxRequestSize = 1 << 20
	// MaxPayloadSize limits Request.Payload, in bytes.
	MaxPayloadSize = 4 << 20
	// MaxReceiptIDs limits the receipts of one Read or Endorse request.
	MaxReceiptIDs = 1024
	// MaxLifetime limits how far a deadline may be ahead of the ledger's time.
	MaxLifetime = time.Hour
)

// Domain tags of this package's hashes.
const (
	requestTag = "Treq"
	issueTag   = "Tiss"
)

// ErrMalformedRequest matches every error of Request.Validate.
var ErrMalformedRequest = errors.New("malformed request")

// RequestKind selects the fields of a Request. Each constant lists its fields.
// Every kind except RequestOrder also has Ledger, Deadline and Reference.
type RequestKind uint8

// The request kinds. Every signature is on the request's ID.
const (
	// RequestOrder has Order and Signatures. It goes to each source of the order.
	RequestOrder RequestKind = iota + 1
	// RequestIssue has Warrants and OperatorSignature.
	RequestIssue
	// RequestRedeem has Input, OwnerSignature and OperatorSignature. For a locked receipt it also has Holder and HolderSignature.
	RequestRedeem
	// RequestEndorse has ReceiptIDs and OperatorSignature.
	RequestEndorse
	// RequestRead has ReceiptIDs.
	RequestRead
	// RequestEvidence has Payload: an encoded proof.Evidence.
	RequestEvidence
	// RequestRelay has Payload: encoded proofs of statements, in causal order.
	RequestRelay
	// RequestDeclareFaulty has Payload: a declaration signed by the authority.
	RequestDeclareFaulty
	// RequestUpdateManifest has Payload: a manifest signed by the authority.
	RequestUpdateManifest
	// RequestChangeReplicaKeys has Epoch (the current one plus 1), Keys and OperatorSignature.
	RequestChangeReplicaKeys
	// RequestMigrateWarrants has Payload: a result of EncodeWarrantNumbers.
	RequestMigrateWarrants
	// RequestAcceptWarrantGaps has GapCount and OperatorSignature.
	RequestAcceptWarrantGaps
	// RequestSetPolicy has Policy, whose Version is the current one plus 1, and OperatorSignature.
	RequestSetPolicy
	// RequestChallenge has Payload: an auditor's demand that a ledger show how a receipt came back to it.
	RequestChallenge
	// RequestAnswer has Payload: that ledger's answer.
	RequestAnswer
	// RequestRetire has Payload: an encoded proof.Retirement.
	RequestRetire
	// RequestAuthorityRelay occurs only in the archives of rules versions 2 and 3. It has Payload, which
	// lists statements of retired ledgers, and the authority's OperatorSignature.
	RequestAuthorityRelay
	// RequestReclaim has Payload, which lists the IDs of stranded receipts, and the authority's OperatorSignature.
	RequestReclaim
	// RequestContradiction has Payload: an issuer's export of a receipt, and this ledger's event that shows that it had the confirmed copy.
	RequestContradiction
	// RequestCancel goes to the destination of CancelledOrder. It also has Signer, which is a named signer of
	// an input or the authority's key, and that key's OwnerSignature.
	RequestCancel
	// RequestSuspendOwner has Owner and the authority's OperatorSignature. Until its deadline, the
	// ledger rejects the orders and redemptions that Owner signs for its own receipts.
	RequestSuspendOwner
	requestKindCount
)

var requestKindNames = [requestKindCount]string{
	"", "Order", "Issue", "Redeem", "Endorse", "Read", "Evidence", "Relay", "DeclareFaulty", "UpdateManifest", "ChangeReplicaKeys",
	"MigrateWarrants", "AcceptWarrantGaps",
	"SetPolicy", "Challenge", "Answer", "Retire", "AuthorityRelay", "Reclaim", "Contradiction", "Cancel", "SuspendOwner",
}

// String returns the name of k, such as "Issue".
func (k RequestKind) String() string {
	if k != 0 && k < requestKindCount {
		return requestKindNames[k]
	}
	return fmt.Sprintf("RequestKind(%d)", uint8(k))
}

// NeedsOperatorSignature reports whether the ledger's operator signs requests of kind k.
func (k RequestKind) NeedsOperatorSignature() bool {
	return k == RequestIssue || k == RequestRedeem || k == RequestEndorse || k == RequestAcceptWarrantGaps || k == RequestChangeReplicaKeys ||
		k == RequestSetPolicy
}

// NeedsAuthoritySignature reports whether the network authority signs requests of kind k, in place of an operator.
func (k RequestKind) NeedsAuthoritySignature() bool {
	return k == RequestAuthorityRelay || k == RequestReclaim || k == RequestSuspendOwner
}

// HasPayload reports whether requests of kind k have a Payload.
func (k RequestKind) HasPayload() bool {
	return k >= RequestEvidence && k <= RequestUpdateManifest || k == RequestMigrateWarrants || k >= RequestChallenge && k <= RequestContradiction
}

// ReplicaKeys holds the public keys of a ledger's replicas, by replica index.
type ReplicaKeys [4]receipt.PublicKey

func (k *ReplicaKeys) appendTo(buffer []byte) []byte {
	for index := range k {
		buffer = append(buffer, k[index][:]...)
	}
	return buffer
}

func (k *ReplicaKeys) decode(reader *codec.Reader) {
	for index := range k {
		reader.ReadInto(k[index][:])
	}
}

// Request is one client input of a block. A ledger decides each request ID at
// most once, and not after the deadline in that ID.
type Request struct {
	Kind  RequestKind
	Order receipt.Order
	// Signatures has those of an order. A redemption or a cancellation has here those of accounts, in place of OwnerSignature or HolderSignature.
	Signatures []OwnerSignature

	// Ledger is the only ledger that accepts the request.
	Ledger   label.LedgerID
	Deadline receipt.Timestamp
	// Reference is free text that makes otherwise equal requests distinct.
	Reference string

	Warrants       []Warrant
	Input          receipt.Input
	ReceiptIDs     []receipt.ID
	Payload        []byte
	GapCount       uint64
	Epoch          uint32
	Keys           ReplicaKeys
	Policy         Policy
	CancelledOrder receipt.Order
	Signer         receipt.PublicKey
	Owner          receipt.PublicKey
	// Holder is zero unless the holder of a lock signs a redemption.
	Holder            receipt.PublicKey
	HolderSignature   receipt.Signature
	OwnerSignature    receipt.Signature
	OperatorSignature receipt.Signature
}

// ComputeID returns the ID of r, which covers everything except its signatures.
// For RequestOrder it is the order ID.
func (r *Request) ComputeID(network receipt.NetworkID) receipt.OrderID {
	if r.Kind == RequestOrder {
		return r.Order.ComputeID(network)
	}
	buffer := append(append(make([]byte, 0, 256), requestTag...), network[:]...)
	buffer = r.appendUnsigned(buffer)
	if r.HasHolder() {
		buffer = append(buffer, r.Holder[:]...)
	}
	return receipt.NewOrderID(r.Deadline, hashing.Sum256(buffer))
}

// HasHolder reports whether r is a redemption that names the holder of a lock.
func (r *Request) HasHolder() bool { return r.Kind == RequestRedeem && r.Holder != receipt.PublicKey{} }

// Validate checks everything that needs neither state nor signature
// verification, in a network of ledgerCount ledgers.
func (r *Request) Validate(ledgerCount int) error {
	if err := r.validateFields(ledgerCount); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformedRequest, err)
	}
	return nil
}

func (r *Request) validateFields(ledgerCount int) error {
	switch {
	case r.Kind == RequestOrder:
		return r.Order.Validate(ledgerCount)
	case r.Kind == 0 || r.Kind >= requestKindCount:
		return fmt.Errorf("kind is %d, expected 1 to %d", r.Kind, requestKindCount-1)
	case int(r.Ledger) >= ledgerCount:
		return fmt.Errorf("ledger is %d, expected less than %d", r.Ledger, ledgerCount)
	case len(r.Reference) > receipt.MaxReferenceSize:
		return fmt.Errorf("reference has %d bytes, limit is %d", len(r.Reference), receipt.MaxReferenceSize)
	case r.Kind.HasPayload():
		return checkCount("payload byte", len(r.Payload), MaxPayloadSize)
	case r.Kind == RequestEndorse || r.Kind == RequestRead:
		return checkCount("receipt ID", len(r.ReceiptIDs), MaxReceiptIDs)
	case r.Kind == RequestIssue:
		for index := range r.Warrants {
			if err := r.Warrants[index].Validate(); err != nil {
				return fmt.Errorf("warrant %d: %w", index, err)
			}
		}
		return checkCount("warrant", len(r.Warrants), MaxWarrants)
	case r.Kind == RequestCancel:
		if destination := r.CancelledOrder.Header.Destination; destination != r.Ledger {
			return fmt.Errorf("ledger is %d, expected the order's destination %d", r.Ledger, destination)
		}
		return r.CancelledOrder.Validate(ledgerCount)
	case r.Kind == RequestChangeReplicaKeys:
		for index, key := range r.Keys {
			if key == (receipt.PublicKey{}) || slices.Contains(r.Keys[:index], key) {
				return fmt.Errorf("key of replica %d is zero or repeated", index)
			}
		}
	}
	return nil
}

func checkCount(name string, count, limit int) error {
	if count == 0 || count > limit {
		return fmt.Errorf("%s count is %d, expected 1 to %d", name, count, limit)
	}
	return nil
}

// AppendTo appends the canonical encoding of r.
func (r *Request) AppendTo(buffer []byte) []byte {
	if r.Kind == RequestOrder {
		return appendSignatures(r.Order.AppendTo(append(buffer, byte(r.Kind))), &r.Order, r.Signatures)
	}
	buffer = r.appendUnsigned(buffer)
	if r.Kind.NeedsOperatorSignature() || r.Kind.NeedsAuthoritySignature() {
		buffer = append(buffer, r.OperatorSignature[:]...)
	}
	if r.Kind == RequestRedeem || r.Kind == RequestCancel {
		buffer = append(buffer, r.OwnerSignature[:]...)
	}
	// These are last, so that other redemptions and cancellations keep their encoding.
	accountSignatures := r.appendAccountSignatures(nil)
	if r.HasHolder() {
		buffer = append(append(buffer, r.Holder[:]...), r.HolderSignature[:]...)
	} else if r.Kind == RequestRedeem && len(accountSignatures) > 0 {
		buffer = append(buffer, make([]byte, len(r.Holder))...)
	}
	return append(buffer, accountSignatures...)
}

// EncodeAbbreviations returns a shorter encoding of the valid request r for each source of its order that does not need all inputs.
func (r *Request) EncodeAbbreviations() (bySource map[label.LedgerID][]byte) {
	if r.Kind != RequestOrder || len(r.Order.Items[0].Inputs) == 1 {
		return nil
	}
	var buffer []byte
	for source, order := range r.Order.IterateAbbreviations() {
		if bySource == nil {
			bySource = make(map[label.LedgerID][]byte, r.Order.Sources().Len())
		}
		buffer = appendSignatures(order.AppendTo(append(buffer[:0], byte(r.Kind))), order, r.Signatures)
		bySource[source] = slices.Clone(buffer)
	}
	return bySource
}

func (r *Request) appendUnsigned(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(r.Kind), byte(r.Ledger)), uint64(r.Deadline))
	buffer = codec.AppendString(buffer, r.Reference)
	switch r.Kind {
	case RequestIssue:
		buffer = codec.AppendCount(buffer, len(r.Warrants))
		for index := range r.Warrants {
			buffer = r.Warrants[index].appendTo(buffer)
		}
	case RequestRedeem:
		buffer = append(append(append(buffer, r.Input.ID[:]...), r.Input.Digest[:]...), r.Input.Owner[:]...)
	case RequestEndorse, RequestRead:
		buffer = codec.AppendCount(buffer, len(r.ReceiptIDs))
		for index := range r.ReceiptIDs {
			buffer = append(buffer, r.ReceiptIDs[index][:]...)
		}
	case RequestAcceptWarrantGaps:
		buffer = binary.AppendUvarint(buffer, r.GapCount)
	case RequestChangeReplicaKeys:
		buffer = r.Keys.appendTo(binary.BigEndian.AppendUint32(buffer, r.Epoch))
	case RequestSetPolicy:
		buffer = r.Policy.AppendTo(buffer)
	case RequestCancel:
		buffer = append(r.CancelledOrder.AppendTo(buffer), r.Signer[:]...)
	case RequestSuspendOwner:
		buffer = append(buffer, r.Owner[:]...)
	default:
		buffer = codec.AppendBytes(buffer, r.Payload)
	}
	return buffer
}

// decode reads r from reader, reusing r's slices. It does not call Validate.
func (r *Request) decode(reader *codec.Reader) {
	items, signatures, warrants, receiptIDs := r.Order.Items[:0], r.Signatures[:0], r.Warrants[:0], r.ReceiptIDs[:0]
	*r = Request{}
	r.Kind, r.Order.Items, r.Signatures, r.Warrants, r.ReceiptIDs = RequestKind(reader.ReadUint8()), items, signatures, warrants, receiptIDs
	switch {
	case r.Kind == 0 || r.Kind >= requestKindCount:
		reader.Failf("request kind is %d, expected 1 to %d", r.Kind, requestKindCount-1)
	case r.Kind == RequestOrder:
		reader.Advance(r.Order.DecodeAt(reader.Position()))
		r.Signatures = decodeSignatures(reader, &r.Order, r.Signatures)
	default:
		r.decodeUnsigned(reader)
		if r.Kind.NeedsOperatorSignature() || r.Kind.NeedsAuthoritySignature() {
			reader.ReadInto(r.OperatorSignature[:])
		}
		if r.Kind == RequestRedeem || r.Kind == RequestCancel {
			reader.ReadInto(r.OwnerSignature[:])
		}
		if r.Kind == RequestRedeem && reader.Len() > 0 {
			reader.ReadInto(r.Holder[:])
			if r.HasHolder() {
				reader.ReadInto(r.HolderSignature[:])
			} else if reader.Len() == 0 {
				reader.Failf("the holder is present but zero")
			}
		}
		if r.Kind == RequestRedeem || r.Kind == RequestCancel {
			r.decodeAccountSignatures(reader)
		}
	}
}

func (r *Request) decodeUnsigned(reader *codec.Reader) {
	r.Ledger = label.LedgerID(reader.ReadUint8())
	r.Deadline = receipt.Timestamp(reader.ReadUint64())
	r.Reference = string(reader.ReadBytes())
	switch r.Kind {
	case RequestIssue:
		r.Warrants = codec.Resize(r.Warrants, reader.ReadCount("warrant", MaxWarrants))
		for index := range r.Warrants {
			r.Warrants[index].decode(reader)
		}
	case RequestRedeem:
		r.Input.Source = r.Ledger
		reader.ReadInto(r.Input.ID[:])
		reader.ReadInto(r.Input.Digest[:])
		reader.ReadInto(r.Input.Owner[:])
	case RequestEndorse, RequestRead:
		r.ReceiptIDs = codec.Resize(r.ReceiptIDs, reader.ReadCount("receipt ID", MaxReceiptIDs))
		for index := range r.ReceiptIDs {
			reader.ReadInto(r.ReceiptIDs[index][:])
		}
	case RequestAcceptWarrantGaps:
		r.GapCount = reader.ReadUvarint()
	case RequestChangeReplicaKeys:
		r.Epoch = reader.ReadUint32()
		r.Keys.decode(reader)
	case RequestSetPolicy:
		r.Policy.decode(reader)
	case RequestCancel:
		reader.Advance(r.CancelledOrder.DecodeAt(reader.Position()))
		reader.ReadInto(r.Signer[:])
	case RequestSuspendOwner:
		reader.ReadInto(r.Owner[:])
	default:
		r.Payload = reader.ReadBytes()
	}
}

// Parse decodes exactly one request into r, reusing r's slices, and enforces
// MaxRequestSize. It does not call Validate.
func (r *Request) Parse(encoded []byte) error {
	if len(encoded) > MaxRequestSize && !RequestKind(encoded[0]).HasPayload() {
		return fmt.Errorf("%w: size is %d bytes, limit is %d", ErrMalformedRequest, len(encoded), MaxRequestSize)
	}
	reader := codec.NewReader(encoded)
	r.decode(&reader)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformedRequest, err)
	}
	return nil
}

// ParseRequest decodes exactly one Request. It does not call Validate.
func ParseRequest(encoded []byte) (Request, error) {
	var request Request
	err := request.Parse(encoded)
	return request, err
}

// GetReference returns the reference of a request of any kind.
func (r *Request) GetReference() string {
	if r.Kind == RequestOrder {
		return r.Order.Header.Reference
	}
	return r.Reference
}
