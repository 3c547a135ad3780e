package client

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestLyingReplicaCannotChangeStatement(t *testing.T) {
	t.Parallel()
	for _, lieKind := range []string{api.QueryCut, api.QueryCheckpoint, api.QueryPastHoldings, api.QuerySettled} {
		for liar := range uint8(proof.ReplicaCount) {
			network, asOf := startFakeNetwork(t), time.Now().Add(-time.Hour)
			inTransit := api.Holding{State: network.newView(receipt.ID{1}, 1, sourceLedger).State, OrderID: receipt.OrderID{1}, Destination: destinationLedger}
			forged := api.Holding{State: network.newView(receipt.ID{2}, 1, sourceLedger).State}
			truths := map[string]any{
				api.QueryCut:          api.CutResult{Height: 7, MaxTime: receipt.NewTimestamp(asOf)},
				api.QueryPastHoldings: api.StatementPage{Holdings: inTransit.AppendTo(nil)},
				api.QuerySettled:      []bool{false},
				api.QueryCheckpoint:   0,
			}
			lies := map[string]any{
				api.QueryCut:          api.CutResult{Height: 1, MaxTime: receipt.NewTimestamp(asOf.Add(-time.Minute))},
				api.QueryPastHoldings: api.StatementPage{Holdings: forged.AppendTo(nil)},
				api.QuerySettled:      []bool{true},
				api.QueryCheckpoint:   7,
			}
			network.setScript(fakeScript{query: func(replica proof.ReplicaID, query *api.Query) []byte {
				if replica.Index == liar && query.Kind == lieKind {
					return encodeQuery(lies[query.Kind])
				}
				return encodeQuery(truths[query.Kind])
			}})
			owner := Owner{PublicKey: inTransit.State.Owner, Signer: network.owner}
			statement, err := network.client.GetHoldingsStatement(newContext(t, hangTimeout), owner, label.NewSet(sourceLedger), asOf)
			requireNoError(t, err)
			if len(statement.Holdings) != 1 || !statement.Holdings[0].State.Equal(&inTransit.State) || len(statement.Missing)+len(statement.EarlierTimes) > 0 {
				t.Errorf("with replica %d lying on %s the statement is %+v, expected only %+v", liar, lieKind, statement, inTransit)
			}
		}
	}
}

func TestStatementAsksTheReplicasWithTheLatestCheckpoints(t *testing.T) {
	t.Parallel()
	for latest := range uint8(proof.ReplicaCount) {
		network := startFakeNetwork(t)
		network.setScript(fakeScript{query: func(replica proof.ReplicaID, _ *api.Query) []byte {
			return encodeQuery(10 - (replica.Index+proof.ReplicaCount-latest)%proof.ReplicaCount)
		}})
		replicas := network.client.rankByCheckpoint(newContext(t, hangTimeout), sourceLedger, 10)
		if first := replicas[0].id.Index; first != latest && first != (latest+1)%proof.ReplicaCount { // The slowest answer may be missed.
			t.Errorf("the first replica is %d, expected %d or the next", first, latest)
		}
	}
}
