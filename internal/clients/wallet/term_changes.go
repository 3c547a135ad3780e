package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/receipt"
)

// Selection names the receipts whose terms an operation changes. They stay at their controllers.
type Selection struct {
	Terms
	Preconditions
	Receipts []string `json:"receipts"`
	// FromLedger, unless empty, controls all receipts, which saves the search for them.
	FromLedger LedgerName `json:"from_ledger"`
}

// GetSelection implements BatchOperation.
func (s *Selection) GetSelection() *Selection { return s }

// RemoveInputs removes the inputs of order from s, with their preconditions.
func (s *Selection) RemoveInputs(order *receipt.Order) {
	isInput := make(map[receipt.ID]bool, len(order.Items))
	for _, input := range order.Inputs {
		isInput[input.ID] = true
	}
	var keptIndexes []int
	for index, text := range s.Receipts {
		id, _ := receipt.ParseID(text) // Building an order reports a malformed ID.
		isSlotOfInput := id.IsSlotKey() && slices.ContainsFunc(order.Items, func(item receipt.Item) bool { return item.Inputs[0].ID.ComputeSlotKey(id.GetSlot()) == id })
		if !isInput[id] && !isSlotOfInput {
			keptIndexes = append(keptIndexes, index)
		}
	}
	if len(s.FromOwner) > 1 {
		s.FromOwner = selectElements(s.FromOwner, keptIndexes)
	}
	if len(s.ExpectedVersion) > 1 {
		s.ExpectedVersion = selectElements(s.ExpectedVersion, keptIndexes)
	}
	s.Receipts = selectElements(s.Receipts, keptIndexes)
}

func selectElements[T any](list []T, indexes []int) (selected []T) {
	for _, index := range indexes {
		selected = append(selected, list[index])
	}
	return selected
}

// LockTerms describe a new lock.
type LockTerms struct {
	Holder  string     `json:"holder"`
	Purpose string     `json:"purpose"`
	Expires LockPeriod `json:"expires"`
}

// LockPeriod is a duration from now, such as "30d". The zero value means that the lock never expires.
type LockPeriod string

// Set rejects empty text, so that a caller's unset variable cannot make a lock without an expiry.
func (p *LockPeriod) Set(text string) error {
	*p = LockPeriod(text)
	_, err := termsform.ParsePeriod(text)
	return err
}

// UnmarshalText calls Set.
func (p *LockPeriod) UnmarshalText(text []byte) error {
	if err := p.Set(string(text)); err != nil {
		return fmt.Errorf("expires: %w", err)
	}
	return nil
}

// parseLock returns the lock without its holder.
func (t *LockTerms) parseLock() (lock receipt.Lock, err error) {
	if t.Holder == "" {
		return lock, newValueError(errors.New("holder is missing"))
	}
	lock.Purpose, err = receipt.ParseLockPurpose(t.Purpose)
	if err != nil {
		return lock, newValueError(err)
	}
	if t.Expires != "" {
		period, err := termsform.ParsePeriod(string(t.Expires))
		if err != nil {
			return lock, newValueError(fmt.Errorf("expires: %w", err))
		}
		lock.ExpiresAt = receipt.NewTimestamp(time.Now()).Add(period)
	}
	return lock, nil
}

// Lock gives a holder the control of receipts, whose owners sign and keep the title.
type Lock struct {
	Selection
	LockTerms
	AllowTainted bool `json:"allow_tainted"`
}

// BuildRequest implements Operation.
func (l *Lock) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	return w.buildSignedOrder(ctx, l)
}

func (l *Lock) buildOrders(w *Wallet, states []receipt.State, options client.Options) ([]*client.Request, error) {
	lock, err := l.parseLock()
	if err != nil {
		return nil, err
	}
	lock.Holder, err = w.ParseOwner(l.Holder)
	if err != nil {
		return nil, fmt.Errorf("holder: %w", err)
	}
	options.AllowTainted = l.AllowTainted
	return w.Client.BuildLock(states, lock, options)
}

// Unlock releases receipts to their owners. The holders sign, or the owners of expired locks.
type Unlock struct{ Selection }

// BuildRequest implements Operation.
func (u *Unlock) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	return w.buildSignedOrder(ctx, u)
}

func (*Unlock) buildOrders(w *Wallet, states []receipt.State, options client.Options) ([]*client.Request, error) {
	return w.Client.BuildUnlock(states, options)
}

// Freeze is the authority's hold on receipts. Its Reference is required.
type Freeze struct{ Selection }

// BuildRequest implements Operation.
func (f *Freeze) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	return w.buildSignedOrder(ctx, f)
}

func (*Freeze) buildOrders(w *Wallet, states []receipt.State, options client.Options) ([]*client.Request, error) {
	return w.Client.BuildFreeze(states, options)
}

// Unfreeze ends the freezes of receipts. The authority signs.
type Unfreeze struct{ Selection }

// BuildRequest implements Operation.
func (u *Unfreeze) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	return w.buildSignedOrder(ctx, u)
}

func (*Unfreeze) buildOrders(w *Wallet, states []receipt.State, options client.Options) ([]*client.Request, error) {
	return w.Client.BuildUnfreeze(states, options)
}

// Reassign gives frozen receipts to another owner. The authority and the operator of each issuer sign.
type Reassign struct {
	Selection
	ToOwner string `json:"to_owner"`
}

// BuildRequest implements Operation.
func (r *Reassign) BuildRequest(ctx context.Context, w *Wallet) (*client.Request, error) {
	return w.buildSignedOrder(ctx, r)
}

func (r *Reassign) buildOrders(w *Wallet, states []receipt.State, options client.Options) ([]*client.Request, error) {
	owner, err := w.ParseOwner(r.ToOwner)
	if err != nil {
		return nil, err
	}
	return w.Client.BuildReassign(states, owner, options)
}

// OwnerFreeze freezes all that an owner holds.
type OwnerFreeze struct {
	Terms
	Owner string `json:"owner"`
}

// FreezeOwner is client.Client.FreezeOwner with the profile's key of the authority.
func (w *Wallet) FreezeOwner(ctx context.Context, freeze *OwnerFreeze) (client.OwnerFreeze, error) {
	if err := freeze.checkTerms(); err != nil {
		return client.OwnerFreeze{}, err
	}
	options, _ := freeze.parseOptions() // checkTerms has parsed them.
	owner, err := w.parseCurrentOwner(freeze.Owner)
	if err != nil {
		return client.OwnerFreeze{}, err
	}
	authority, err := w.FindSigner(w.Client.Manifest().AuthorityKey)
	if err != nil {
		return client.OwnerFreeze{}, fmt.Errorf("sign as the authority: %w", err)
	}
	return w.Client.FreezeOwner(ctx, owner, authority, options)
}
