package client

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Status is what a client knows of a request.
type Status uint8

const (
	// Pending means that the result is unknown. Ask again with the order ID.
	Pending Status = iota
	// Saved means that a quorum of the deciding ledger has persisted the request's effect. For an order,
	// so has a quorum of each issuer, unless Outcome.DependsOn is set.
	Saved
	// Refused means that the request is not saved and never will be. Inputs that
	// had left their source return with a higher version and the destination in their label.
	Refused
)

// String returns "PENDING", "SAVED" or "REFUSED".
func (s Status) String() string { return [...]string{"PENDING", "SAVED", "REFUSED"}[s] }

// Outcome is the verified result of a request.
type Outcome struct {
	Status Status
	// IsUnknownID reports that GetOutcome found the ID at no ledger. It may be mistyped,
	// so Status says nothing about the order that the user meant.
	IsUnknownID bool
	// MayBeAtRetiredLedger qualifies IsUnknownID: a retired ledger, which cannot be asked, may have saved the order.
	MayBeAtRetiredLedger bool
	// IsTaintVerified is set by Client.VerifyTaint if all other ledgers have reported their evidence.
	// Without it, Receipts have only the taint that the deciding ledger admits and that the client knows.
	IsTaintVerified bool
	// IsSearchUnverified is that of the request, or the result of Client.VerifyInputs.
	IsSearchUnverified bool
	// IsDestinationRetired means that the issuers have given this outcome. The outputs of a Saved order are stranded
	// until the retirement reclaims them for their owners. Receipts is empty if the request has no InputStates.
	IsDestinationRetired bool
	// DependsOn is empty unless the caller has asked for a fast outcome and got one. If one of these
	// ledgers lies or is retired before the issuer registers the order, the whole order can be undone.
	DependsOn label.Set
	OrderID   receipt.OrderID
	// Reference is that of the request, if the request is known.
	Reference string
	// Reason is set if Status is Refused.
	Reason message.Reason
	// Explanation, if Reason comes from the terms of an input, names that receipt and whose signature it needs.
	Explanation string
	// Cause is the last failure seen, if any, when Status is Pending.
	Cause error
	// Receipts holds the outputs if Status is Saved.
	Receipts []message.ReceiptView

	certifiedEvent
	// registrations has the Registered events of a Saved order.
	registrations []certifiedEvent
}

// certifiedEvent is the compact form of a verified proof.EventProof.
type certifiedEvent struct {
	certified *proof.CertifiedHeader
	event     []byte
	// path holds the concatenated hashes of the event's Merkle path.
	path                   []byte
	eventIndex, eventCount uint32
}

// IsRecorded reports whether a ledger has certified the outcome. A request that
// expired before any ledger received it, or that a retirement has undone, is Refused without a record.
func (o *Outcome) IsRecorded() bool { return o.certified != nil }

// Proof returns the certified event that decided the request. It is the zero
// value unless IsRecorded. With IsDestinationRetired it can be an issuer's Registered event.
func (o *Outcome) Proof() proof.EventProof { return o.buildProof() }

// ListRegistrationProofs returns the issuers' Registered events that made an order Saved.
func (o *Outcome) ListRegistrationProofs() []proof.EventProof {
	proofs := make([]proof.EventProof, len(o.registrations))
	for index := range proofs {
		proofs[index] = o.registrations[index].buildProof()
	}
	return proofs
}

func (o *certifiedEvent) buildProof() proof.EventProof { return o.buildProofIn(nil) }

// buildProofIn appends the path to hashes, which must be empty.
func (o *certifiedEvent) buildProofIn(hashes []proof.Hash) proof.EventProof {
	if o.certified == nil {
		return proof.EventProof{}
	}
	path := proof.MerklePath{Index: int(o.eventIndex), LeafCount: int(o.eventCount)}
	path.Hashes = slices.Grow(hashes, len(o.path)/len(proof.Hash{}))
	for hash := range slices.Chunk(o.path, len(proof.Hash{})) {
		path.Hashes = append(path.Hashes, proof.Hash(hash))
	}
	return proof.EventProof{Certified: *o.certified, Event: o.event, Path: path}
}

// Event returns the decoded event of Proof, or the zero value.
func (o *Outcome) Event() message.Event {
	event, _ := message.ParseEvent(o.event) // It was decoded when it was verified.
	return event
}

// DescribeReason returns Reason.Describe, followed by the name of the issuer that the reason refers to, if any.
// An Explanation replaces the general description.
func (o *Outcome) DescribeReason(manifest *proof.Manifest) string {
	if o.Explanation != "" {
		return o.Reason.String() + ": " + o.Explanation
	}
	if o.Reason.NamesIssuer() {
		return o.Reason.Describe() + ": " + manifest.DescribeLedger(o.Event().Ledger)
	}
	return o.Reason.Describe()
}

// checkView checks that ledger has not omitted itself or an issuer from the
// label of a receipt that it holds.
func checkView(ledger label.LedgerID, view *message.ReceiptView) error {
	required := view.State.Backing.Issuers()
	required.Add(ledger)
	if ledgers := view.Label.Ledgers(); view.Status.IsLive() && (view.State.Controller != ledger || !required.IsSubsetOf(ledgers)) {
		return fmt.Errorf("%w: receipt %v has controller %d and label %v, expected %d and a superset of %v",
			ErrDishonestLedger, view.State.ID, view.State.Controller, ledgers, ledger, required)
	}
	return nil
}
