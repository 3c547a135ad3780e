package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// MigrationPlan holds the orders of BuildMigration, and what they leave with the old owner.
type MigrationPlan struct {
	Requests    []*Request       `json:"-"`
	Unmoved     []UnmovedReceipt `json:"unmoved"`
	Unavailable label.Set        `json:"unavailable_ledgers"`
}

// UnmovedOutgoing is the Reason of a receipt in an open order.
const UnmovedOutgoing = "outgoing"

// UnmovedReceipt is a receipt for which the old owner's signatures are still needed.
type UnmovedReceipt struct {
	ID receipt.ID `json:"id"`
	// Reason is UnmovedOutgoing, "frozen", "locked", "tainted" or, for a receipt that is locked to the old owner, "holder".
	Reason string `json:"reason"`
}

// BuildMigration lists the holdings of owner on all ledgers, and returns the unsigned orders that give them to newOwner, such as a
// new account after the loss of a key. The receipts stay at their ledgers. It can be repeated for what the orders leave.
func (c *Client) BuildMigration(ctx context.Context, owner Owner, newOwner receipt.PublicKey, options Options) (*MigrationPlan, error) {
	if owner.PublicKey == newOwner {
		return nil, fmt.Errorf("%w: the new owner is %v, expected another address than that of the old one", ErrInvalidRequest, newOwner.Address())
	}
	plan, states, err := c.planMigration(ctx, owner, options.AllowTainted)
	if err == nil && len(states) > 0 {
		plan.Requests, err = c.buildAtControllers(states, options, func(_ *receipt.State, item *receipt.Item, _ receipt.Timestamp) { item.Owner = newOwner })
	}
	return plan, err
}

// planMigration returns the states that owner can move alone, and a plan without requests.
func (c *Client) planMigration(ctx context.Context, owner Owner, allowTainted bool) (plan *MigrationPlan, states []receipt.State, _ error) {
	plan, now := &MigrationPlan{Unmoved: []UnmovedReceipt{}}, receipt.NewTimestamp(time.Now())
	for _, owner.AsHolder = range []bool{false, true} {
		views, unavailable, err := c.ListHoldings(ctx, owner, c.ListLedgers(ctx))
		if err != nil && !errors.Is(err, ErrTaintUnverified) { // The ledgers refuse a tainted input themselves.
			return nil, nil, fmt.Errorf("list the holdings: %w", err)
		}
		plan.Unavailable = plan.Unavailable.Union(unavailable)
		for _, view := range views {
			var reason string
			switch terms := view.State.Terms; {
			case owner.AsHolder && (terms.Lock.IsExpired(now) || view.State.Owner == owner.PublicKey):
				continue
			case owner.AsHolder:
				reason = "holder"
			case view.Status != message.StatusActive:
				reason = UnmovedOutgoing
			case terms.HasFreeze():
				reason = "frozen"
			case terms.HasLock() && !terms.Lock.IsExpired(now) && !terms.IsLockedTo(owner.PublicKey):
				reason = "locked"
			case !allowTainted && !view.TaintedBy.Union(view.Label.DisputedBy).IsEmpty():
				reason = "tainted"
			default:
				states = append(states, view.State)
				continue
			}
			plan.Unmoved = append(plan.Unmoved, UnmovedReceipt{view.State.ID, reason})
		}
	}
	return plan, states, nil
}
