// Package reclaim holds the frozen payloads and records of retirements.
package reclaim

import (
	"crypto/sha256"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// MaxPreimages bounds the preimages of one Reclaim request.
const MaxPreimages = 1024

const newIDTag = "Trcl"

// Form is the kind of a digest in an issuer's registry.
type Form uint8

// The forms.
const (
	FormState Form = iota
	FormTransit
	FormReturned
)

// Preimage is what a digest in an issuer's registry stands for.
type Preimage struct {
	Form  Form
	State receipt.State
	// Order exported State as its input at Position. Neither is set for FormState.
	Order    *receipt.OrderSummary
	Position receipt.Position
}

// ComputeDigest returns the digest of p and, unless its form is FormState, the ID of its order.
func (p *Preimage) ComputeDigest(network receipt.NetworkID) (digest receipt.Digest, orderID receipt.OrderID) {
	digest = p.State.Digest()
	if p.Form != FormState {
		orderID = p.Order.ComputeID(network)
		digest = receipt.TransitDigest(digest, orderID, p.Position)
	}
	if p.Form == FormReturned {
		digest = receipt.ReturnedDigest(digest)
	}
	return digest, orderID
}

// GetLedgers returns the author of the statement that produces the digest, and the only ledger that can consume it.
func (p *Preimage) GetLedgers() (producer, holder label.LedgerID) {
	switch p.Form {
	case FormTransit:
		return p.State.Controller, p.Order.Header.Destination
	case FormReturned:
		return p.Order.Header.Destination, p.State.Controller
	default:
		return p.State.Controller, p.State.Controller
	}
}

// Seals maps each ledger that an issuer has sealed to the ledgers whose Sealed message for it the issuer has applied.
type Seals map[label.LedgerID]label.Set

// IsStranded reports whether no statement that consumes the digest of p can still reach an issuer with seals.
func (p *Preimage) IsStranded(seals Seals) bool {
	producer, holder := p.GetLedgers()
	_, isHolderRetired := seals[holder]
	return isHolderRetired || seals[producer].Contains(holder)
}

// DeriveState returns the receipt by which issuer replaces its share of a stranded state. The
// request's signature keeps other ledgers from predicting the ID and occupying it first.
func DeriveState(stranded *receipt.State, digest receipt.Digest, issuer label.LedgerID, signature *receipt.Signature) receipt.State {
	hash := sha256.Sum256(slices.Concat([]byte(newIDTag), digest[:], []byte{byte(issuer)}, signature[:]))
	return receipt.State{
		ID: receipt.ID(hash[:]), Origin: receipt.Origin(digest[:]), Kind: stranded.Kind, Owner: stranded.Owner, Controller: issuer,
		Backing: receipt.Backing{{Issuer: issuer, Quantity: GetShare(stranded, issuer)}},
	}
}

// GetShare returns the quantity of state that issuer backs.
func GetShare(state *receipt.State, issuer label.LedgerID) uint64 {
	for _, share := range state.Backing {
		if share.Issuer == issuer {
			return share.Quantity
		}
	}
	return 0
}

// AppendTo appends the encoding of p.
func (p *Preimage) AppendTo(buffer []byte) []byte {
	buffer = p.State.AppendTo(append(buffer, byte(p.Form)))
	if p.Form != FormState {
		buffer = appendPosition(p.Order.AppendTo(buffer), p.Position)
	}
	return buffer
}

func (p *Preimage) decode(reader *codec.Reader) {
	p.Form = Form(reader.ReadBounded("form", uint64(FormReturned)))
	reader.Advance(p.State.DecodeAt(reader.Position()))
	if p.Form != FormState {
		p.Order = new(receipt.OrderSummary)
		reader.Advance(p.Order.DecodeAt(reader.Position()))
		p.Position = readPosition(reader)
	}
}

func appendPosition(buffer []byte, position receipt.Position) []byte {
	return codec.AppendCount(codec.AppendCount(buffer, position.Item), position.Index)
}

func readPosition(reader *codec.Reader) receipt.Position {
	return receipt.Position{Item: int(reader.ReadBounded("item index", receipt.MaxInputs-1)), Index: int(reader.ReadBounded("input index", receipt.MaxInputs-1))}
}

// ParsePreimages decodes a result of EncodePreimages.
func ParsePreimages(payload []byte) ([]Preimage, error) {
	reader := codec.NewReader(payload)
	preimages := make([]Preimage, reader.ReadCount("preimage", MaxPreimages))
	for index := range preimages {
		preimages[index].decode(&reader)
	}
	return preimages, reader.Finish()
}
