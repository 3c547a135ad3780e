package wallet

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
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
}

// BuildRequest implements Operation.
func (i *Issue) BuildRequest(_ context.Context, w *Wallet) (*client.Request, error) {
	options, err := i.parseOptions()
	if err != nil {
		return nil, err
	}
	ledger, err := w.ParseLedger(i.Ledger)
	if err != nil {
		return nil, err
	}
	warrant := message.Warrant{Number: i.Warrant, Kind: i.Kind}
	if warrant.Owner, err = w.ParseOwner(i.Owner); err != nil {
		return nil, err
	}
	if warrant.Quantity, err = receipt.ParseQuantity(i.Quantity); err != nil {
		return nil, newValueError(err)
	}
	for _, name := range slices.Sorted(maps.Keys(i.Attributes)) {
		warrant.Attributes = append(warrant.Attributes, message.Attribute{Name: name, Value: i.Attributes[name]})
	}
	return w.signAsOperator(w.Client.BuildIssue(ledger, []message.Warrant{warrant}, options))
}

// Transfer moves receipts atomically. Without ToOwner each keeps its owner.
type Transfer struct {
	OrderTerms
	Receipts []string   `json:"receipts"`
	ToLedger LedgerName `json:"to_ledger"`
	ToOwner  OwnerName  `json:"to_owner"`
}

// resolvedTransfer is a Transfer whose names and inputs are resolved.
type resolvedTransfer struct {
	options     client.Options
	destination label.LedgerID
	states      []receipt.State
	newOwners   []receipt.PublicKey // one per state
}

func (t *Transfer) resolveFields(ctx context.Context, w *Wallet) (resolved resolvedTransfer, err error) {
	if resolved.options, err = w.parseOrderOptions(&t.OrderTerms); err != nil {
		return resolved, err
	}
	if resolved.destination, err = w.ParseLedger(t.ToLedger); err != nil {
		return resolved, err
	}
	var owner receipt.PublicKey
	if t.ToOwner != "" {
		if owner, err = w.ParseOwner(string(t.ToOwner)); err != nil {
			return resolved, err
		}
	}
	resolved.states, err = w.findInputs(ctx, t.FromLedger, t.Receipts...)
	for _, state := range resolved.states {
		if t.ToOwner == "" {
			owner = state.Owner
		}
		resolved.newOwners = append(resolved.newOwners, owner)
	}
	return resolved, err
}

func (r *resolvedTransfer) buildTransfers(w *Wallet) (*client.Request, error) {
	items := make([]receipt.Item, len(r.states))
	for index := range r.states {
		items[index] = receipt.NewTransfer(&r.states[index], r.newOwners[index])
	}
	return w.Client.BuildOrder(items, r.states, r.destination, r.options)
}

// BuildRequest implements Operation.
func (t *Transfer) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	resolved, err := t.resolveFields(ctx, w)
	if err != nil {
		return nil, err
	}
	return w.signOrder(resolved.buildTransfers(w))
}

// Merge sums receipts of one kind into a new one.
type Merge Transfer

// BuildRequest implements Operation.
func (m *Merge) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	resolved, err := (*Transfer)(m).resolveFields(ctx, w)
	if err != nil {
		return nil, err
	}
	owners := slices.Compact(resolved.newOwners)
	if len(owners) > 1 {
		return nil, NewInputError("the inputs have different owners: name the owner of the merged receipt")
	}
	return w.signOrder(w.Client.BuildMerge(resolved.states, resolved.destination, owners[0], resolved.options))
}

// Split divides a receipt by Quantities or by issuer.
type Split struct {
	OrderTerms
	Receipt    string   `json:"receipt"`
	Quantities []string `json:"quantities"`
	ByIssuer   bool     `json:"by_issuer"`
}

// BuildRequest implements Operation.
func (s *Split) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	if s.ByIssuer == (len(s.Quantities) > 0) {
		return nil, NewInputError("a split needs either quantities or by_issuer")
	}
	options, err := w.parseOrderOptions(&s.OrderTerms)
	if err != nil {
		return nil, err
	}
	quantities := make([]uint64, len(s.Quantities))
	for index, text := range s.Quantities {
		if quantities[index], err = receipt.ParseQuantity(text); err != nil {
			return nil, newValueError(err)
		}
	}
	states, err := w.findInputs(ctx, s.FromLedger, s.Receipt)
	if err != nil {
		return nil, err
	}
	if s.ByIssuer {
		return w.signOrder(w.Client.BuildSplitByIssuer(states[0], options))
	}
	return w.signOrder(w.Client.BuildSplit(states[0], quantities, options))
}

// Redeem retires a receipt at its issuer.
type Redeem struct {
	Terms
	Receipt string `json:"receipt"`
	// Ledger, unless empty, is the receipt's controller.
	Ledger LedgerName `json:"ledger"`
}

// findConfirmedInput returns the receipt's state, once it is confirmed or after
// confirmationTimeout. The ledger refuses a state that is still unconfirmed.
func (r *Redeem) findConfirmedInput(ctx context.Context, w *Wallet) (receipt.State, client.Options, error) {
	options, err := r.parseOptions()
	if err != nil {
		return receipt.State{}, options, err
	}
	states, err := w.findInputs(ctx, r.Ledger, r.Receipt)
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

// BuildRequest implements Operation.
func (r *Redeem) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	state, options, err := r.findConfirmedInput(ctx, w)
	if err != nil {
		return nil, err
	}
	request := w.Client.BuildRedeem(state, options)
	if err := w.signAsOwners(request, state.Owner); err != nil {
		return nil, err
	}
	return w.signAsOperator(request)
}

// Endorse reduces a receipt's label to its issuers and its controller.
type Endorse Redeem

// BuildRequest implements Operation.
func (e *Endorse) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	state, options, err := (*Redeem)(e).findConfirmedInput(ctx, w)
	if err != nil {
		return nil, err
	}
	return w.signAsOperator(w.Client.BuildEndorse(state.Controller, []receipt.ID{state.ID}, options))
}
