package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// RunHonestRetirementSeed retires an honest ledger whose messages to one issuer are late, in a network that
// prunes for every second seed. The ledger is destroyed and all claims are given, or it keeps trading and
// is drained. At the end, each owner must hold exactly what the settled orders have left it.
func RunHonestRetirementSeed(seed uint64, trace io.Writer) (coverage Coverage, err error) {
	defer convertPanic(seed, &err)
	const retired = 0
	options := drawOptions(seed).WithFrequentCompactions()
	options.Trace, options.Storage.RetentionBytes = trace, int64(seed%2)
	options.Policies = slices.Repeat([]proof.Policies{proof.DefaultPolicies()}, dishonestLedgerCount)
	d, targets := startDishonestRun(options, label.Set{})
	defer d.Close()
	d.RunFor(d.DrawDuration(faultPhase/2, faultPhase))
	d.scheduleActions(dishonestOrderCount, d.submitRandomOrder)
	receiver, isCutOff := label.LedgerID(1+d.Random.IntN(dishonestLedgerCount-1)), true
	d.DropPackets(func(packet *Packet) bool {
		return isCutOff && packet.Frame != nil && packet.From.ID.Ledger == retired && packet.To.ID.Ledger == receiver
	})
	d.RunFor(faultPhase + maxFaultDuration)
	enableRecovery(targets)
	d.startHonestLedgers()
	d.scheduleActions(dishonestOrderCount, d.submitRandomOrder)
	d.RunFor(d.DrawDuration(0, faultPhase))
	d.RunUntil(LivenessTimeout, func() bool { return d.checkSafety() != nil })

	network := d.beginRetirement(retired)
	isDestroyed := seed/2%2 == 0
	if isDestroyed {
		ApplyToNodes(d.Replicas(retired), (*Node).Kill)
	}
	d.Schedule(d.DrawDuration(0, faultPhase), func() { isCutOff = false })
	network.retireLedger(retired)
	d.RunFor(faultPhase)
	d.WaitUntil(LivenessTimeout, func() error {
		return errors.Join(d.checkConvergence(), soundness.CheckMetalIsLive(d.checkSafety()), d.checkOwners())
	})
	return d.Coverage, d.err
}

// beginRetirement excludes an honest ledger from the soundness statement.
func (d *dishonestNetwork) beginRetirement(retired label.LedgerID) *authorityNetwork {
	d.honest.Remove(retired)
	d.chains[retired].isRetired = true
	return &authorityNetwork{d, d.elapsed + retirementTimeout}
}

func (a *authorityNetwork) newCommand(retired label.LedgerID) (retirement.Config, *proof.Retirement) {
	config := retirement.Config{Network: a, Keyring: a.Client.keyring, MaxConcurrency: 1, ReportProgress: a.Tracef}
	return config, proof.NewRetirement(AuthoritySigner(), a.Manifest.Network, retired, "simulated")
}

func (a *authorityNetwork) prepareSeal(config *retirement.Config, signed *proof.Retirement, isForced bool) error {
	return retirement.PrepareSeal(context.Background(), *config, a, signed, isForced)
}

// retireLedger repeats the command until it ends.
func (a *authorityNetwork) retireLedger(retired label.LedgerID) (report retirement.Report) {
	config, signed := a.newCommand(retired)
	err := a.prepareSeal(&config, signed, false)
	for isDone := err != nil; !isDone; isDone = !errors.Is(err, errInterrupted) {
		report, err = retirement.RetireLedger(context.Background(), config, signed)
	}
	if err != nil {
		a.Failf("retire ledger %d: %v", retired, err)
	}
	return report
}

func (d *dishonestNetwork) listSettledOrders(ledger label.LedgerID) []*knownOrder {
	isSettled := map[receipt.OrderID]bool{}
	for _, event := range d.Events(ledger) {
		isSettled[event.ID] = isSettled[event.ID] || event.Kind == message.EventSettled
	}
	return slices.DeleteFunc(slices.Clone(d.orders), func(order *knownOrder) bool { return !isSettled[order.id] })
}

// checkOwners compares each owner's live metal of each honest issuer with the sum of all issuances and settlements.
func (d *dishonestNetwork) checkOwners() error {
	differences := map[string]int64{}
	addState := func(state *receipt.State, sign int64) {
		for _, share := range state.Backing {
			if d.honest.Contains(share.Issuer) {
				differences[fmt.Sprintf("owner %.8s of issuer %d", state.Owner, share.Issuer)] += sign * int64(share.Quantity)
			}
		}
	}
	for ledger := range d.Ledgers().All() {
		for _, event := range d.Events(ledger) {
			for _, view := range event.Receipts {
				if event.Kind == message.EventIssued || event.Kind == message.EventSettled {
					addState(&view.State, -1)
				}
			}
		}
		for _, order := range d.listSettledOrders(ledger) {
			for _, state := range order.states {
				addState(&state, 1)
			}
		}
	}
	for _, current := range d.checkSafety() {
		current.ScanReceipts(0, func(view *message.ReceiptView) bool {
			addState(&view.State, 1)
			return true
		})
	}
	maps.DeleteFunc(differences, func(_ string, difference int64) bool { return difference == 0 })
	if len(differences) > 0 {
		return fmt.Errorf("the holdings differ from the settled orders by %v", differences)
	}
	return nil
}
