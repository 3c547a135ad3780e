package retirement

import (
	"context"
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
	// archived holds the retired ledgers' statements, and the Settles that follow from them.
	archived []*statement
	trades   []tradeStatements
	relays   map[label.LedgerID][]reclaim.Statement
	// appliedCount counts the statements in relays.
	appliedCount int
}

type tradeStatements struct{ export, settle *statement }

func newPlanner(r *run) *planner {
	p := &planner{run: r, relays: map[label.LedgerID][]reclaim.Statement{}}
	var known []*statement
	for ledger := range r.remaining.All() {
		known = append(append(known, r.scans[ledger].statements...), r.scans[ledger].orderStatements...)
	}
	slices.Reverse(known) // Older statements enable newer ones.
	p.archived = slices.DeleteFunc(slices.Clone(known), func(found *statement) bool { return !r.retired.Contains(found.Author) })
	for _, trade := range r.ProvenTrades {
		export, settle := trade.buildStatements(r.Keyring.Network())
		if r.retired.Contains(settle.Author) {
			p.trades, known = append(p.trades, tradeStatements{export, settle}), append(known, settle)
		}
	}
	p.archived = append(p.archived, completeSettles(p.archived, known)...)
	return p
}

// completeSettles returns the Settle of every known item of each order that archived shows to be
// settled. An issuer's own copy has only that issuer's items, or only the order ID.
func completeSettles(archived, known []*statement) (settles []*statement) {
	type settlement struct {
		orderID receipt.OrderID
		author  label.LedgerID
	}
	witnesses := map[settlement][]witness{}
	for _, found := range archived {
		if found.Kind == message.KindSettle || found.Kind == message.KindSettleNotice {
			key := settlement{found.OrderID, found.Author}
			witnesses[key] = append(witnesses[key], found.witnesses...)
		}
	}
	states := map[receipt.Digest]receipt.State{}
	for _, found := range known {
		for _, step := range found.Steps {
			for index, state := range step.States {
				states[step.Item.Inputs[step.Position.Index+index].Digest] = state
			}
		}
	}
	for _, found := range known {
		key := settlement{found.OrderID, found.Order.Header.Destination}
		if !found.Kind.IsStatement() || witnesses[key] == nil {
			continue
		}
		settle := buildSettle(found, states)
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

// planRelays applies proven trades only while no archived statement applies, so a holder's proof never overrides an archive.
func (p *planner) planRelays(ctx context.Context) (map[label.LedgerID][]reclaim.Statement, error) {
	for previousCount := -1; previousCount < p.appliedCount; {
		previousCount = p.appliedCount
		for _, found := range p.archived {
			err := p.maybeApplyArchived(ctx, found)
			if err != nil {
				return nil, err
			}
		}
		if previousCount == p.appliedCount {
			p.applyProvenTrades()
		}
	}
	p.report.RelayedCount += p.appliedCount
	return p.relays, nil
}

func (p *planner) applyProvenTrades() {
	for _, trade := range p.trades {
		p.applyStatement(trade.export)
		// Settling only some items would give a party both sides of a swap whose own input it has spent.
		isPartial := slices.ContainsFunc(trade.settle.Steps, func(step transition.Step) bool {
			return p.selectIssuers(trade.settle, &step) != collectIssuers(step.States).Intersect(p.remaining)
		})
		if !isPartial {
			p.applyStatement(trade.settle)
		}
	}
}

func (p *planner) maybeApplyArchived(ctx context.Context, found *statement) error {
	canApply := slices.ContainsFunc(found.Steps, func(step transition.Step) bool { return !p.selectIssuers(found, &step).IsEmpty() })
	for ; canApply && len(found.witnesses) > 0; found.witnesses = found.witnesses[1:] {
		first := &found.witnesses[0]
		isProven, err := p.Network.VerifyRecord(ctx, first.ledger, &first.record)
		if isProven {
			p.applyStatement(found)
		}
		if isProven || err != nil {
			return err
		}
		p.ReportProgress("Ledger %d cannot prove a message of ledger %d in its block %d. It is ignored.", first.ledger, found.Author, first.record.Height)
	}
	return nil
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
	signed := &source.Signatures[step.SignatureIndex]
	if !signature.Verify(p.Keyring.Verifier(), signing.Item{PublicKey: signed.Owner, Digest: source.OrderID, Signature: signed.Signature}) {
		return label.Set{}
	}
	return issuers
}

// producedForms omits the statements that produce reclaim.FormState.
var producedForms = map[message.Kind]reclaim.Form{message.KindExport: reclaim.FormTransit, message.KindReturn: reclaim.FormReturned}

func (p *planner) applyStatement(applied *statement) {
	var receivers label.Set
	for _, step := range applied.Steps {
		issuers := p.selectIssuers(applied, &step)
		receivers = receivers.Union(issuers)
		for issuer := range issuers.All() {
			registry := p.scans[issuer].registry
			for _, digest := range step.Consumed {
				delete(registry, digest)
			}
			for index := range step.Outputs {
				if step.Outputs[index].Backing.Contains(issuer) {
					registry[step.Produced[index]] = applied.newPreimage(producedForms[applied.Kind], &step.Outputs[index], step.Position)
				}
			}
		}
	}
	for issuer := range receivers.All() {
		relayed := applied.Message
		relayed.Labels = nil // Issuers ignore them, and they can exceed the size of a request.
		p.relays[issuer] = append(p.relays[issuer], reclaim.Statement{Author: applied.Author, Message: relayed.AppendTo(nil)})
		p.appliedCount++
	}
}
