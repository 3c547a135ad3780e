package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// checkNotRetired returns ErrLedgerRetired if one of ledgers is known to be retired.
func (c *Client) checkNotRetired(ledgers label.Set) error {
	retired := ledgers.Intersect(c.keyring.RetiredLedgers())
	if retired.IsEmpty() {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrLedgerRetired, c.Manifest().DescribeLedger(retired.Members()[0]))
}

func (s *session) checkNotRetired() error { return s.client.checkNotRetired(label.NewSet(s.ledger)) }

// addRetirements verifies encoded retirements, and returns the ledgers of the new ones.
func (c *Client) addRetirements(retirements [][]byte) label.Set {
	if c.ignoresRetirements {
		return label.Set{}
	}
	known := c.keyring.RetiredLedgers()
	for _, encoded := range retirements[:min(len(retirements), label.MaxLedgers)] {
		_ = c.keyring.AddRetirement(encoded) // Other replicas are asked too.
	}
	return c.keyring.RetiredLedgers().Subtract(known)
}

// loadRetirements adopts those of the profile, since a retired ledger that is cut off from the others cannot report its own.
func (c *Client) loadRetirements() {
	retirements, err := c.profile.LoadRetirements()
	c.reportWarning("load the retirements", err)
	c.addRetirements(retirements)
}

// adoptRetirements verifies encoded retirements, ends the calls to their ledgers, and saves them. It takes the sessions' locks.
func (c *Client) adoptRetirements(retirements [][]byte) {
	for ledger := range c.addRetirements(retirements).All() {
		c.restartOutdatedStreams()
		if c.profile.Directory != "" {
			c.reportWarning(fmt.Sprintf("save the retirement of ledger %d", ledger), c.profile.SaveRetirement(ledger, c.keyring.GetRetirement(ledger)))
		}
	}
}

// listTrustedLedgers returns the ledgers that are neither retired nor known to be faulty.
func (c *Client) listTrustedLedgers() label.Set {
	return c.keyring.RemainingLedgers().Subtract(c.faults.getProvenFaults())
}

// mayBeReclaimed reports whether the real receipt may have been stranded at one of retired.
func (r *Receipt) mayBeReclaimed(retired label.Set) bool {
	switch {
	case retired.IsEmpty() || r.Status == message.StatusRedeemed:
		return false
	case r.Status.IsLive():
		return !r.Confirmed && r.Label.Ledgers().Intersects(retired)
	}
	return r.Status == message.StatusUnknown || retired.Contains(r.MovedTo)
}

// addReclaims sets ReclaimedAs and Shares of the results of a search. It asks every ledger among
// answered, because neither a tombstone nor an unknown ID names the issuers.
func (c *Client) addReclaims(ctx context.Context, results []Receipt, answered label.Set) error {
	candidates := map[receipt.ID][]*Receipt{}
	for index := range results {
		found := &results[index]
		if found.Status.IsLive() {
			found.addMissingShares(&found.State, c.keyring.RetiredLedgers(), label.Set{})
		}
		if found.mayBeReclaimed(c.keyring.RetiredLedgers()) {
			candidates[found.State.ID] = append(candidates[found.State.ID], found)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	ids := slices.Collect(maps.Keys(candidates))
	issuers := answered.Intersect(c.listTrustedLedgers())
	responses := callLedgers(issuers, func(issuer label.LedgerID) (ledgerHistory, error) {
		return c.readReclaims(ctx, issuer, ids)
	})
	var events []Event
	var pruned label.Set
	for range cap(responses) {
		response := <-responses
		if response.err != nil {
			return response.err
		}
		events = append(events, response.value.events...)
		if response.value.isPruned {
			pruned.Add(response.ledger)
		}
	}
	for _, found := range slices.Concat(slices.Collect(maps.Values(candidates))...) {
		found.ReclaimsUnknownAt = pruned
		if found.Status.IsLive() {
			found.ReclaimsUnknownAt = pruned.Intersect(found.State.Backing.Issuers())
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Ledger, b.Ledger) })
	strandedStates := map[receipt.ID]*receipt.State{}
	for _, event := range events {
		state := &event.Details.Receipts[0].State
		if event.Details.Kind == message.EventStranded {
			strandedStates[state.ID] = state
			continue
		}
		for _, found := range candidates[event.Details.Inputs[0].ID] {
			found.addReplacement(event.Ledger, event.Details.Inputs[0].Version, state)
		}
	}
	for id, state := range strandedStates {
		for _, found := range candidates[id] {
			found.addMissingShares(state, c.keyring.RetiredLedgers(), issuers.Subtract(pruned))
		}
	}
	for index := range results {
		results[index].setRetired(c.keyring.RetiredLedgers())
	}
	return nil
}

func (r *Receipt) addReplacement(issuer label.LedgerID, strandedVersion uint64, replacement *receipt.State) {
	r.ReclaimedAs = append(r.ReclaimedAs, replacement.ID)
	r.Shares = append(r.Shares, RetiredShare{issuer, replacement.Backing.Total(), ShareReplaced, replacement.ID, selectKindCode(replacement.Kind)})
	r.ReclaimsUnknownAt.Remove(issuer)
	if !r.Status.IsLive() {
		r.Ledger, r.Status, r.State.Version = issuer, message.StatusReclaimed, strandedVersion
	}
}

// readReclaims returns the events in which issuer has found one of ids stranded or has replaced it. A reclaim is among the
// newest events of its ID, so only the truncated history of several IDs can lack one.
func (c *Client) readReclaims(ctx context.Context, issuer label.LedgerID, ids []receipt.ID) (ledgerHistory, error) {
	history, err := c.readHistory(ctx, issuer, ids)
	if err == nil && history.isTruncated && len(ids) > 1 {
		firstHalf, err := c.readReclaims(ctx, issuer, ids[:len(ids)/2])
		if err != nil {
			return ledgerHistory{}, err
		}
		secondHalf, err := c.readReclaims(ctx, issuer, ids[len(ids)/2:])
		return ledgerHistory{events: slices.Concat(firstHalf.events, secondHalf.events), isPruned: firstHalf.isPruned || secondHalf.isPruned}, err
	}
	// The history of a replacement has the same event, and can be in the other half.
	isSelected := map[receipt.ID]bool{}
	for _, id := range ids {
		isSelected[id] = true
	}
	history.events = slices.DeleteFunc(history.events, func(event Event) bool {
		details := &event.Details
		if details.Kind == message.EventStranded && len(details.Receipts) == 1 {
			stranded := &details.Receipts[0].State
			return !isSelected[stranded.ID] || !stranded.Backing.Contains(issuer)
		}
		return details.Kind != message.EventReclaimed || len(details.Inputs) != 1 || len(details.Receipts) != 1 || !isSelected[details.Inputs[0].ID]
	})
	return history, err
}

func (r *Receipt) setRetired(retired label.Set) {
	switch r.Status {
	case message.StatusUnknown:
		r.Retired = retired
	case message.StatusMoved, message.StatusConsumed:
		r.Retired = retired.Intersect(label.NewSet(r.MovedTo))
	}
}
