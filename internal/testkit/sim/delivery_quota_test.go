package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/diskguard"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

func TestDishonestLedgerCannotFillTheDiskReserve(t *testing.T) {
	t.Parallel()
	const reserveBytes, floodCount, floodSize = 2 << 20, 20, 1000
	options, isShort := DefaultOptions(1), false
	options.LedgerCount, options.Storage.SegmentBytes = incidentLedgerCount, 4<<20
	var d *dishonestNetwork
	getLoggedBytes := func() int64 { return int64(d.Replicas(incidentIssuer)[3].Status().PayloadBytesCommitted) }
	// The first leader has enough space, and the next one announces that it has none.
	options.ConfigureReplica = func(node *Node, config *replica.Config, host replica.Host) replica.Host {
		config.CheckStorage = func(int64) error {
			if !isShort || node.ID.Ledger != incidentIssuer || node.ID.Index == 0 {
				return nil
			} else if node.ID.Index == 1 {
				return diskguard.SpaceError{}
			}
			return diskguard.SpaceError{FreeBytes: reserveBytes}
		}
		return host
	}
	d = newDishonestNetwork(options, label.NewSet(incidentLiar))
	t.Cleanup(d.Close)
	i := incident{dishonestNetwork: d, scenario: scenario{d.Simulation, t}}
	state := i.moveReceipt(d.issueReceipts(incidentIssuer, 1)[0], firstHolder)
	isShort = true
	for range floodCount {
		d.RunFor(time.Second)
		i.commitLie(byzantine.Lie{Flood: byzantine.Flood{Issuer: incidentIssuer, Destination: incidentIssuer, Count: floodSize}})
	}
	i.moveReceipt(state, incidentIssuer)
	i.scenario.expect(getLoggedBytes() < reserveBytes, "the ledger has logged %d bytes, expected under its reserve of %d", getLoggedBytes(), reserveBytes)

	isShort = false
	d.RunFor(20 * time.Second)
	count := i.findCurrentLedger(incidentIssuer).CountRecords().ParkedSteps
	i.scenario.expect(count >= floodCount*floodSize, "%d steps are parked after the shortage, expected at least %d", count, floodCount*floodSize)
}

// padDeliveries makes liar send each new delivery of its ledger to receiver first, with all earlier batches in front.
func (s scenario) padDeliveries(liar *Node, receiver label.LedgerID) (paddedBytes *int) {
	var first *proof.Delivery
	var batches []proof.Batch
	paddedBytes = new(int)
	s.AddRule(func(p *Packet) {
		if len(p.Frame) == 0 || p.Frame[0] != replica.FrameDelivery || p.From == liar || p.From.ID.Ledger != liar.ID.Ledger || p.To.ID.Ledger != receiver {
			return
		}
		delivery, err := proof.ParseDelivery(slices.Clone(p.Frame[1:]))
		if err != nil || len(delivery.Batches) == 0 || delivery.FirstSequence != uint64(len(batches)) {
			return
		}
		if first == nil {
			first = delivery
		}
		batches = append(batches, delivery.Batches...)
		delivery.FirstSequence, delivery.Previous, delivery.Batches = 0, first.Previous, batches
		frame := delivery.AppendTo([]byte{replica.FrameDelivery})
		*paddedBytes += len(frame)
		p.Delay += 100 * time.Millisecond
		s.SendFrame(liar, p.To.ID, frame)
	})
	return paddedBytes
}

func TestLyingReplicaCannotExhaustItsLedgersQuota(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "Kind:Refused .* Reason:expired", checkPaddedDeliveriesUseNoQuota)
}

func checkPaddedDeliveriesUseNoQuota(t *testing.T) {
	const reserveBytes = 4 << 20
	options := DefaultOptions(1)
	options.ConfigureReplica = func(node *Node, config *replica.Config, host replica.Host) replica.Host {
		if node.ID.Ledger == destination {
			config.CheckStorage = func(int64) error { return diskguard.SpaceError{FreeBytes: reserveBytes} }
		}
		return host
	}
	runScenario(t, options, func(s scenario) {
		paddedBytes := s.padDeliveries(s.Replicas(issuer)[3], destination)
		// The quota omits the padding under two leaders.
		for range proof.ReplicaCount {
			for _, state := range s.Issue(issuer, 40) {
				s.moveReceipt(state, destination)
			}
			heal := s.Partition(s.FindLeader(destination))
			s.moveReceipt(s.issueReceipt(issuer), destination)
			heal()
			s.RunFor(5 * time.Second)
		}
		s.expect(*paddedBytes > reserveBytes/2, "the liar has sent %d bytes, expected over %d", *paddedBytes, reserveBytes/2)
	})
}
