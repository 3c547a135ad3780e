// Package soundness checks the protocol's soundness statement on the state of
// the honest ledgers of a simulated network. Its ground truth is what the
// simulation's owners and operators signed, not what any ledger recorded.
package soundness

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// ErrViolation matches every error of a Checker.
var ErrViolation = errors.New("soundness violation")

// Ledgers holds the honest ledgers, at a consistent cut: none has applied a
// message that its sender's state has not sent.
type Ledgers map[label.LedgerID]*ledger.Ledger

func (l Ledgers) collectIDs() label.Set { return label.NewSet(slices.Collect(maps.Keys(l))...) }

// Checker accumulates the ground truth of one run.
type Checker struct {
	signerRules
	// genuineIssuers maps a state digest to the issuers whose share of it
	// descends from an issuance through orders that the required signers signed.
	genuineIssuers map[receipt.Digest]label.Set
	// genuineShares holds the same shares by what an EventReclaimed says of them.
	genuineShares map[stateShare]bool
	settledOrders map[receipt.OrderID]bool
}

type stateShare struct {
	message.ReceiptVersion
	receipt.Share
	owner receipt.PublicKey
	kind  string
	terms receipt.Terms
	// origin is the start of the state's digest. A transfer and a restoration of one input have the same version.
	origin receipt.Origin
}

// NewChecker returns a Checker that knows of no receipt.
func NewChecker() *Checker {
	return &Checker{genuineIssuers: map[receipt.Digest]label.Set{}, genuineShares: map[stateShare]bool{}, settledOrders: map[receipt.OrderID]bool{}}
}

// RecordIssue records states that their issuer's operator has signed.
func (c *Checker) RecordIssue(states []receipt.State) {
	for index := range states {
		c.recordState(&states[index], states[index].Backing.Issuers())
	}
}

// RecordSignedOrder records an order that all its named signers have signed, with the
// states of all its inputs. The orders that produced them must be recorded first.
func (c *Checker) RecordSignedOrder(orderID receipt.OrderID, order *receipt.Order, states []receipt.State) {
	for itemIndex := range order.Items {
		item := &order.Items[itemIndex]
		outputs := computeItemOutputs(orderID, order, itemIndex, states[:len(item.Inputs)])
		var forgedIssuers label.Set
		for index, input := range item.Inputs {
			genuine := c.genuineIssuers[input.Digest]
			forgedIssuers = forgedIssuers.Union(states[index].Backing.Issuers().Subtract(genuine))
			if !c.hasRequiredSigners(order, item.Type, &states[index], outputs, receipt.Never) {
				forgedIssuers = forgedIssuers.Union(genuine)
			}
			transit := receipt.TransitDigest(input.Digest, orderID, receipt.Position{Item: itemIndex, Index: index})
			restored := receipt.RestoreState(&states[index], receipt.ReturnedDigest(transit))
			c.recordState(&restored, genuine)
		}
		for index := range outputs {
			c.recordState(&outputs[index], outputs[index].Backing.Issuers().Subtract(forgedIssuers))
			if item.Type == receipt.Merge {
				c.recordDeclaredOutput(item, outputs[index], forgedIssuers)
			}
		}
		states = states[len(item.Inputs):]
	}
}

// recordDeclaredOutput takes the true output of a merge whose signers may have declared another backing. A dishonest
// destination can have an issuer register that, and the issuer's own share is genuine if it is the true one.
func (c *Checker) recordDeclaredOutput(merge *receipt.Item, output receipt.State, forgedIssuers label.Set) {
	var genuineIssuers label.Set
	declared := output
	for _, share := range output.Backing {
		if backing, _, err := merge.DecodeMergedBacking(nil, share.Issuer); err == nil && slices.Contains(backing, share) {
			declared.Backing = backing
			genuineIssuers.Add(share.Issuer)
		}
	}
	c.recordState(&declared, genuineIssuers.Subtract(forgedIssuers).Union(c.genuineIssuers[declared.Digest()]))
}

func (c *Checker) recordState(state *receipt.State, genuineIssuers label.Set) {
	digest := state.Digest()
	c.genuineIssuers[digest] = genuineIssuers
	for _, share := range state.Backing {
		if genuineIssuers.Contains(share.Issuer) {
			// The registry has only the issuer's own share of a merge that it has recovered.
			for _, stranded := range []receipt.Digest{digest, new(state.SelectShare(share.Issuer)).Digest()} {
				c.genuineShares[stateShare{message.ReceiptVersion{ID: state.ID, Version: state.Version}, share, state.Owner, state.Kind, state.Terms.GetValue(), receipt.Origin(stranded[:])}] = true
			}
		}
	}
}

// RecordReclaim takes a new receipt for genuine if it has the owner, the kind, the terms and one share of a genuine state that it replaces.
func (c *Checker) RecordReclaim(event *message.Event) {
	for index, input := range event.Inputs {
		state := &event.Receipts[index].State
		if len(state.Backing) == 1 && c.genuineShares[stateShare{input.ReceiptVersion, state.Backing[0], state.Owner, state.Kind, state.Terms.GetValue(), state.Origin}] {
			c.recordState(state, state.Backing.Issuers())
		}
	}
}

// RecordSettlement records that an order's destination has settled it.
func (c *Checker) RecordSettlement(orderID receipt.OrderID) { c.settledOrders[orderID] = true }

// CheckSafety may be called at any time. It checks that no honest ledger is
// faulty or disputed, and the soundness statement: the live receipts whose labels name only
// honest ledgers are genuine and never exceed what was issued and not redeemed.
func (c *Checker) CheckSafety(honest Ledgers) error {
	honestIDs := honest.collectIDs()
	for id := range honestIDs.All() {
		if accused := honest[id].FaultyLedgers().Intersect(honestIDs); !accused.IsEmpty() {
			return fmt.Errorf("%w: ledger %d holds honest ledgers %v faulty", ErrViolation, id, accused)
		}
		if disputed := honest[id].DisputedLedgers().Intersect(honestIDs); !disputed.IsEmpty() {
			return fmt.Errorf("%w: ledger %d has overdue challenges of honest ledgers %v", ErrViolation, id, disputed)
		}
	}
	return errors.Join(
		c.checkKinds(honest),
		c.checkBacking(honest, "with honest labels", func(view *message.ReceiptView) bool { return view.Label.Ledgers().IsSubsetOf(honestIDs) }),
		c.checkBacking(honest, "that are confirmed", func(view *message.ReceiptView) bool {
			return view.Confirmed && (view.Status == message.StatusActive || honestIDs.Contains(view.MovedTo))
		}),
	)
}

// CheckDetection needs a network that has been quiescent for longer than the
// dispute delay. It checks that every second copy and every forgery of an
// honest issuer's receipt is tainted or disputed, and that every receipt with
// an honest label is confirmed.
func (c *Checker) CheckDetection(honest Ledgers) error {
	honestIDs := honest.collectIDs()
	return errors.Join(
		c.checkBacking(honest, "without taint or dispute", isUnflagged),
		c.scanLiveReceipts(honest, func(view *message.ReceiptView) error {
			if view.Label.Ledgers().IsSubsetOf(honestIDs) && !view.Confirmed {
				return fmt.Errorf("has label %v and is not confirmed", view.Label)
			}
			for issuer := range view.State.Backing.Issuers().Intersect(honestIDs).All() {
				if isUnflagged(view) && !honest[issuer].IsRegistered(&view.State) {
					return fmt.Errorf("is not in the registry of issuer %d, and is neither tainted nor disputed", issuer)
				}
			}
			return nil
		}),
	)
}

func isUnflagged(view *message.ReceiptView) bool {
	return view.Status == message.StatusActive && view.TaintedBy.IsEmpty() && view.Label.DisputedBy.IsEmpty()
}

// checkBacking checks the honest issuers' shares of the live receipts that isSelected accepts.
func (c *Checker) checkBacking(honest Ledgers, selection string, isSelected func(*message.ReceiptView) bool) error {
	type issuerKind struct {
		issuer label.LedgerID
		kind   string
	}
	remaining := map[issuerKind]*big.Int{}
	for issuer, issuerLedger := range honest {
		for _, total := range issuerLedger.ListIssuerTotals() {
			remaining[issuerKind{issuer, total.Kind}] = total.Issued.Sub(total.Issued, total.Redeemed)
		}
	}
	return c.scanLiveReceipts(honest, func(view *message.ReceiptView) error {
		if required := view.State.Backing.Issuers().Union(label.NewSet(view.State.Controller)); !required.IsSubsetOf(view.Label.Ledgers()) {
			return fmt.Errorf("has label %v, which lacks one of its issuers and controller %v", view.Label, required)
		}
		if !isSelected(view) {
			return nil
		}
		genuineIssuers := c.genuineIssuers[view.State.Digest()]
		for _, share := range view.State.Backing {
			if honest[share.Issuer] == nil {
				continue
			}
			quantity := remaining[issuerKind{share.Issuer, view.State.Kind}]
			if quantity == nil || quantity.Sub(quantity, new(big.Int).SetUint64(share.Quantity)).Sign() < 0 {
				return fmt.Errorf("makes the live receipts %s exceed what issuer %d has outstanding", selection, share.Issuer)
			}
			if !genuineIssuers.Contains(share.Issuer) {
				return fmt.Errorf("is among the live receipts %s, but does not descend from issuer %d through orders with the required signers", selection, share.Issuer)
			}
		}
		return nil
	})
}

func (c *Checker) scanLiveReceipts(honest Ledgers, check func(*message.ReceiptView) error) (err error) {
	for id := range honest.collectIDs().All() {
		honest[id].ScanReceipts(0, func(view *message.ReceiptView) bool {
			if view.Status == message.StatusOutgoing && c.settledOrders[view.OrderID] {
				return true
			}
			err = check(view)
			if err != nil {
				err = fmt.Errorf("%w: receipt %v, version %d, at ledger %d %w", ErrViolation, view.State.ID, view.State.Version, id, err)
			}
			return err == nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
