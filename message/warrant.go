package message

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/receipt"
)

// Limits of an Issue request.
const (
	MaxWarrants           = 4096
	MaxWarrantNumberBytes = receipt.MaxWarrantNumberSize
	MaxAttributes         = 32
	MaxAttributeBytes     = 1024 // of a name, and of a value
)

// Attribute is free text that describes a warrant, such as its facility or brand.
type Attribute struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// WarrantDetails is the part of a warrant that is archived but is not in the receipt's state.
type WarrantDetails struct {
	Number     string      `json:"number"`
	Attributes []Attribute `json:"attributes,omitempty"`
}

// Warrant is one lot of metal to issue a receipt for.
type Warrant struct {
	Number     string
	Kind       string
	Quantity   uint64
	Owner      receipt.PublicKey
	Attributes []Attribute
	// IsIndivisible puts Number in the receipt's terms, so that it can never be split or merged.
	IsIndivisible bool
}

// indivisiblePrefix precedes the kind of an indivisible warrant. No valid kind has that size.
const indivisiblePrefix = 0x7f

// Details returns the number and attributes of w.
func (w *Warrant) Details() WarrantDetails {
	return WarrantDetails{Number: w.Number, Attributes: w.Attributes}
}

// Digest covers every field of w, with the number and the kind normalized.
func (w *Warrant) Digest() receipt.Digest {
	buffer := codec.AppendString(append(make([]byte, 0, 256), "tessera/warrant-contents"...), NormalizeWarrantNumber(w.Number))
	buffer = append(binary.AppendUvarint(codec.AppendString(buffer, receipt.NormalizeKind(w.Kind)), w.Quantity), w.Owner[:]...)
	for _, attribute := range w.Attributes {
		buffer = codec.AppendString(codec.AppendString(buffer, attribute.Name), attribute.Value)
	}
	if w.IsIndivisible {
		buffer = append(buffer, indivisiblePrefix)
	}
	return sha256.Sum256(buffer)
}

// Validate checks w against the limits of an Issue request.
func (w *Warrant) Validate() error {
	switch {
	case len(w.Number) == 0 || len(w.Number) > MaxWarrantNumberBytes || !utf8.ValidString(w.Number):
		return fmt.Errorf("warrant number has %d bytes, expected 1 to %d bytes of UTF-8", len(w.Number), MaxWarrantNumberBytes)
	case w.Quantity == 0:
		return errors.New("quantity is 0, expected a positive value")
	case len(w.Attributes) > MaxAttributes:
		return fmt.Errorf("attribute count is %d, limit is %d", len(w.Attributes), MaxAttributes)
	}
	for _, attribute := range w.Attributes {
		if max(len(attribute.Name), len(attribute.Value)) > MaxAttributeBytes ||
			!utf8.ValidString(attribute.Name) || !utf8.ValidString(attribute.Value) {
			return fmt.Errorf("attribute %.64q is not UTF-8 of at most %d bytes", attribute.Name, MaxAttributeBytes)
		}
	}
	return receipt.ValidateKind(w.Kind)
}

// ComputeIssuedStates returns the state that the signed Issue request r, whose
// ID is id, creates for each warrant. The receipt IDs depend on the operator's
// signature, so no other ledger can predict them.
func (r *Request) ComputeIssuedStates(id receipt.OrderID) []receipt.State {
	states := r.ComputeEarlierIssuedStates(id)
	for index := range states {
		states[index].ID = states[index].ID.ReplaceHome(r.Ledger)
	}
	return states
}

// ComputeEarlierIssuedStates is ComputeIssuedStates for a request that a ledger executed before rules version 4.
func (r *Request) ComputeEarlierIssuedStates(id receipt.OrderID) []receipt.State {
	seed := receipt.NewOrderID(r.Deadline, hashing.Sum256(append(append([]byte(issueTag), id[:]...), r.OperatorSignature[:]...)))
	states := make([]receipt.State, len(r.Warrants))
	shares := make(receipt.Backing, len(r.Warrants))
	for index := range r.Warrants {
		warrant := &r.Warrants[index]
		shares[index] = receipt.Share{Issuer: r.Ledger, Quantity: warrant.Quantity}
		states[index] = receipt.State{
			ID: receipt.DeriveID(seed, receipt.Position{Item: index}), Kind: warrant.Kind,
			Backing: shares[index : index+1 : index+1], Owner: warrant.Owner, Controller: r.Ledger, Origin: id.Origin(),
		}
		if warrant.IsIndivisible {
			states[index].Terms = &receipt.Terms{Warrant: warrant.Number}
		}
	}
	return states
}

func (d WarrantDetails) appendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(codec.AppendString(buffer, d.Number), len(d.Attributes))
	for _, attribute := range d.Attributes {
		buffer = codec.AppendString(codec.AppendString(buffer, attribute.Name), attribute.Value)
	}
	return buffer
}

func decodeWarrantDetails(reader *codec.Reader) WarrantDetails {
	details := WarrantDetails{Number: string(reader.ReadBytes())}
	for range reader.ReadCount("attribute", MaxAttributes) {
		details.Attributes = append(details.Attributes, Attribute{Name: string(reader.ReadBytes()), Value: string(reader.ReadBytes())})
	}
	return details
}

func (w *Warrant) appendTo(buffer []byte) []byte {
	buffer = w.Details().appendTo(buffer)
	if w.IsIndivisible {
		buffer = append(buffer, indivisiblePrefix)
	}
	buffer = codec.AppendString(buffer, w.Kind)
	return append(binary.AppendUvarint(buffer, w.Quantity), w.Owner[:]...)
}

func (w *Warrant) decode(reader *codec.Reader) {
	details := decodeWarrantDetails(reader)
	*w = Warrant{Number: details.Number, Attributes: details.Attributes}
	if encoded, offset := reader.Position(); offset < len(encoded) && encoded[offset] == indivisiblePrefix {
		w.IsIndivisible = reader.ReadUint8() != 0
	}
	w.Kind, w.Quantity = string(reader.ReadBytes()), reader.ReadUvarint()
	reader.ReadInto(w.Owner[:])
}
