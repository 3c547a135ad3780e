package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxFreezeRounds ends the freeze of an owner who keeps receiving receipts.
	maxFreezeRounds = 16
	// freezeStepTimeout is how long a suspension or a cancellation waits for a ledger that may be down.
	freezeStepTimeout          = 5 * time.Second
	maxConcurrentCancellations = 128
)

// OwnerFreeze is the result of FreezeOwner.
type OwnerFreeze struct {
	// Frozen has the owner's frozen receipts, ordered by ID. Those that were frozen before keep that freeze.
	Frozen []message.ReceiptView
	// Unreached has the other receipts that the owner held during the call, ordered by ID.
	Unreached []UnreachedReceipt
	// Unavailable holds the ledgers that did not answer, where the owner may hold further receipts.
	Unavailable label.Set
	// Orders are the submitted freezes and splits by issuer.
	Orders []Submission
	// SuspensionID is that of a saved suspension, and SuspendedUntil when the last one ends.
	SuspensionID   receipt.OrderID
	SuspendedUntil receipt.Timestamp
}

// UnreachedReceipt is a receipt that FreezeOwner has not frozen.
type UnreachedReceipt struct {
	ID receipt.ID
	// IsSpent means that an order had settled, which stands. Otherwise the owner may still hold the receipt.
	IsSpent bool
	// HasRetiredIssuer means that no order can freeze the receipt any more.
	HasRetiredIssuer bool
	Cause            string
}

// IsComplete reports whether all that the owner holds is frozen.
func (f *OwnerFreeze) IsComplete() bool {
	return f.Unavailable.IsEmpty() && !slices.ContainsFunc(f.Unreached, func(unreached UnreachedReceipt) bool { return !unreached.IsSpent })
}

// ownerFreezer is the state of one call of FreezeOwner.
type ownerFreezer struct {
	client    *Client
	owner     receipt.PublicKey
	authority Signer
	options   Options

	// mutex guards the fields below.
	mutex    sync.Mutex
	result   OwnerFreeze
	receipts map[receipt.ID]*freezeTarget
}

// freezeTarget is a receipt that a listing has shown.
type freezeTarget struct {
	UnreachedReceipt
	view *message.ReceiptView
	// hasFailed means that another attempt would fail too.
	hasFailed bool
	// needsSplit means that the freeze has failed because one of several issuers is down or retired.
	needsSplit bool
}

// FreezeOwner freezes all that owner holds, with options.Reference. It first suspends the owner: each ledger refuses
// the owner's own orders during the call, and for up to options.Lifetime after it. It then cancels the open orders, and
// freezes the holdings until a listing shows no other. If one of a receipt's issuers is down or retired,
// it splits that receipt by issuer, and freezes the others' parts. The client needs an auditor's certificate. The call can be repeated.
func (c *Client) FreezeOwner(ctx context.Context, owner receipt.PublicKey, authority Signer, options Options) (OwnerFreeze, error) {
	ledgers := c.ListLedgers(ctx)
	switch {
	case strings.TrimSpace(options.Reference) == "":
		return OwnerFreeze{}, errMissingFreezeReference
	case authority.PublicKey() != c.Manifest().AuthorityKey:
		return OwnerFreeze{}, fmt.Errorf("%w: %v is not the authority's current key", ErrPermissionDenied, receipt.PublicKey(authority.PublicKey()).Address())
	case !c.canFollow(Owner{PublicKey: owner}, ledgers):
		return OwnerFreeze{}, fmt.Errorf("%w: a freeze by owner lists the holdings at all ledgers, which needs an auditor's client certificate", ErrPermissionDenied)
	}
	f := &ownerFreezer{client: c, owner: owner, authority: authority, receipts: map[receipt.ID]*freezeTarget{}}
	f.options = Options{Reference: options.Reference, Lifetime: cmp.Or(options.Lifetime, DefaultLifetime)}
	if err := f.suspendOwner(ctx, ledgers); err != nil {
		return f.result, err
	}
	renewalContext, stopRenewals := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for timing.Sleep(renewalContext, f.options.Lifetime/3) {
			renewals.Go(func() { _ = f.suspendOwner(renewalContext, ledgers) }) // The last listing shows what has escaped.
		}
	})
	err := f.runRounds(ctx, ledgers)
	stopRenewals()
	renewals.Wait()
	return f.buildResult(), err
}

// suspendOwner fails only if no ledger has saved the suspension.
func (f *ownerFreezer) suspendOwner(ctx context.Context, ledgers label.Set) error {
	ctx, cancel := context.WithTimeout(ctx, freezeStepTimeout)
	defer cancel()
	var requests []*Request
	for ledger := range ledgers.All() {
		request := f.client.buildRequest(message.Request{Kind: message.RequestSuspendOwner, Ledger: ledger, Owner: f.owner}, f.options)
		if err := request.SignAsOperatorContext(ctx, f.authority); err != nil {
			return err
		}
		requests = append(requests, request)
	}
	submissions := f.client.SubmitAll(ctx, requests)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, submission := range submissions {
		f.result.SuspendedUntil = max(f.result.SuspendedUntil, submission.Request.Deadline)
		if submission.Outcome.Status == Saved {
			f.result.SuspensionID = submission.Request.ID
		}
	}
	if f.result.SuspensionID == (receipt.OrderID{}) {
		outcome := &submissions[0].Outcome
		return fmt.Errorf("no ledger has suspended the owner: %w", cmp.Or(outcome.Cause, fmt.Errorf("%w: %v %s", ErrUnavailable, outcome.Status, outcome.Reason.Describe())))
	}
	return nil
}

func (f *ownerFreezer) runRounds(ctx context.Context, ledgers label.Set) error {
	listContext, _ := WithFailFast(ctx)
	for round := 0; ; round++ {
		views, unavailable, err := f.client.ListHoldings(listContext, Owner{PublicKey: f.owner}, ledgers)
		if ctx.Err() != nil {
			f.result.Unavailable = ledgers // No listing has shown that the freeze is complete.
			return nil
		}
		if err != nil && !errors.Is(err, ErrTaintUnverified) {
			return err
		}
		statesByIssuers, openOrders := f.recordListing(views, unavailable)
		if len(statesByIssuers)+len(openOrders) == 0 || round == maxFreezeRounds {
			return nil
		}
		var steps errgroup.Group
		steps.Go(func() error { return f.freezeStates(ctx, statesByIssuers) })
		f.cancelOrders(ctx, openOrders)
		if err := steps.Wait(); err != nil {
			return err
		}
		if err := f.splitByIssuer(ctx); err != nil {
			return err
		}
		if round > 0 {
			timing.Sleep(ctx, computeBackoff(round-1))
		}
	}
}

// recordListing returns the states to freeze, grouped so that an issuer's outage affects no other's, and the receipts of each open order.
func (f *ownerFreezer) recordListing(views []*message.ReceiptView, unavailable label.Set) (map[label.Set][]receipt.State, map[receipt.OrderID][]*freezeTarget) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.result.Unavailable = unavailable
	for _, target := range f.receipts {
		target.IsSpent = !unavailable.Contains(target.view.State.Controller)
	}
	statesByIssuers, openOrders, isListed := map[label.Set][]receipt.State{}, map[receipt.OrderID][]*freezeTarget{}, map[receipt.ID]bool{}
	for _, view := range views {
		state := &view.State
		target := f.receipts[state.ID]
		if target == nil {
			target = &freezeTarget{UnreachedReceipt: UnreachedReceipt{ID: state.ID, Cause: "the owner received it during the freeze"}}
			f.receipts[state.ID] = target
		}
		if isListed[state.ID] && !target.view.State.Terms.HasFreeze() {
			continue // A dishonest ledger has copied the ID. A later round takes this copy.
		}
		target.view, target.IsSpent, isListed[state.ID] = view, false, true
		switch {
		case state.Terms.HasFreeze() || target.hasFailed:
		case view.Status == message.StatusOutgoing:
			openOrders[view.OrderID] = append(openOrders[view.OrderID], target)
		default:
			statesByIssuers[state.Backing.Issuers()] = append(statesByIssuers[state.Backing.Issuers()], *state)
		}
	}
	return statesByIssuers, openOrders
}

func (f *ownerFreezer) freezeStates(ctx context.Context, statesByIssuers map[label.Set][]receipt.State) error {
	var requests []*Request
	for _, states := range statesByIssuers {
		built, err := f.client.BuildFreeze(states, f.options)
		if err != nil {
			return err
		}
		requests = append(requests, built...)
	}
	for _, request := range requests {
		if err := request.SignContext(ctx, f.authority); err != nil {
			return err
		}
	}
	submissions := f.client.SubmitAll(ctx, requests)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.result.Orders = append(f.result.Orders, submissions...)
	for _, submission := range submissions {
		outcome := &submission.Outcome
		hasChangedInput := outcome.Reason == message.ReasonInputNotActive || outcome.Reason == message.ReasonInputMismatch
		for index, state := range submission.Request.InputStates {
			target := f.receipts[state.ID]
			if outcome.Status == Saved && index < len(outcome.Receipts) {
				target.view = &outcome.Receipts[index]
			} else {
				target.Cause, target.hasFailed = "the freezing "+f.describeOutcome(outcome), !hasChangedInput
				target.needsSplit = outcome.Reason == message.ReasonIssuerUnresponsive && len(state.Backing) > 1
			}
		}
	}
	return nil
}

// splitByIssuer replaces the targets that need it by parts, which the next listing shows. Otherwise the owner could do
// that after the suspension, and sell the parts of the other issuers. No other step may run at the same time.
func (f *ownerFreezer) splitByIssuer(ctx context.Context) error {
	options := f.options
	options.AllowTainted, options.CanSign = true, func(key receipt.PublicKey) bool { return key == f.authority.PublicKey() }
	var requests []*Request
	for _, target := range f.receipts {
		if !target.needsSplit {
			continue
		}
		request, err := f.client.BuildSplitByIssuer(target.view.State, options)
		if err != nil {
			return err
		}
		if err := request.SignContext(ctx, f.authority); err != nil {
			return err
		}
		requests, target.needsSplit = append(requests, request), false
	}
	submissions := f.client.SubmitAll(ctx, requests)
	f.result.Orders = append(f.result.Orders, submissions...)
	for _, submission := range submissions {
		if submission.Outcome.Status == Saved {
			delete(f.receipts, submission.Request.InputStates[0].ID)
		}
	}
	return nil
}

func (f *ownerFreezer) cancelOrders(ctx context.Context, openOrders map[receipt.OrderID][]*freezeTarget) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentCancellations)
	for id, targets := range openOrders {
		source := targets[0].view.State.Controller
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, freezeStepTimeout)
			defer cancel()
			outcome := Outcome{OrderID: id}
			order, err := f.client.waitForRequest(ctx, source, id)
			if err == nil {
				outcome, err = f.client.Cancel(ctx, order, f.authority)
			}
			outcome.Cause = cmp.Or(err, outcome.Cause)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			for _, target := range targets {
				target.Cause, target.hasFailed = "the open "+f.describeOutcome(&outcome), outcome.Status == Pending
			}
			return nil
		})
	}
	_ = group.Wait() // Errors are in the targets.
}

func (f *ownerFreezer) describeOutcome(outcome *Outcome) string {
	text := fmt.Sprintf("order %v is %v", outcome.OrderID, outcome.Status)
	switch {
	case outcome.Status == Refused:
		return text + ": " + outcome.DescribeReason(f.client.Manifest())
	case outcome.Cause != nil:
		return text + ": " + outcome.Cause.Error()
	}
	return text
}

func (f *ownerFreezer) buildResult() OwnerFreeze {
	for _, id := range slices.SortedFunc(maps.Keys(f.receipts), func(a, b receipt.ID) int { return bytes.Compare(a[:], b[:]) }) {
		if target := f.receipts[id]; target.view.State.Terms.HasFreeze() && !target.IsSpent {
			f.result.Frozen = append(f.result.Frozen, *target.view)
		} else {
			target.HasRetiredIssuer = !target.IsSpent && target.view.State.Backing.Issuers().IsSubsetOf(f.client.keyring.RetiredLedgers())
			if target.HasRetiredIssuer {
				target.Cause = "its issuer is retired, so no order can freeze it"
			}
			f.result.Unreached = append(f.result.Unreached, target.UnreachedReceipt)
		}
	}
	return f.result
}
