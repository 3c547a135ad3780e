package chaos

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// A buyer in a large network does not ask the witness, so the evidence must reach the receipt's issuer.
func TestAuditorsRelayTheEvidenceOfAPartitionedLedger(t *testing.T) {
	cluster, s := startScript(t)
	const witness = secondBuyer
	_, err := cluster.InjectFault(s.ctx, Fault{Kind: Partition, Target: selectLedger(witness)})
	expectNoError(t, err)
	authority, err := identity.Profile{Directory: cluster.Directory}.FindKey(cluster.Manifest.AuthorityKey)
	expectNoError(t, err)
	declaration := proof.Declaration{Network: s.Client.Network(), Ledger: s.liar, Reason: "test"}
	declaration.Sign(client.NewSigner(authority.Key))
	s.submitUntilSaved(client.NewRequest(s.Client.Network(), message.Request{
		Kind: declaration.RequestKind(), Ledger: witness, Deadline: receipt.NewTimestamp(time.Now().Add(time.Minute)), Payload: proof.EncodeAccusation(&declaration),
	}))
	expectNoError(t, s.err)
	start := time.Now()
	for {
		_, _, err := s.Client.FetchAccusation(s.ctx, honestIssuer, s.liar)
		if err == nil {
			break
		}
		if !timing.Sleep(s.ctx, 20*time.Millisecond) {
			t.Fatalf("ledger %d lacks the declaration that ledger %d has: %v", honestIssuer, witness, err)
		}
	}
	t.Logf("the relay took %v", time.Since(start))
}
