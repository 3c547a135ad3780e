package execution

import (
	"math"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// A follower executes a proposal although it has skipped the verification of some deliveries.
// So a lying leader controls each of their bytes, and none may have an effect after the revert.
func TestRevertedForgedDeliveryLeavesNoEffect(t *testing.T) {
	export, err := message.ParseMessage(prooftest.NewTransfer(prooftest.NewState(1, 1), 0).Export)
	if err != nil {
		t.Fatal(err)
	}
	export.Labels = []label.Label{label.New(1)}
	sender := prooftest.Chain{Ledger: 1}
	genuine := sender.SendMessages(0, export.AppendTo(nil)).Encoded
	engine := newTestEngine(t)
	executeAndRevert := func(deliveries ...[]byte) (header proof.Header, eventCount int) {
		payload := blockdata.Payload{Deliveries: deliveries, RulesVersion: ledger.LatestRulesVersion}
		block := &consensus.Block{Height: 1, Payload: payload.Encode()}
		defer engine.RevertBlock()
		header = engine.ExecuteBlock(block, engine.DecodePayload(block.Payload))
		return header, len(engine.GetOldestUncommitted().Events.List)
	}
	expected, eventCount := executeAndRevert(genuine)
	if eventCount == 0 {
		t.Fatal("the genuine Export caused no event")
	}
	for offset, original := range genuine {
		for _, value := range []byte{0, original + 1, math.MaxInt8, math.MaxUint8} {
			forged := slices.Clone(genuine)
			forged[offset] = value
			executeAndRevert(forged)
			executeAndRevert(genuine, forged)
			actual, _ := executeAndRevert(genuine)
			if actual != expected || engine.loop.Err() != nil {
				t.Fatalf("after value %d at offset %d, the header is %+v with error %v, expected %+v", value, offset, actual, engine.loop.Err(), expected)
			}
		}
	}
}
