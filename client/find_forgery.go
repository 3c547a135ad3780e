package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// provenanceTimeout is how long a search waits for the archives that explain conflicting records.
const provenanceTimeout = 3 * time.Second

// readSlots returns all records that ledger has under the ID of view, its answer to a read.
func (c *Client) readSlots(ctx context.Context, ledger label.LedgerID, view message.ReceiptView) (records []Receipt, err error) {
	id, views := view.State.ID, []message.ReceiptView{view}
	if view.Slot != receipt.NoSlot {
		keys := []receipt.ID{id.ComputeSlotKey(receipt.PrimarySlot)}
		for issuer := range label.NewRangeSet(c.keyring.LedgerCount()).All() {
			keys = append(keys, id.ComputeSlotKey(receipt.GetIssuerSlot(issuer)))
		}
		views, err = c.readRecords(ctx, ledger, keys...)
	}
	for _, view := range views {
		if view.Status != message.StatusUnknown && view.State.ID == id {
			records = append(records, Receipt{ReceiptView: view, Ledger: ledger})
		}
	}
	return records, err
}

// readAllSlots returns all records that ledger has under each of ids. call has the context and the options.
func (c *Client) readAllSlots(call *readCall, ledger label.LedgerID, ids ...receipt.ID) ([][]Receipt, error) {
	// Most ledgers of a search have no record, and a view for each would dominate its memory.
	ctx := call.ctx
	call.knownIndexes = []int{}
	views, err := c.readViews(ledger, ids, call)
	records := make([][]Receipt, len(ids))
	for index := 0; err == nil && index < len(views); index++ {
		records[call.knownIndexes[index]], err = c.readSlots(ctx, ledger, views[index])
	}
	return records, err
}

// maybeReplaceForgery replaces view, the answer of ledger to a read, if that is
// a forgery and ledger also has the real record of its ID.
func (c *Client) maybeReplaceForgery(ctx context.Context, ledger label.LedgerID, view *message.ReceiptView) error {
	if view.Slot == receipt.NoSlot {
		return nil
	}
	records, answered, err := c.readAllLedgers(ctx, []receipt.ID{view.State.ID}, label.NewSet(ledger))
	if err != nil {
		return err
	}
	if !answered.Contains(ledger) {
		return fmt.Errorf("%w: ledger %d did not list its records of receipt %v", ErrUnavailable, ledger, view.State.ID)
	}
	credible, _, err := c.separateForgeries(ctx, records[0], answered)
	credible = slices.DeleteFunc(credible, func(record Receipt) bool { return record.Ledger != ledger })
	if len(credible) > 1 {
		return fmt.Errorf("%w: ledger %d has %d records of receipt %v that may be real", ErrDuplicateReceipt, ledger, len(credible), view.State.ID)
	}
	if len(credible) == 1 {
		*view = credible[0].ReceiptView
	}
	return err
}

func (c *Client) completeAmbiguousRead(call *readCall) {
	for _, index := range call.ambiguousIndexes {
		if err := c.maybeReplaceForgery(call.ctx, call.ledger, &call.views[index]); err != nil {
			call.runCallback(nil, err)
			return
		}
	}
	c.completeTaint(call)
}

// mayHaveVariant reports whether the tombstone record may belong to the variant of state.
func (record *Receipt) mayHaveVariant(state *receipt.State) bool {
	return record.Variant == 0 || record.Variant == state.ComputeVariant(record.Ledger)
}

func (record *Receipt) hasSameSlot(other Receipt) bool {
	return record.Ledger == other.Ledger && max(record.Slot, receipt.PrimarySlot) == max(other.Slot, receipt.PrimarySlot)
}

func isFinal(record Receipt) bool { return record.Status >= message.StatusConsumed }

// contradicts reports whether record and other cannot belong to one receipt, or were read at different times.
func (record *Receipt) contradicts(other Receipt) bool {
	switch {
	case record.Slot != receipt.NoSlot:
		return true
	case record.Ledger == other.Ledger:
		return false
	case isFinal(*record):
		isEarlierStep := other.Status == message.StatusMoved && other.State.Version <= record.State.Version
		isSameStep := record.Status == message.StatusConsumed && !isActive(other) &&
			other.State.Version == record.State.Version && other.MovedTo == record.MovedTo
		return !isEarlierStep && !isSameStep
	}
	return record.Status.IsLive() && other.Status.IsLive() && !record.State.HasSameAsset(&other.State)
}

// separateForgeries divides the records of one ID. If they contradict each other, it asks
// the archives which kind and backing the ID was created with.
func (c *Client) separateForgeries(ctx context.Context, records []Receipt, answered label.Set) (credible, forged []Receipt, err error) {
	if !slices.ContainsFunc(records, func(record Receipt) bool { return slices.ContainsFunc(records, record.contradicts) }) {
		return records, nil, nil
	}
	archives := c.readProvenance(ctx, records, answered)
	ranks := make([]provenanceRank, len(records))
	for index := range records {
		ranks[index] = archives.rankRecord(&records[index])
		if archives.isFinalAtIssuer(&records[index], records) {
			ranks[index] = rankInvented
		}
	}
	for index, record := range records {
		if ranks[index] == slices.Max(ranks) {
			credible = append(credible, record)
		} else {
			forged = append(forged, record)
		}
	}
	return credible, forged, c.checkFinalRecords(ctx, credible, archives, answered)
}

// provenanceRank says how far the archives support a kind and backing under one ID.
type provenanceRank int

const (
	// rankInvented is that of a state that a ledger exported without having received or created it.
	rankInvented provenanceRank = iota
	// rankFaultyOrigin means that only a faulty ledger may have created it.
	rankFaultyOrigin
	rankCredible
)

// provenance holds what the archives say about one ID. A dishonest ledger can add
// states and so raise a forgery's rank, but cannot lower that of the real receipt.
type provenance struct {
	states []rankedState
	// isSpent holds the exported versions.
	isSpent map[listing.HeldVersion]bool
	// The unavailable and pruned ledgers may have further events.
	unavailable, pruned, faulty label.Set
}

type rankedState struct {
	receipt.State
	rank provenanceRank
}

func (c *Client) readProvenance(ctx context.Context, records []Receipt, answered label.Set) *provenance {
	ctx, cancel := context.WithTimeout(ctx, provenanceTimeout)
	defer cancel()
	id := records[0].State.ID
	var holders label.Set
	for index := range records {
		holders.Add(records[index].Ledger)
	}
	responses := callLedgers(holders, func(ledger label.LedgerID) (ledgerHistory, error) {
		return c.readHistory(ctx, ledger, []receipt.ID{id})
	})
	_, _ = c.waitForTaint(ctx, holders, label.Set{}) // An unknown fault can only leave a forgery among the credible records.
	p := &provenance{
		isSpent: map[listing.HeldVersion]bool{}, faulty: c.faults.getProvenFaults(),
		unavailable: c.keyring.RemainingLedgers().Subtract(answered), pruned: c.keyring.RetiredLedgers(),
	}
	var events []Event
	for range cap(responses) {
		response := <-responses
		events = append(events, response.value.events...)
		if response.err != nil {
			p.unavailable.Add(response.ledger)
		} else if response.value.isPruned {
			p.pruned.Add(response.ledger)
		}
	}
	for index := range events {
		p.addEvent(id, &events[index])
	}
	return p
}

func (p *provenance) addEvent(id receipt.ID, event *Event) {
	for _, version := range event.Details.Versions {
		if event.Details.Kind == message.EventExported {
			p.isSpent[listing.HeldVersion{ReceiptVersion: version, Controller: event.Ledger}] = true
		}
	}
	for _, view := range event.Details.Receipts {
		if !view.Status.IsLive() || view.State.ID != id || view.State.Controller != event.Ledger {
			continue
		}
		rank := p.rankMissingEvents(event.Ledger)
		for _, input := range event.Details.Inputs {
			rank = max(rank, p.rankMissingEvents(input.Source))
		}
		if view.State.Version == 0 {
			rank = p.rankCreator(event.Ledger)
		}
		p.states = append(p.states, rankedState{view.State, rank})
	}
}

func (p *provenance) rankCreator(ledger label.LedgerID) provenanceRank {
	if p.faulty.Contains(ledger) {
		return rankFaultyOrigin
	}
	return rankCredible
}

// rankMissingEvents returns the highest rank that the unread events of ledger can give.
func (p *provenance) rankMissingEvents(ledger label.LedgerID) provenanceRank {
	if p.unavailable.Contains(ledger) || p.pruned.Contains(ledger) {
		return p.rankCreator(ledger)
	}
	return rankInvented
}

// listStates returns the state of record or, for a tombstone, those that it may have replaced.
func (p *provenance) listStates(record *Receipt) (states []receipt.State) {
	if record.Status.IsLive() {
		return []receipt.State{record.State}
	}
	// The destination of a merge or split never controlled the input.
	isDestination := record.Status == message.StatusConsumed && record.MovedTo == record.Ledger
	for _, state := range p.states {
		if state.Version == record.State.Version && (state.Controller == record.Ledger || isDestination) && record.mayHaveVariant(&state.State) {
			states = append(states, state.State)
		}
	}
	return states
}

func (p *provenance) rankRecord(record *Receipt) provenanceRank {
	rank := p.rankMissingEvents(record.Ledger)
	for _, own := range p.listStates(record) {
		for index := range p.states {
			if own.HasSameAsset(&p.states[index].State) {
				rank = max(rank, p.states[index].rank)
			}
		}
	}
	return rank
}

// isFinalAtIssuer reports whether record is live although one of its issuers has consumed or redeemed the receipt.
func (p *provenance) isFinalAtIssuer(record *Receipt, records []Receipt) bool {
	return slices.ContainsFunc(records, func(final Receipt) bool {
		return isFinal(final) && record.State.Backing.Contains(final.Ledger) && !p.faulty.Contains(final.Ledger) &&
			slices.ContainsFunc(p.listStates(&final), func(state receipt.State) bool { return state.HasSameAsset(&record.State) })
	})
}

// checkFinalRecords returns an error if a consumed or redeemed receipt is as credible as a record
// with another kind or backing, or as an ACTIVE one that no issuer has registered. A tombstone
// has no label that could decide between them.
func (c *Client) checkFinalRecords(ctx context.Context, credible []Receipt, archives *provenance, answered label.Set) error {
	for _, final := range credible {
		finalStates := archives.listStates(&final)
		if !isFinal(final) || len(finalStates) != 1 || archives.faulty.Contains(final.Ledger) {
			continue
		}
		for _, other := range credible {
			states := archives.listStates(&other)
			isOtherAsset := len(states) == 1 && !states[0].HasSameAsset(&finalStates[0])
			if isOtherAsset || isActive(other) && !archives.mayBeSpent(&other) && !c.isRegistered(ctx, &other.State, answered) {
				return fmt.Errorf("%w: receipt %v is %v at ledger %d and %v at ledger %d",
					ErrDuplicateReceipt, final.State.ID, final.Status, final.Ledger, other.Status, other.Ledger)
			}
		}
	}
	return nil
}

// mayBeSpent reports whether the ledger of record may have exported it since it was read.
func (p *provenance) mayBeSpent(record *Receipt) bool {
	return p.unavailable.Contains(record.Ledger) || p.isSpent[listing.HeldVersion{ReceiptVersion: listing.GetVersion(&record.ReceiptView), Controller: record.Ledger}]
}
