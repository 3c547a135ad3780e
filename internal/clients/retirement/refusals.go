package retirement

import (
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// applyRefusals completes the refused orders of retired sources. A Restore goes only to the issuers, so no
// other archive has it, and without it no statement about the receipt's next version applies. It changes no owner.
func (p *planner) applyRefusals() {
	for _, found := range p.known {
		// A remaining source may have pruned the Return that its Restore is parked behind.
		if found.Kind == message.KindRestore && p.remaining.Contains(found.Author) && p.retired.Contains(found.Order.Header.Destination) {
			p.applyReturn(found, selectStatesAt(found.Author, found.States))
		}
		for source := range found.Order.Sources().Intersect(p.retired).All() {
			states, destination := selectStatesAt(source, found.States), found.Order.Header.Destination
			restore := buildStatement(message.KindRestore, source, found.OrderID, found.Order, states, nil)
			if !restore.producesAny(p.isAttested) {
				continue
			}
			if found.isHypothetical {
				p.applyStatement(buildStatement(message.KindExport, source, found.OrderID, found.Order, states, found.Signatures))
			}
			// A remaining ledger's Return is parked until its Export is relayed, which a dry run only plans.
			if p.retired.Contains(destination) || p.isDryRun {
				p.applyReturn(found, states)
			}
			p.applyStatement(restore)
		}
	}
}

// applyReturn applies the Return of states by the destination of the order in found.
func (p *planner) applyReturn(found *statement, states []receipt.State) {
	returned := buildStatement(message.KindReturn, found.Order.Header.Destination, found.OrderID, found.Order, states, nil)
	returned.Reason = message.ReasonDestinationFaulty
	p.applyStatement(returned)
}
