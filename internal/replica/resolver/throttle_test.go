package resolver

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func TestLagPostponesSearchesUpToALimit(t *testing.T) {
	for _, hasBacklog := range []bool{false, true} {
		network := newTestNetwork(t)
		replica := network.replicas[issuerID]
		replica.hasBacklog, replica.hasLaggingChannels = hasBacklog, !hasBacklog
		network.sendStatement(liar, issuerID, first.Export)
		network.parkStatement(secondVictim, second.Settle)
		network.sendStatement(liar, secondVictim, second.Export)
		network.runFor(maxLagDelay)
		if replica.blockReadCount > 0 {
			t.Fatalf("hasBacklog=%t: %d blocks were read during the lag", hasBacklog, replica.blockReadCount)
		}
		network.runFor(time.Second)
		network.expectEvidence("double_export")
	}
}

func TestArchiveReadsStayWithinBudget(t *testing.T) {
	const blockBytes, seconds = 4 << 20, 200
	network := newTestNetwork(t)
	replica := network.replicas[issuerID]
	network.sendStatement(liar, issuerID, first.Export)
	replica.blocks[0].Encoded = make([]byte, blockBytes)
	for index := range 150 {
		replica.parked = append(replica.parked, issuer.ParkedStep{Key: issuer.StepKey{byte(index)}, Kind: message.KindExport, Author: firstVictim})
	}
	for elapsed := 1; elapsed <= seconds; elapsed++ {
		network.runFor(time.Second)
		for range 5 {
			if err := replica.HandleMessage(proof.ReplicaID{Ledger: liar}, new(proofRequest).encode()); err != nil {
				t.Fatal(err)
			}
		}
		limit := (elapsed + int(burstDuration.Seconds())) * (firstAttemptBytesPerSecond + retryBytesPerSecond + servedBytesPerSecond)
		if readBytes := replica.blockReadCount * blockBytes; readBytes > limit {
			t.Fatalf("%d bytes were read in %d s, limit is %d", readBytes, elapsed, limit)
		}
	}
	network.parkStatement(liar, second.Export)
	network.runFor(2 * time.Second)
	network.expectEvidence("double_export")
}

func TestSecondSpendIsNotThrottled(t *testing.T) {
	network := newTestNetwork(t)
	replica := network.replicas[issuerID]
	replica.hasBacklog, replica.budgetTime = true, network.now.Add(time.Hour)
	network.replicas[secondVictim].servedBudgets[servedBudgetKey{requester: issuerID}] = clock.TokenBucket(replica.budgetTime)
	network.sendStatement(liar, issuerID, first.Export)
	network.sendStatement(liar, secondVictim, second.Export)
	network.parkStatement(secondVictim, second.Settle)
	replica.secondSpends = replica.parked
	network.runFor(scanInterval)
	network.expectEvidence("double_export")
}
