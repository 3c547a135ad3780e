package retirement

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// planner applies the known statements of retired ledgers to the scanned registries, as the
// issuers will, and so finds those to relay and their order.
type planner struct {
	*run
	// known holds the statements of all archives and claims.
	known []*statement
	// states holds the supplied states and the inputs of known, by digest. attestedStates omits those that only a SuppliedOrder has.
	states, attestedStates map[receipt.Digest]receipt.State
	// archived holds the retired ledgers' statements, and the Settles that follow from them.
	archived []*statement
	relays   map[label.LedgerID][]reclaim.Statement
	// unproven holds the statements for which no witness has verified.
	unproven map[*statement]bool
	// unverifiable holds those of unproven that may be true: a witness was pruned during the run, or its key is revoked.
	unverifiable []*statement
}

func newPlanner(r *run) *planner {
	p := &planner{run: r, relays: map[label.LedgerID][]reclaim.Statement{}, states: maps.Clone(r.suppliedStates), unproven: map[*statement]bool{}}
	p.known = slices.Clone(r.survivingExports)
	for ledger := range r.remaining.All() {
		scan := r.scans[ledger]
		p.known = append(p.known, slices.Concat(scan.statements, scan.orderStatements, scan.sharedStatements)...)
	}
	slices.Reverse(p.known) // Older statements enable newer ones.
	p.archived = slices.DeleteFunc(slices.Clone(p.known), func(found *statement) bool { return !r.retired.Contains(found.Author) })
	for _, trade := range r.trades {
		p.known = append(p.known, trade.settle)
	}
	p.addStates(p.known)
	p.attestedStates = maps.Clone(p.states)
	p.addStates(r.orders)
	p.known = append(p.known, r.orders...)
	p.archived = append(p.archived, p.completeSettles()...)
	r.findAppliedTrades()
	return p
}

func (p *planner) addStates(statements []*statement) {
	for _, found := range statements {
		for _, step := range found.Steps {
			for _, state := range step.States {
				p.states[state.Digest()] = state
			}
		}
	}
}

func (p *planner) isAttested(digest receipt.Digest) bool {
	_, found := p.attestedStates[digest]
	return found
}

// completeSettles returns the Settle of every known item of each order that a record, an output or a source
// shows to be settled. An issuer's own copy has only that issuer's items, or only the order ID.
func (p *planner) completeSettles() (settles []*statement) {
	type settlement struct {
		orderID receipt.OrderID
		author  label.LedgerID
	}
	witnesses, undecided := map[settlement][]witness{}, p.collectUndecidedOrders()
	stateWitnesses, registeredOutputs := p.collectStateWitnesses(), p.collectRegisteredOutputs()
	for _, found := range p.known {
		order := undecided[found.OrderID]
		// An open order may get its transit digests only from a relay of this plan.
		if !found.Kind.IsStatement() || order == nil && (!found.isOpen || !p.retired.Contains(found.Order.Header.Destination)) {
			continue
		}
		key, settle := settlement{found.OrderID, found.Order.Header.Destination}, buildSettle(found, p.states)
		hasOutput := registeredOutputs[outputKey{found.OrderID.Origin(), key.author}]
		if order != nil && (hasOutput || p.hasProvenOutput(settle) || p.isSettledAtSource(found.OrderID, order)) {
			witnesses[key] = []witness{{isInferred: true}}
		} else if settle != nil {
			witnesses[key] = append(witnesses[key], settle.selectOutputWitnesses(stateWitnesses)...)
		}
	}
	for _, found := range p.archived {
		if found.isSettlement() {
			key := settlement{found.OrderID, found.Author}
			witnesses[key] = append(witnesses[key], found.witnesses...)
		}
	}
	for _, found := range p.known {
		key := settlement{found.OrderID, found.Order.Header.Destination}
		if !found.Kind.IsStatement() || witnesses[key] == nil {
			continue
		}
		settle := buildSettle(found, p.states)
		if settle != nil {
			settle.witnesses = witnesses[key]
			settles = append(settles, settle)
		}
		if found.Order.IsComplete() {
			delete(witnesses, key)
		}
	}
	return settles
}

// collectStateWitnesses returns, by digest, the records in which a retired ledger names one of its own states as an input.
// Such a state exists only if that ledger has settled the order that produces it.
func (p *planner) collectStateWitnesses() map[receipt.Digest][]witness {
	witnesses := map[receipt.Digest][]witness{}
	for _, found := range p.archived {
		for index := range found.States {
			if state := &found.States[index]; state.Controller == found.Author {
				digest := state.Digest()
				witnesses[digest] = append(witnesses[digest], found.witnesses...)
			}
		}
	}
	return witnesses
}

// outputKey is common to all outputs of one order.
type outputKey struct {
	origin     receipt.Origin
	controller label.LedgerID
}

// collectRegisteredOutputs returns the keys of the states in pruned issuers' registries. Unlike hasProvenOutput, they need no item of the order.
func (p *planner) collectRegisteredOutputs() map[outputKey]bool {
	keys := map[outputKey]bool{}
	for issuer := range p.listPrunedLedgers().All() {
		for _, preimage := range p.scans[issuer].registry {
			keys[outputKey{preimage.State.Origin, preimage.State.Controller}] = true
		}
	}
	return keys
}

// hasProvenOutput reports whether a holder has proven an output of settle, which may be nil, or an
// issuer has registered one and pruned the record. Any other issuer must prove its record.
func (p *planner) hasProvenOutput(settle *statement) bool {
	return settle != nil && (settle.producesAny(func(digest receipt.Digest) bool { return p.heldDigests[digest] }) ||
		slices.ContainsFunc(p.listPrunedLedgers().Members(), func(issuer label.LedgerID) bool { return p.scans[issuer].hasOutputOf(settle) }))
}

// buildSettle returns the Settle of those items of source whose inputs are all in states, or nil.
func buildSettle(source *statement, states map[receipt.Digest]receipt.State) *statement {
	order := source.Order
	var indexes []int
	var inputStates []receipt.State
	for index, item := range order.Items {
		lacksState := slices.ContainsFunc(item.Inputs, func(input receipt.Input) bool { return !input.Matches(new(states[input.Digest])) })
		if lacksState {
			continue
		}
		indexes = append(indexes, index)
		for _, input := range item.Inputs {
			inputStates = append(inputStates, states[input.Digest])
		}
	}
	if len(indexes) < len(order.Items) {
		if len(indexes) == 0 || !order.IsComplete() {
			return nil
		}
		order = (&receipt.ItemSelector{Order: &source.Order.Order}).SelectItems(indexes)
	}
	return buildStatement(message.KindSettle, order.Header.Destination, source.OrderID, order, inputStates, nil)
}

// planRelays applies proven trades only while no archived statement applies, so a holder's proof never
// overrides an archive. It infers refusals after them, so that none overrides a settlement. An Export that only a remaining ledger attests comes last.
func (p *planner) planRelays(ctx context.Context) error {
	for previousCount := -1; previousCount < p.report.RelayedCount; {
		previousCount = p.report.RelayedCount
		for _, found := range p.archived {
			err := p.maybeApplyArchived(ctx, found)
			if err != nil {
				return err
			}
		}
		for _, applyStatements := range []func(){p.applyProvenTrades, p.applyRefusals, p.applyPrunedExports} {
			if previousCount == p.report.RelayedCount {
				applyStatements()
			}
		}
	}
	return nil
}

func (p *planner) canApply(found *statement) bool {
	return slices.ContainsFunc(found.Steps, func(step transition.Step) bool { return !p.selectIssuers(found, &step).IsEmpty() })
}

func (p *planner) maybeApplyArchived(ctx context.Context, found *statement) error {
	if p.unproven[found] || !p.canApply(found) {
		return nil
	}
	for _, next := range found.witnesses {
		switch isProven, err := p.verifyWitness(ctx, &next); {
		case isProven:
			p.applyStatement(found)
			return nil
		case err == nil:
			p.ReportProgress("Ledger %d cannot prove a message of ledger %d in its block %d. It is ignored.", next.ledger, found.Author, next.record.Height)
		case errors.Is(err, errPrunedRecord) || errors.Is(err, reclaim.ErrRevokedRelay):
			p.ReportProgress("Ledger %d can no longer prove a message of ledger %d about order %v: %v.", next.ledger, found.Author, found.OrderID, err)
			p.unverifiable = append(p.unverifiable, found)
		default:
			return fmt.Errorf("%s: verify a message in block %d: %w", p.Keyring.Manifest().DescribeLedger(next.ledger), next.record.Height, err)
		}
	}
	p.unproven[found] = true
	return nil
}

var errPrunedRecord = errors.New("its block was pruned during the search")

func (p *planner) verifyWitness(ctx context.Context, unverified *witness) (bool, error) {
	if unverified.isInferred || unverified.isVerified {
		return true, nil
	}
	isProven, err := p.Network.VerifyRecord(ctx, unverified.ledger, &unverified.record)
	if scan := p.scans[unverified.ledger]; err != nil && scan.detectPruning(ctx, unverified.record.Height) {
		scan.firstTime = receipt.Never
		return false, errPrunedRecord
	}
	return isProven, err
}

// selectIssuers returns the issuers at which step applies now.
func (p *planner) selectIssuers(source *statement, step *transition.Step) label.Set {
	issuers := collectIssuers(step.States).Intersect(p.remaining)
	for index := range step.States {
		for issuer := range step.States[index].Backing.Issuers().Intersect(issuers).All() {
			if step.Err != nil || p.scans[issuer].registry[step.Consumed[index]] == nil {
				issuers.Remove(issuer)
			}
		}
	}
	if issuers.IsEmpty() || source.Kind != message.KindExport {
		return issuers
	}
	signed := &source.Signatures[source.AppendSignatureIndexes(nil, step)[0]]
	if !signature.Verify(p.Keyring.Verifier(), signing.Item{PublicKey: signed.Owner, Digest: source.OrderID, Signature: signed.Signature}) {
		return label.Set{}
	}
	return issuers
}

// producedForms omits the statements that produce reclaim.FormState.
var producedForms = map[message.Kind]reclaim.Form{message.KindExport: reclaim.FormTransit, message.KindReturn: reclaim.FormReturned}

// applyStatement returns the issuers at which a step has applied.
func (p *planner) applyStatement(applied *statement) (receivers label.Set) {
	var encoded []byte
	for _, step := range applied.Steps {
		issuers := p.selectIssuers(applied, &step)
		if encoded == nil && !issuers.IsEmpty() {
			relayed := applied.Message
			relayed.Labels = nil // Issuers ignore them, and they can exceed the size of a request.
			encoded = relayed.AppendTo(nil)
		}
		if len(encoded) > maxRelayBytes {
			p.ReportProgress("A statement of ledger %d has %d bytes, more than any valid order gives. It is ignored.", applied.Author, len(encoded))
			return receivers
		}
		receivers = receivers.Union(issuers)
		for issuer := range issuers.All() {
			registry := p.scans[issuer].registry
			for _, digest := range step.Consumed {
				delete(registry, digest)
			}
			for index := range step.Outputs {
				if step.Outputs[index].Backing.Contains(issuer) {
					registry[step.Produced[index]] = applied.newPreimage(producedForms[applied.Kind], &step.Outputs[index], step.Position)
					p.scans[issuer].noteDigest(step.Produced[index])
				}
			}
		}
	}
	for issuer := range receivers.All() {
		p.scans[issuer].noteStatement(applied)
		p.relays[issuer] = append(p.relays[issuer], reclaim.Statement{Author: applied.Author, Message: encoded})
		p.report.RelayedCount++
	}
	return receivers
}
