package ledger_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// A restart replays logged blocks and must reproduce their certified headers. The expected
// digests in this file are those of the released rules, and must never be regenerated.

// resultHash covers the effects of blocks and the final snapshots.
type resultHash struct{ hash.Hash }

func (h resultHash) addBlock(output *blockOutput) {
	for _, sent := range output.messages {
		fmt.Fprintf(h, "%d %t %x\n", sent.to, sent.urgent, sent.encoded)
	}
	fmt.Fprintf(h, "%x %x %x\n", output.events, output.indexKeys, output.writeDigest)
}

// addSnapshots omits each snapshot's header, so that a later release can declare more tables.
func (h resultHash) addSnapshots(n *network) {
	for _, member := range n.nodes {
		var encoded []byte
		n.requireNoError(member.store.Snapshot().WriteChunks(func(chunk []byte) error {
			encoded = append(encoded, chunk...)
			return nil
		}))
		h.Write(encoded[4+binary.BigEndian.Uint32(encoded):])
	}
}

func (h resultHash) requireDigest(t *testing.T, expected string) {
	t.Helper()
	if actual := fmt.Sprintf("%x", h.Sum(nil)); actual != expected {
		t.Fatalf("digest of the execution results is %s, expected the released rules' %s", actual, expected)
	}
}

func TestWorkloadResultsMatchReleasedRules(t *testing.T) {
	policies := make([]proof.Policies, 12)
	policies[2].ManualEndorsement, policies[3].RequireConfirmed = true, true
	w, results := newWorkload(t, policies), resultHash{sha256.New()}
	w.runBlock = func(id label.LedgerID, execute func(ledger.Output) [32]byte) {
		var output blockOutput
		output.writeDigest = execute(&output)
		results.addBlock(&output)
		for _, sent := range output.messages {
			w.receiveMessage(id, sent.to, sent.encoded)
		}
	}
	w.issueReceipts(60_000)
	for range 100 {
		w.runRound(250)
	}
	w.checkFinalStates()
	results.addSnapshots(w.network)
	results.requireDigest(t, "54613a4ff6fa586981430f71e1f39190def289479c856976edde4cf42d4d790d")
}

func TestScheduleResultsMatchReleasedRules(t *testing.T) {
	results := resultHash{sha256.New()}
	for seed := range uint64(150) {
		s := newSchedule(t, seed, 0)
		s.onBlock = results.addBlock
		for range scheduleStepCount {
			s.runStep()
		}
		s.deliverMessages()
		results.addSnapshots(s.network)
	}
	results.requireDigest(t, "5ffaa0a1970e50fde2c09a9889e5760ae14b902be9e50936dcce4564eddb8c95")
}

func TestScheduleResultsMatchRulesVersion2(t *testing.T) {
	results := resultHash{sha256.New()}
	for seed := range uint64(60) {
		s := newScheduleWithPolicy(t, seed, 2, 2)
		s.onBlock = results.addBlock
		for range scheduleStepCount {
			s.runStep()
			s.maybeChangePolicy()
		}
		s.deliverMessages()
	}
	results.requireDigest(t, "5fa15c2acbe61a2613a9dff2dcf59f9f880a94e5cb50aa746bc65a89c6503c9f")
}
