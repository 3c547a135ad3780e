package sim

import (
	"io"

	"github.com/tevora-clearing/tessera/label"
)

// RunRetirementSeed is RunDishonestSeed with one dishonest ledger, which may stop at any time, and which the real
// command retires while orders, lies and faults continue. Every third seed retires an honest ledger with it, and every second one prunes.
func RunRetirementSeed(seed uint64, trace io.Writer) (coverage Coverage, err error) {
	defer convertPanic(seed, &err)
	d, targets := startDishonestRun(drawRetirementOptions(seed, trace), label.NewSet(0))
	defer d.Close()
	d.isAuthorityKeyFixed = true
	retired := listRetiredLedgers(seed)
	d.RunFor(d.DrawDuration(faultPhase/2, faultPhase))
	if d.drawOneIn(2) {
		d.dropChannels(retired)
		d.RunFor(d.DrawDuration(0, faultPhase/2))
	}
	d.scheduleActions(dishonestOrderCount/2, d.submitRandomOrder)
	d.scheduleActions(maxLieCount, d.submitRandomLie)
	authority := d.beginRetirement(retired...)
	for _, id := range retired {
		if d.drawOneIn(2) {
			d.destroyLedger(id)
		}
	}
	d.Schedule(faultPhase+maxFaultDuration, func() {
		enableRecovery(targets)
		d.startHonestLedgers()
	})
	authority.retireLedgers()
	d.RunFor(faultPhase + maxFaultDuration)
	authority.awaitRecovery()
	return d.Coverage, d.err
}

// RunHonestRetirementSeed retires an honest ledger whose messages to one other ledger are late, or two such ledgers for every third
// seed. Every second seed prunes. The ledgers are destroyed under load, or one keeps trading and is drained, which must undo no order.
func RunHonestRetirementSeed(seed uint64, trace io.Writer) (coverage Coverage, err error) {
	defer convertPanic(seed, &err)
	d, targets := startDishonestRun(drawRetirementOptions(seed, trace), label.Set{})
	defer d.Close()
	retired := listRetiredLedgers(seed)
	d.RunFor(faultPhase + maxFaultDuration)
	enableRecovery(targets)
	d.startHonestLedgers()
	d.scheduleActions(2*dishonestOrderCount, d.submitRandomOrder)
	d.RunFor(d.DrawDuration(0, faultPhase/2))
	restoreChannels := d.dropChannels(retired)
	d.RunFor(d.DrawDuration(0, faultPhase/2))
	d.RunUntil(LivenessTimeout, func() bool { return d.checkSafety() != nil })

	authority := d.beginRetirement(retired...)
	d.Schedule(d.DrawDuration(0, faultPhase), restoreChannels)
	isDrained := len(retired) == 1 && d.drawOneIn(2)
	if isDrained {
		d.Coverage["retirement.Drained"]++
		d.requireNoError(authority.prepareSeal(retired[0], false))
	} else {
		for _, id := range retired {
			d.destroyLedger(id)
		}
	}
	authority.retireLedgers()
	d.RunFor(faultPhase)
	authority.awaitRecovery()
	if isDrained {
		d.requireNoError(d.outcomes.CheckSettlementsAreRegistered(d.retired))
	}
	return d.Coverage, d.err
}

func drawRetirementOptions(seed uint64, trace io.Writer) Options {
	options := drawOptions(seed).WithFrequentCompactions()
	options.Trace, options.Storage.RetentionBytes = trace, int64(seed%2)
	return options
}

func listRetiredLedgers(seed uint64) []label.LedgerID {
	if seed%3 == 2 {
		return []label.LedgerID{0, 1}
	}
	return []label.LedgerID{0}
}

// dropChannels drops the frames from each of senders to one random other ledger.
func (d *dishonestNetwork) dropChannels(senders []label.LedgerID) (remove func()) {
	receivers := map[label.LedgerID]label.LedgerID{}
	for _, sender := range senders {
		receivers[sender] = d.drawMember(d.Ledgers().Subtract(label.NewSet(senders...)))
	}
	return d.DropPackets(func(packet *Packet) bool {
		if packet.Frame == nil {
			return false
		}
		receiver, found := receivers[packet.From.ID.Ledger]
		return found && packet.To.ID.Ledger == receiver
	})
}

// destroyLedger stops the replicas of id. No packet leaves them, even if the end of a fault starts them again.
func (s *Simulation) destroyLedger(id label.LedgerID) {
	s.Tracef("ledger %d is destroyed", id)
	ApplyToNodes(s.Replicas(id), (*Node).Kill)
	s.DropPackets(func(packet *Packet) bool { return packet.From != nil && packet.From.ID.Ledger == id })
}
