package client

import (
	"crypto/ed25519"

	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// Signer signs 32-byte digests with one Ed25519 key. See also NewRemoteSigner and NewAccountSigner.
type Signer = signing.Signer

// NewSigner returns the Signer of key.
func NewSigner(key ed25519.PrivateKey) Signer { return signature.NewSigner(key) }

// Request is an order or another request, with its ID. A ledger acts on an ID at
// most once, so a Request can be submitted any number of times. Only its
// signatures may change after it is created.
type Request struct {
	message.Request
	ID receipt.OrderID
	// InputStates optionally holds the states of an order's inputs, in order.
	// The Client then recomputes the outputs that the destination certifies.
	InputStates []receipt.State
	// AllowUnavailable sends an order even if CheckRoute would fail. Its inputs
	// then stay locked until the destination is back, also past the deadline.
	AllowUnavailable bool
	// Fast is the caller's Options.Fast. It is not signed, sent or written to an order file.
	// Without it, the client waits for the issuers even if the order's mode is fast.
	Fast bool
	// IsSearchUnverified is that of the Options of an order. It is not signed or sent.
	IsSearchUnverified bool

	// Blocks up to these heights, of the deciding ledger and of the only source,
	// were certified before the request existed. Zero means unknown.
	priorDeciderHeight, priorSourceHeight uint64
	// isNew is set by MarkNew. isNewAfterRetirement means that a source or the deciding ledger was retired by then.
	isNew, isNewAfterRetirement bool
	// isHeaderOnly marks a result of findHeaderOfRetiredOrder, which can only be watched.
	isHeaderOnly bool
	// buildError is the error of a Build method that returns none.
	buildError error
	// signingError is the last failure of Sign or SignAsOperator.
	signingError error
	// cancelSignatures are those that SignCancellation has added to an order.
	cancelSignatures []message.OwnerSignature
	// hasUncheckedNumbers makes Submit call CheckWarrantNumbers first.
	hasUncheckedNumbers bool
	// operatorKey is the second signer of a redemption. Nil means unknown.
	operatorKey *receipt.PublicKey
	// reservation is set for an order whose inputs the client has selected.
	reservation *reservation
}

// MarkNew declares that no ledger can have received request yet, and returns it.
// Its expiry can then be established from archives that are pruned to less than
// two hours. The Build methods call it. Calling it for a request that was already
// sent can turn a saved order into a false refusal.
func (c *Client) MarkNew(request *Request) *Request {
	sources, decider := request.getRoute()
	request.priorDeciderHeight, request.isNewAfterRetirement = c.getCertifiedHeight(decider), c.keyring.RetiredLedgers().Intersects(request.listLedgers())
	request.isNew = true
	if sources.Len() == 1 {
		for source := range sources.All() {
			request.priorSourceHeight = c.getCertifiedHeight(source)
		}
	}
	return request
}

// NewRequest returns the unsigned Request of content on network.
func NewRequest(network receipt.NetworkID, content message.Request) *Request {
	request := &Request{Request: content}
	request.ID = request.ComputeID(network)
	return request
}

// NewOrder returns the unsigned Request of order on network. It completes the header from inputStates, which may
// be nil after Order.SetIssuers. An order that does not allow the mode fast becomes confirmed.
func NewOrder(network receipt.NetworkID, order receipt.Order, inputStates []receipt.State) *Request {
	if inputStates != nil {
		order.SetIssuers(inputStates)
		if order.Header.Mode == receipt.ModeFast && !allowsFastMode(&order, inputStates) {
			order.Header.Mode = receipt.ModeConfirmed
		}
	}
	request := NewRequest(network, message.Request{Kind: message.RequestOrder, Order: order})
	request.InputStates = inputStates
	return request
}

// HasFastMode reports whether r is an order whose header lets a caller set Fast. That of an earlier release does not.
func (r *Request) HasFastMode() bool {
	return r.Kind == message.RequestOrder && r.Order.Header.Mode == receipt.ModeFast && r.Order.Header.NamesIssuers()
}

// getRoute returns the ledgers that receive r and the ledger that decides it.
func (r *Request) getRoute() (sources label.Set, decider label.LedgerID) {
	if r.Kind == message.RequestOrder {
		return r.Order.Sources(), r.Order.Header.Destination
	}
	return label.NewSet(r.Ledger), r.Ledger
}

func (r *Request) getDecider() label.LedgerID {
	if r.Kind == message.RequestOrder {
		return r.Order.Header.Destination
	}
	return r.Ledger
}

func (r *Request) listLedgers() label.Set {
	sources, decider := r.getRoute()
	sources.Add(decider)
	return sources
}
