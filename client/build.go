package client

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// DefaultLifetime is the default time from the creation of a request to its deadline.
const DefaultLifetime = 30 * time.Second

// Options are the terms of a request. The zero value is the default. Requests
// other than orders use only Reference and Lifetime, and a redemption also
// FromOwners and ExpectedVersions.
type Options struct {
	// Reference is free text, such as a trade number.
	Reference string
	// Lifetime sets the deadline, at most message.MaxLifetime from now.
	Lifetime time.Duration
	// Fast makes an order Saved on its destination's certificate alone, with Outcome.DependsOn, and lets it
	// settle without its issuer if the destination's policy allows that. It has no effect on an order that
	// fails receipt.Order.AllowsFastMode, such as a merge, or one with several owners, sources or issuers,
	// nor on one with a lock, a freeze or an indivisible lot.
	Fast bool
	// Confirmed, which is the default, overrides Fast. It also makes BuildSplitByIssuer wait for the issuers.
	Confirmed bool
	// Trusted, unless empty, refuses the order if a label or the destination is outside it.
	Trusted label.Set
	// AllowTainted accepts tainted and disputed inputs.
	AllowTainted bool
	// IsSearchUnverified marks the order and its outcome: Receipt.IsControllerUnverified of an input was
	// set, so that input may be a false record.
	IsSearchUnverified bool
	// FromOwners and ExpectedVersions, unless empty, hold one value for all inputs or
	// one for each. An input that differs fails the build with ErrPreconditionFailed.
	FromOwners       []receipt.Address
	ExpectedVersions []uint64
	// LiteralNumbers issues warrants without CheckWarrantNumbers.
	LiteralNumbers bool
	// CanSign, unless nil, reports whether the caller has a key. If it lacks one that a lock or a freeze needs, the request names
	// the owner or the holder instead. Submit then returns a certified refusal that says whose signature is missing.
	CanSign func(receipt.PublicKey) bool
	// IsExcluded, unless nil, reports the receipts that BuildPayments and BuildConsolidation must not select.
	IsExcluded func(receipt.ID) bool
}

func (o *Options) computeDeadline() receipt.Timestamp {
	return reserveBuildTime().Add(cmp.Or(o.Lifetime, DefaultLifetime))
}

// BuildOrder returns the unsigned atomic order of items, whose inputs are states. It names the signers that the
// inputs' locks need, unless an item has an Authorization. It also builds an order that fails Request.CheckTerms.
func (c *Client) BuildOrder(items []receipt.Item, states []receipt.State, destination label.LedgerID, options Options) (*Request, error) {
	return c.buildAuthorizedOrder(options.authorizeItems(items, states), states, destination, options.computeDeadline(), options)
}

func (c *Client) buildAuthorizedOrder(items []receipt.Item, states []receipt.State, destination label.LedgerID, deadline receipt.Timestamp, options Options) (*Request, error) {
	if err := options.CheckInputs(states); err != nil {
		return nil, err
	}
	order := receipt.Order{Items: items, Header: receipt.OrderHeader{
		Reference: options.Reference, Destination: destination, Deadline: deadline,
		Trusted: options.Trusted, AllowTainted: options.AllowTainted,
	}}
	order.SetIssuers(states)
	isFast := options.Fast && !options.Confirmed && allowsFastMode(&order, states)
	if isFast {
		order.Header.Mode = receipt.ModeFast
	}
	if err := order.Validate(c.keyring.LedgerCount()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	request := c.MarkNew(NewOrder(c.Network(), order, states))
	request.Fast, request.IsSearchUnverified = isFast, options.IsSearchUnverified
	outputs, err := receipt.ApplyOrder(request.ID, &order, states)
	if err != nil && !isRefusedByTerms(c.Manifest(), request, err) {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if err := cmp.Or(request.checkRecipients(), checkKinds(c.GetManifestFor(c.ctx, states...), &order, states, outputs)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return request, nil
}

// BuildTransfer returns the unsigned order that gives states to owner at destination.
func (c *Client) BuildTransfer(states []receipt.State, destination label.LedgerID, owner receipt.PublicKey, options Options) (*Request, error) {
	items := make([]receipt.Item, len(states))
	for index := range states {
		items[index] = receipt.NewTransfer(&states[index], owner)
	}
	return c.BuildOrder(items, states, destination, options)
}

// BuildMerge returns the unsigned order that merges states into one receipt of
// owner at destination.
func (c *Client) BuildMerge(states []receipt.State, destination label.LedgerID, owner receipt.PublicKey, options Options) (*Request, error) {
	return c.BuildOrder([]receipt.Item{receipt.NewMerge(states, owner)}, states, destination, options)
}

// BuildSplit returns the unsigned order that divides state into quantities and,
// last, the remainder. The outputs keep the owner and the ledger.
func (c *Client) BuildSplit(state receipt.State, quantities []uint64, options Options) (*Request, error) {
	backings, err := state.Backing.Divide(quantities)
	if err != nil {
		manifest := c.Manifest()
		return nil, fmt.Errorf("%w: %w of %s", ErrInvalidRequest, err, manifest.FormatQuantity(manifest.GetDisplayKind(&state), state.Backing.Total()))
	}
	return c.BuildOrder([]receipt.Item{newSplit(&state, backings)}, []receipt.State{state}, state.Controller, options)
}

// BuildSplitByIssuer returns the unsigned order that divides state into one
// receipt per issuer. It is fast, so it settles while an issuer is down. The outputs keep a lock or a freeze.
// The owner signs or, if Options.CanSign excludes that key, the lock's holder or the authority.
func (c *Client) BuildSplitByIssuer(state receipt.State, options Options) (*Request, error) {
	backings := make([]receipt.Backing, len(state.Backing))
	for index, share := range state.Backing {
		backings[index] = receipt.Backing{share}
	}
	options.Fast = true
	item := newSplit(&state, backings)
	item.Inputs[0].Authorization = options.authorizeSeparation(c.Manifest(), &state)
	return c.BuildOrder([]receipt.Item{item}, []receipt.State{state}, state.Controller, options)
}

func newSplit(state *receipt.State, backings []receipt.Backing) receipt.Item {
	outputs := make([]receipt.Output, len(backings))
	for index, backing := range backings {
		outputs[index] = receipt.Output{Owner: state.Owner, Backing: backing}
	}
	return receipt.NewSplit(state, outputs)
}

// BuildIssue returns the request that issues warrants at ledger, with their kinds
// normalized by the client's current manifest. The operator signs it.
func (c *Client) BuildIssue(ledger label.LedgerID, warrants []message.Warrant, options Options) *Request {
	warrants = slices.Clone(warrants)
	var warrantError error
	manifest := c.Manifest()
	for index := range warrants {
		warrant := &warrants[index]
		warrant.Kind = manifest.NormalizeKind(warrant.Kind)
		if warrantError == nil && !manifest.MayIssue(ledger, warrant.Kind) { // A later manifest may permit it.
			manifest = c.RefreshManifest(c.ctx)
		}
		warrantError = cmp.Or(warrantError, message.CheckNewWarrantNumber(warrant.Number), checkIssuance(manifest, ledger, warrant.Kind))
	}
	request := c.buildRequest(message.Request{Kind: message.RequestIssue, Ledger: ledger, Warrants: warrants}, options)
	request.buildError = cmp.Or(request.buildError, warrantError)
	request.hasUncheckedNumbers = !options.LiteralNumbers && slices.ContainsFunc(warrants, dependsOnEncoding)
	return request
}

// BuildRedeem returns the request that retires state at its issuer. The owner, the
// operator and the holder of an unexpired lock sign it, and can pass it between them with EncodeOrderFile.
func (c *Client) BuildRedeem(state receipt.State, options Options) *Request {
	content := message.Request{Kind: message.RequestRedeem, Ledger: state.Controller, Input: state.AsInput()}
	isLocked := state.Terms.HasLock() && !state.Terms.Lock.IsExpired(receipt.NewTimestamp(time.Now()))
	if isLocked && (options.canSign(state.Terms.Lock.Holder) || !options.canSign(state.Owner)) {
		content.Holder = state.Terms.Lock.Holder
	}
	request := c.buildRequest(content, options)
	request.InputStates = []receipt.State{state}
	request.buildError = options.CheckInputs(request.InputStates)
	if manifest := c.Manifest(); manifest.HasLedger(state.Controller) {
		request.operatorKey = &manifest.Ledgers[state.Controller].OperatorKey
	}
	return request
}

// BuildEndorse returns the request that endorses confirmed receipts at their
// controller, ledger. The operator signs it.
func (c *Client) BuildEndorse(ledger label.LedgerID, ids []receipt.ID, options Options) *Request {
	return c.buildRequest(message.Request{Kind: message.RequestEndorse, Ledger: ledger, ReceiptIDs: ids}, options)
}

// buildRequest leaves an invalid recipient for Request.Validate to report.
func (c *Client) buildRequest(content message.Request, options Options) *Request {
	content.Reference, content.Deadline = options.Reference, options.computeDeadline()
	request := c.MarkNew(NewRequest(c.Network(), content))
	request.buildError = request.checkRecipients()
	return request
}
