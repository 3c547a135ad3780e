package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// An endorsement right after a fast transfer waits this long for the issuers.
const (
	confirmationTimeout      = 2 * time.Second
	confirmationPollInterval = 25 * time.Millisecond
)

// Operation is something that a user asks a ledger to do.
type Operation interface {
	// BuildRequest reads the inputs and returns the signed request, without submitting it.
	BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error)
}

// Issue creates the receipt of one warrant.
type Issue struct {
	Terms
	Ledger     LedgerName        `json:"ledger"`
	Owner      string            `json:"owner"`
	Kind       string            `json:"kind"`
	Quantity   string            `json:"quantity"`
	Warrant    string            `json:"warrant"`
	Attributes map[string]string `json:"attributes"`
	// Indivisible issues a lot that cannot be split or merged. omitzero keeps the idempotency fingerprints of operations without it.
	Indivisible bool `json:"indivisible,omitzero"`
	// LiteralNumbers omits client.CheckWarrantNumbers, and ListedNumbers is its parameter. Neither is part of a fingerprint.
	LiteralNumbers bool               `json:"-"`
	ListedNumbers  client.WarrantList `json:"-"`
}

// BuildRequest implements Operation.
func (i *Issue) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	options, err := i.parseOptions()
	if err != nil {
		return nil, err
	}
	ledger, err := w.ParseLedger(i.Ledger)
	if err != nil {
		return nil, err
	}
	owner, err := w.ParseOwner(i.Owner)
	if err != nil {
		return nil, err
	}
	warrant, err := i.parseWarrant(w.getManifestForQuantity(ctx, i.Kind, i.Quantity))
	if err != nil {
		return nil, err
	}
	warrant.Owner = owner
	// Submit would check too late: a gateway binds the request to an idempotency key first, and sends it again on a retry.
	options.LiteralNumbers = true
	request, err := w.signAsOperator(ctx, w.Client.BuildIssue(ledger, []message.Warrant{warrant}, options))
	if err == nil && !i.LiteralNumbers {
		err = w.CheckWarrantNumbers(ctx, ledger, request.Warrants, i.ListedNumbers)
	}
	return request, err
}

// parseWarrant returns the warrant without its owner.
func (i *Issue) parseWarrant(manifest *proof.Manifest) (message.Warrant, error) {
	kind := manifest.NormalizeKind(i.Kind)
	quantity, err := parseQuantity(manifest, kind, i.Quantity)
	if err != nil {
		return message.Warrant{}, err
	}
	warrant := message.Warrant{Number: i.Warrant, Kind: kind, Quantity: quantity, IsIndivisible: i.Indivisible}
	for _, name := range slices.Sorted(maps.Keys(i.Attributes)) {
		warrant.Attributes = append(warrant.Attributes, message.Attribute{Name: name, Value: i.Attributes[name]})
	}
	return warrant, nil
}

// Transfer moves receipts atomically. Without ToOwner each keeps its owner.
type Transfer struct {
	OrderTerms
	Receipts []string   `json:"receipts"`
	ToLedger LedgerName `json:"to_ledger"`
	ToOwner  OwnerName  `json:"to_owner"`
	QuantityTerms
}

// resolvedTransfer is a Transfer whose names and inputs are resolved.
type resolvedTransfer struct {
	options     client.Options
	destination label.LedgerID
	states      []receipt.State
	newOwners   []receipt.PublicKey // one per state
	payments    []client.Payment
}

// resolveFields takes the payments of the order. With those, or with a Kind, t may have no Receipts.
func (t *Transfer) resolveFields(ctx context.Context, w *Wallet, payments []Payment) (resolved resolvedTransfer, err error) {
	resolved.options, err = w.parseOrderOptions(&t.OrderTerms)
	if err != nil {
		return resolved, err
	}
	resolved.destination, err = w.ParseLedger(t.ToLedger)
	if err != nil {
		return resolved, err
	}
	var owner receipt.PublicKey
	if t.ToOwner != "" {
		owner, err = w.ParseOwner(string(t.ToOwner))
		if err != nil {
			return resolved, err
		}
	}
	resolved.options.IsExcluded = t.IsExcluded
	resolved.payments, err = w.resolvePayments(ctx, payments)
	if err != nil || len(t.Receipts) == 0 && (len(payments) > 0 || t.Kind != "") {
		return resolved, err
	}
	resolved.states, err = w.findInputs(ctx, t.FromLedger, &resolved.options, t.Receipts...)
	for _, state := range resolved.states {
		if t.ToOwner == "" {
			owner = state.Owner
		}
		resolved.newOwners = append(resolved.newOwners, owner)
	}
	return resolved, err
}

func (r *resolvedTransfer) buildTransfers(ctx context.Context, w *Wallet) (*client.Request, error) {
	items := make([]receipt.Item, len(r.states))
	for index := range r.states {
		items[index] = receipt.NewTransfer(&r.states[index], r.newOwners[index])
	}
	if len(r.payments) > 0 {
		return w.Client.BuildPayments(ctx, items, r.states, r.payments, r.destination, r.options)
	}
	return w.Client.BuildOrder(items, r.states, r.destination, r.options)
}

// BuildRequest implements Operation.
func (t *Transfer) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	if err := t.checkQuantityTerms(false); err != nil {
		return nil, err
	}
	resolved, err := t.resolveFields(ctx, w, t.ListPayments())
	if err != nil {
		return nil, err
	}
	resolved.options.CanSign = w.newSignerCheck()
	request, err := resolved.buildTransfers(ctx, w)
	if err != nil {
		return nil, err
	}
	return t.signAsSellers(ctx, w, request)
}

func (t *Transfer) signAsSellers(ctx context.Context, w *Wallet, request *client.Request) (*client.Request, error) {
	if len(t.FromOwner) == 0 {
		if err := w.checkSellerIsImplied(&request.Order, "from_owner", "--from-owner"); err != nil {
			return nil, err
		}
	}
	return w.signOrder(ctx, request)
}

// Merge sums receipts of one kind into a new one. With a Kind, it selects the smallest of FromOwner.
type Merge Transfer

// BuildRequest implements Operation.
func (m *Merge) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	if err := (*Transfer)(m).checkQuantityTerms(true); err != nil {
		return nil, err
	}
	resolved, err := (*Transfer)(m).resolveFields(ctx, w, nil)
	if err != nil {
		return nil, err
	}
	if m.Kind != "" {
		return m.buildConsolidation(ctx, w, &resolved)
	}
	owners := slices.Compact(resolved.newOwners)
	if len(owners) > 1 {
		return nil, NewInputError("the inputs have different owners: name the owner of the merged receipt")
	}
	resolved.options.CanSign = w.newSignerCheck()
	request, err := w.Client.BuildMerge(resolved.states, resolved.destination, owners[0], resolved.options)
	if err != nil {
		return nil, err
	}
	return (*Transfer)(m).signAsSellers(ctx, w, request)
}

// Split divides a receipt by Quantities or by issuer.
type Split struct {
	OrderTerms
	Receipt    string   `json:"receipt"`
	Quantities []string `json:"quantities"`
	ByIssuer   bool     `json:"by_issuer"`
}

// checkQuantities is what needs no input of parseQuantities.
func (s *Split) checkQuantities(manifest *proof.Manifest) (err error) {
	if s.ByIssuer == (len(s.Quantities) > 0) {
		return NewInputError("a split needs either quantities or by_issuer")
	}
	for _, text := range s.Quantities {
		err = cmp.Or(err, checkQuantityOfAnyKind(manifest, text))
	}
	return err
}

func (s *Split) parseQuantities(manifest *proof.Manifest, kind string) (quantities []uint64, err error) {
	quantities = make([]uint64, len(s.Quantities))
	for index, text := range s.Quantities {
		quantities[index], err = parseQuantity(manifest, kind, text)
		if err != nil {
			return nil, err
		}
	}
	return quantities, nil
}

// BuildRequest implements Operation.
func (s *Split) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	request, err := s.buildUnsigned(ctx, w, w.newSignerCheck())
	if err != nil {
		return nil, err
	}
	return w.signOrder(ctx, request)
}

func (s *Split) buildUnsigned(ctx context.Context, w *Wallet, canSign signerCheck) (*client.Request, error) {
	if s.checkQuantities(w.Client.Manifest()) != nil { // The amounts may be of a kind that was registered since.
		if err := s.checkQuantities(w.Client.RefreshManifest(ctx)); err != nil {
			return nil, err
		}
	}
	options, err := w.parseOrderOptions(&s.OrderTerms)
	if err != nil {
		return nil, err
	}
	states, err := w.findInputs(ctx, s.FromLedger, &options, s.Receipt)
	if err != nil {
		return nil, err
	}
	options.CanSign = canSign
	if s.ByIssuer {
		return w.Client.BuildSplitByIssuer(states[0], options)
	}
	quantities, err := s.parseQuantities(w.Client.GetManifestFor(ctx, states...), states[0].Kind)
	if err != nil {
		return nil, err
	}
	return w.Client.BuildSplit(states[0], quantities, options)
}

// ReceiptTerms apply to the operations that one receipt's controller signs.
type ReceiptTerms struct {
	Terms
	Receipt string `json:"receipt"`
	// Ledger, unless empty, is the receipt's controller.
	Ledger LedgerName `json:"ledger"`
}

// findConfirmedInput returns the receipt's state, once it is confirmed or after
// confirmationTimeout. The ledger refuses a state that is still unconfirmed.
func (r *ReceiptTerms) findConfirmedInput(ctx context.Context, w *Wallet) (receipt.State, client.Options, error) {
	options, err := r.parseOptions()
	if err != nil {
		return receipt.State{}, options, err
	}
	states, err := w.findInputs(ctx, r.Ledger, &options, r.Receipt)
	if err != nil {
		return receipt.State{}, options, err
	}
	for startedAt := time.Now(); time.Since(startedAt) < confirmationTimeout; time.Sleep(confirmationPollInterval) {
		if views, err := w.Client.ReadClaims(ctx, states[0].Controller, states[0].ID); err != nil || views[0].Confirmed || !views[0].Status.IsLive() {
			return states[0], options, err
		}
	}
	return states[0], options, nil
}

// Redeem retires a receipt at its issuer. The profile needs the keys of the owner,
// the operator and a lock's holder; with a Draft they sign separately.
type Redeem struct {
	ReceiptTerms
	Preconditions
}

func (r *Redeem) buildUnsigned(ctx context.Context, w *Wallet, canSign signerCheck) (*client.Request, error) {
	state, options, err := r.findConfirmedInput(ctx, w)
	if err != nil {
		return nil, err
	}
	if err := w.parsePreconditions(&r.Preconditions, &options); err != nil {
		return nil, err
	}
	if err := options.CheckInputs([]receipt.State{state}); err != nil {
		return nil, err
	}
	options.CanSign = canSign
	request := w.Client.BuildRedeem(state, options)
	if err := request.Validate(len(w.Client.Manifest().Ledgers)); err != nil {
		return nil, NewInputError("%w", err)
	}
	return request, nil
}

// BuildRequest implements Operation.
func (r *Redeem) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	request, err := r.buildUnsigned(ctx, w, w.newSignerCheck())
	if err != nil {
		return nil, err
	}
	err = w.signAsOwner(ctx, request, request.Input.Owner)
	if err == nil && request.HasHolder() {
		err = w.signAsOwner(ctx, request, request.Holder)
	}
	if err == nil {
		_, err = w.signAsOperator(ctx, request)
	}
	err = w.preferTermsError(request, err)
	if errors.Is(err, identity.ErrKeyNotFound) {
		err = fmt.Errorf("%w; to let the owner and the operator sign separately, use 'tessera order create --redeem %s --output FILE' or POST /v1/orders/create", err, r.Receipt)
	}
	return request, err
}

// Endorse reduces a receipt's label to its issuers and its controller.
type Endorse struct{ ReceiptTerms }

// BuildRequest implements Operation.
func (e *Endorse) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	state, options, err := e.findConfirmedInput(ctx, w)
	if err != nil {
		return nil, err
	}
	found, err := w.Client.LocateReceiptsAt(ctx, state.Controller, state.ID)
	if err != nil {
		return nil, err
	}
	return w.signAsOperator(ctx, w.Client.BuildEndorse(state.Controller, []receipt.ID{found[0].ComputeKey()}, options))
}
