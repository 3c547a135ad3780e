package sim

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/diskguard"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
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
