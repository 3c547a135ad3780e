package resolver

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	issuerID label.LedgerID = iota
	liar
	firstVictim
	secondVictim
	ledgerCount
)

// testReplica is a Host and a Registry. One of them answers for all replicas of its ledger.
type testReplica struct {
	*Resolver
	network                        *testNetwork
	blocks                         []*proof.Delivery
	blockReadCount                 int
	parked, secondSpends           []issuer.ParkedStep
	invalidHeight                  uint64
	hasBacklog, hasLaggingChannels bool
}

type testNetwork struct {
	t        testing.TB
	now      clock.Instant
	chains   [ledgerCount]prooftest.Chain
	replicas [ledgerCount]*testReplica
	// firstHonestIndex is the lowest replica index that answers requests.
	firstHonestIndex uint8
	accusations      []proof.Accusation
	relayed          [][]byte
}

func newTestNetwork(t testing.TB) *testNetwork {
	n := &testNetwork{t: t, now: 1e15}
	for id := range ledgerCount {
		r := &testReplica{network: n}
		archive := Archive{Keyring: prooftest.NewKeyring(int(ledgerCount)), FindHeights: r.findHeights, RestoreProof: compaction.RestoreProof, ReadBlock: r.readBlock}
		r.Resolver, n.chains[id].Ledger, n.replicas[id] = New(proof.ReplicaID{Ledger: id}, archive, r, DefaultOptions()), id, r
	}
	return n
}

func (r *testReplica) findHeights(uint64) (heights []uint64, err error) {
	for index := range r.blocks {
		heights = append(heights, uint64(index+1))
	}
	return heights, nil
}

func (r *testReplica) readBlock(height uint64) ([]*proof.Delivery, []proof.StatementProof, error) {
	r.blockReadCount++
	return r.blocks[height-1 : height], nil, nil
}

func (r *testReplica) SendToResolver(to proof.ReplicaID, encoded []byte) {
	if to.Ledger != issuerID && to.Index < r.network.firstHonestIndex {
		return
	}
	receiver := r.network.replicas[to.Ledger]
	receiver.id = to
	if err := receiver.HandleMessage(r.id, encoded); err != nil {
		r.network.t.Fatal(err)
	}
}

func (r *testReplica) SubmitAccusation(accusation proof.Accusation) {
	if len(proof.EncodeAccusation(accusation)) <= message.MaxPayloadSize {
		r.network.accusations = append(r.network.accusations, accusation)
	}
}

func (r *testReplica) IsAccused(id label.LedgerID) bool {
	return slices.ContainsFunc(r.network.accusations, func(accusation proof.Accusation) bool { return accusation.Accused() == id })
}

func (r *testReplica) SubmitPayload(_ message.RequestKind, payload []byte) {
	relay, err := proof.ParseRelay(payload)
	if err != nil || relay.Verify(r.archive.Keyring) != nil {
		r.network.t.Fatalf("the relay is invalid: %v", err)
	}
	r.network.relayed = append(r.network.relayed, relay.Statements[0].Message)
}

func (r *testReplica) RunInBackground(work, done func()) {
	work()
	done()
}

func (r *testReplica) ScanParkedSteps(cursor uint64, visit func(issuer.ParkedStep) bool) (uint64, bool) {
	for int(cursor) < len(r.parked) {
		cursor++
		if !visit(r.parked[cursor-1]) {
			return cursor, false
		}
	}
	return cursor, true
}

func (r *testReplica) ListSecondSpends() []issuer.ParkedStep { return r.secondSpends }

func (r *testReplica) IsBacklogged() bool { return r.hasBacklog }

func (r *testReplica) ChannelProgress(label.LedgerID) (sendTime, appliedAt receipt.Timestamp) {
	if r.hasLaggingChannels {
		appliedAt = receipt.Timestamp(r.network.now)
	}
	return 0, appliedAt
}

func (r *testReplica) ScanSpilledSteps([]byte, func(issuer.ParkedStep) bool) bool { return true }

func (r *testReplica) FindParkedStep(issuer.StepKey) (issuer.ParkedStep, bool) {
	return issuer.ParkedStep{}, false
}

func (r *testReplica) ScanInvalidStatements(visit func(label.LedgerID, uint64) bool) {
	if r.invalidHeight > 0 {
		visit(liar, r.invalidHeight)
	}
}

func (n *testNetwork) sendStatement(from, to label.LedgerID, encoded []byte) {
	n.replicas[to].blocks = append(n.replicas[to].blocks, n.chains[from].SendMessages(to, encoded))
	n.replicas[to].HandleCommit()
}

func (n *testNetwork) parkStatement(from label.LedgerID, encoded []byte) {
	n.sendStatement(from, issuerID, encoded)
	statement, err := transition.ParseStatement(prooftest.Network, from, encoded)
	if err != nil {
		n.t.Fatal(err)
	}
	step, state := &statement.Steps[0], &statement.States[0]
	n.replicas[issuerID].parked = append(n.replicas[issuerID].parked, issuer.ParkedStep{
		Key: issuer.StepKey(append(encoded[:1:1], step.Produced[0][:]...)), Kind: statement.Kind, Author: from, OrderID: statement.OrderID,
		Missing: step.Consumed[0], Input: message.ReceiptVersion{ID: state.ID, Version: state.Version}, ParkedAt: receipt.Timestamp(n.now),
	})
}

func (n *testNetwork) runFor(duration time.Duration) {
	end := n.now.Add(duration)
	for n.now < end {
		n.now = min(end, n.replicas[issuerID].Advance(n.now, receipt.Timestamp(n.now), n.replicas[issuerID]))
	}
}

func (n *testNetwork) expectEvidence(expectedKind string) {
	n.t.Helper()
	actualKind := ""
	for _, accusation := range n.accusations {
		if _, err := accusation.VerifyAndDescribe(n.replicas[issuerID].archive.Keyring); err != nil || accusation.Accused() != liar {
			n.t.Fatalf("evidence accuses ledger %d, with error %v", accusation.Accused(), err)
		}
		actualKind = accusation.KindName()
	}
	if actualKind != expectedKind {
		n.t.Fatalf("evidence kind is %q, expected %q", actualKind, expectedKind)
	}
}

var (
	inbound = prooftest.NewTransfer(prooftest.NewState(issuerID, 1), liar)
	first   = prooftest.NewTransfer(inbound.Settled, firstVictim)
	second  = prooftest.NewTransfer(inbound.Settled, secondVictim)
)

func TestLiesBecomeEvidence(t *testing.T) {
	for _, firstForm := range prooftest.HeaderForms {
		for _, secondForm := range prooftest.HeaderForms {
			t.Run(string(firstForm+"_"+secondForm), func(t *testing.T) { checkLiesBecomeEvidence(t, firstForm, secondForm) })
		}
	}
}

func checkLiesBecomeEvidence(t *testing.T, firstForm, secondForm prooftest.HeaderForm) {
	first, second := firstForm.NewTransfer(inbound.Settled, firstVictim), secondForm.NewTransfer(inbound.Settled, secondVictim)
	back := secondForm.NewTransfer(first.Settled, liar)
	for name, test := range map[string]struct {
		expectedKind string
		sendMessages func(*testNetwork)
	}{
		"both_exports_sent": {"double_export", func(n *testNetwork) {
			n.sendStatement(liar, issuerID, first.Export)
			n.parkStatement(liar, second.Export)
		}},
		"one_export_withheld": {"double_export", func(n *testNetwork) {
			n.sendStatement(liar, issuerID, first.Export)
			n.sendStatement(liar, secondVictim, second.Export)
			n.parkStatement(secondVictim, second.Settle)
		}},
		"both_exports_withheld": {"double_export", func(n *testNetwork) {
			n.sendStatement(liar, firstVictim, first.Export)
			n.sendStatement(liar, secondVictim, second.Export)
			n.parkStatement(firstVictim, first.Settle)
			n.parkStatement(secondVictim, second.Settle)
		}},
		"return_withheld": {"settle_and_return", func(n *testNetwork) {
			n.sendStatement(liar, issuerID, back.Settle)
			n.sendStatement(liar, firstVictim, back.Return)
			n.parkStatement(firstVictim, back.Restore)
		}},
		"return_withheld_after_notice": {"settle_and_return", func(n *testNetwork) {
			n.sendStatement(liar, issuerID, back.SettleNotice)
			n.sendStatement(liar, firstVictim, back.Return)
			n.parkStatement(firstVictim, back.Restore)
		}},
		"return_sent_after_notice": {"settle_and_return", func(n *testNetwork) {
			n.sendStatement(liar, issuerID, back.SettleNotice)
			n.parkStatement(liar, back.Return)
		}},
		"theft_sent": {"invalid_statement", func(n *testNetwork) {
			n.sendStatement(liar, issuerID, first.ForgedExport)
			n.replicas[issuerID].invalidHeight = 1
		}},
		"theft_withheld": {"invalid_statement", func(n *testNetwork) {
			n.sendStatement(liar, firstVictim, first.ForgedExport)
			n.parkStatement(firstVictim, first.Settle)
		}},
		"invented_state": {"", func(n *testNetwork) {
			n.parkStatement(liar, first.Export)
			n.sendStatement(liar, firstVictim, first.Export)
			n.parkStatement(firstVictim, first.Settle)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			network.runFor(time.Minute)
			test.sendMessages(network)
			network.runFor(DefaultOptions().ParkedDelay + scanInterval)
			network.expectEvidence(test.expectedKind)
		})
	}
}

func TestMissingExportIsRelayedDespiteSilentReplica(t *testing.T) {
	network := newTestNetwork(t)
	network.firstHonestIndex = 1
	network.sendStatement(liar, firstVictim, first.Export)
	network.parkStatement(firstVictim, first.Settle)
	network.runFor(issuer.DisputeDelay - time.Second)
	if len(network.relayed) == 0 || !bytes.Equal(network.relayed[0], first.Export) {
		t.Fatalf("relayed %x, expected the Export before a dispute is due", network.relayed)
	}
	network.expectEvidence("")
}

func TestOldConflictIsFoundByLaterAttempts(t *testing.T) {
	network := newTestNetwork(t)
	network.sendStatement(liar, issuerID, first.Export)
	for range 100 {
		network.sendStatement(firstVictim, issuerID, first.Settle)
	}
	network.parkStatement(liar, second.Export)
	network.runFor(3 * time.Second)
	network.expectEvidence("double_export")
}

func TestFloodHasBoundedCostAndHidesNoOtherAuthor(t *testing.T) {
	network := newTestNetwork(t)
	replica := network.replicas[issuerID]
	for index := range 10_000 {
		replica.parked = append(replica.parked, issuer.ParkedStep{Key: issuer.StepKey{byte(index), byte(index >> 8)}, Kind: message.KindExport, Author: firstVictim})
	}
	network.sendStatement(liar, issuerID, first.Export)
	network.runFor(10 * time.Second)
	if replica.blockReadCount > burstStepCount+40 {
		t.Fatalf("the flood caused %d searches in 10 s, limit is %d", replica.blockReadCount, burstStepCount+40)
	}
	network.parkStatement(liar, second.Export)
	network.runFor(2 * time.Second)
	network.expectEvidence("double_export")
}

func TestOnlyAnIssuerGetsAStatement(t *testing.T) {
	network := newTestNetwork(t)
	network.sendStatement(liar, firstVictim, first.Export)
	request := proofRequest{first.ID, first.Settled.ID, receipt.TransitDigest(inbound.Settled.Digest(), first.ID, receipt.Position{}), false}
	archive := network.replicas[firstVictim].archive
	if forIssuer, forOther := len(archive.findProducer(&request, issuerID)), len(archive.findProducer(&request, secondVictim)); forIssuer != 1 || forOther != 0 {
		t.Fatalf("the issuer gets %d statements and another ledger %d, expected 1 and 0", forIssuer, forOther)
	}
}

// FuzzHandleMessage answers an open request. Whatever is relayed must verify.
func FuzzHandleMessage(f *testing.F) {
	request := proofRequest{first.ID, first.Settled.ID, receipt.TransitDigest(inbound.Settled.Digest(), first.ID, receipt.Position{}), false}
	response := (&prooftest.Chain{Ledger: liar}).ProveMessage(firstVictim, first.Export)
	f.Add(request.encode())
	f.Add(response.AppendTo(request.encode()))
	response.Message = first.ForgedExport
	f.Add(response.AppendTo(request.encode()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		network := newTestNetwork(t)
		network.firstHonestIndex = 1
		network.parkStatement(firstVictim, first.Settle)
		network.runFor(time.Second)
		_ = network.replicas[issuerID].HandleMessage(proof.ReplicaID{Ledger: firstVictim}, encoded)
		network.expectEvidence("")
	})
}
