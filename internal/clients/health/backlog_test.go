package health

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestOneReplicaCannotChangeTheBacklog(t *testing.T) {
	honest := api.BacklogResult{
		Channels: []api.ChannelBacklog{{Peer: 1, BatchCount: 2, Bytes: 3, StalledSeconds: 4}}, OpenOrderCount: 1,
		OpenOrders: []api.OpenOrder{{OrderID: receipt.OrderID{1}}}, ParkedStepCount: 5, FaultyLedgers: label.NewSet(2),
	}
	invented := api.BacklogResult{
		Channels: []api.ChannelBacklog{{Peer: 3, BatchCount: 9}, {Peer: 3, BatchCount: 9}}, OpenOrderCount: 9,
		OpenOrders: make([]api.OpenOrder, 2), ParkedStepCount: 9, FaultyLedgers: label.NewSet(1),
	}
	expected := Ledger{Channels: honest.Channels, OpenOrderCount: 1, StuckOrders: honest.OpenOrders, ParkedStepCount: 5, FaultyLedgers: honest.FaultyLedgers}
	for _, lie := range []api.BacklogResult{{}, invented} {
		for index := range proof.QuorumSize {
			var actual Ledger
			actual.mergeBacklogs(slices.Insert([]api.BacklogResult{honest, honest}, index, lie))
			if !reflect.DeepEqual(actual, expected) {
				t.Errorf("with a lie at index %d the backlog is %+v, expected %+v", index, actual, expected)
			}
		}
	}
}

func TestOneReplicaCannotInflateTheHeight(t *testing.T) {
	var ledger Ledger
	for index, height := range []uint64{7, 1 << 40, 7} {
		ledger.Replicas[index] = Replica{Reachable: true, StatusResult: api.StatusResult{Height: height}}
	}
	if latest, _ := ledger.FindLatestReplica(); latest.Height != 7 {
		t.Errorf("height is %d, expected 7", latest.Height)
	}
}
