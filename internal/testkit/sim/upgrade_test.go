package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/upgrade"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// earlierRelease writes the blocks of an earlier rules version to the disks of the issuer's stopped replicas.
type earlierRelease struct {
	scenario
	rulesVersion uint8
	engine       *execution.Engine
	stores       []*storage.Store
	// numbers are those of the issued warrants.
	numbers []string
	// omitsIndexKeys hides the blocks from searches, as pruning does.
	omitsIndexKeys bool
}

func newEarlierRelease(t *testing.T, options Options, rulesVersion uint8) *earlierRelease {
	r := &earlierRelease{scenario: scenario{New(options), t}, rulesVersion: rulesVersion}
	t.Cleanup(r.Close)
	r.engine = execution.New(looptest.NewHost().Loop, execution.Config{
		Ledger: ledger.Config{ID: issuer, Genesis: r.Manifest}, Channel: options.Replica.Channel, Verifier: symbolic.Verifier{}, AfterCommit: func(*execution.Result) {},
	})
	t.Cleanup(r.engine.Close)
	for _, node := range r.Replicas(issuer) {
		node.Kill()
		store, err := storage.Open(node.Disk, options.Storage)
		r.expect(err == nil, "open replica %s: %v", node, err)
		store.AppendState(consensus.State{}.Encode())
		r.stores = append(r.stores, store)
	}
	return r
}

func newIssueRequest(numbers []string) message.Request {
	request := message.Request{Kind: message.RequestIssue, Ledger: issuer}
	for _, number := range numbers {
		request.Warrants = append(request.Warrants, message.Warrant{Number: number, Kind: "copper/A", Quantity: 1, Owner: Owner(0)})
	}
	return request
}

func (r *earlierRelease) buildIssuingBlock(warrantCount int) *consensus.Block {
	r.RunFor(time.Second)
	for range warrantCount {
		r.numbers = append(r.numbers, fmt.Sprint("w-", len(r.numbers)))
	}
	request := newIssueRequest(r.numbers[len(r.numbers)-warrantCount:])
	request.Deadline = r.Now().Add(time.Second)
	request.OperatorSignature = OperatorSigner(issuer).Sign(request.ComputeID(r.Manifest.Network))
	payload := blockdata.Payload{Requests: [][]byte{request.AppendTo(nil)}, RulesVersion: r.rulesVersion}
	block := &consensus.Block{Height: r.engine.CommittedHeight() + 1, Time: r.Now(), Payload: payload.Encode()}
	if parent := r.engine.Committed().Header; parent.Height > 0 {
		block.Parent = parent.Hash()
	}
	return block
}

func (r *earlierRelease) signWithQuorum(digest proof.Hash) proof.Certificate {
	certificate := proof.Certificate{Signers: 1<<proof.QuorumSize - 1}
	for index := range certificate.Signatures {
		certificate.Signatures[index] = r.Replicas(issuer)[index].Signer.Sign(digest)
	}
	return certificate
}

// commitBlocks appends the blocks to stores.
func (r *earlierRelease) commitBlocks(stores []*storage.Store, blockCount, warrantCount int) {
	for range blockCount {
		block := r.buildIssuingBlock(warrantCount)
		header := r.engine.ExecuteBlock(block, r.engine.DecodePayload(block.Payload))
		result := r.engine.GetOldestUncommitted()
		result.Events.SetCertifiedHeader(&proof.CertifiedHeader{Header: header, Certificate: r.signWithQuorum(proof.VoteDigest(0, header.Hash()))})
		indexKeys := result.ListIndexKeys()
		if r.omitsIndexKeys {
			indexKeys = nil
		}
		for _, store := range stores {
			store.AppendBlock(block.Height, block.Encoded(), nil)
			store.AppendCommit(block.Height, int64(block.Time), result.Events.EncodedHeader, result.Events.Encoded, indexKeys, result.OwnerKeys...)
		}
		r.engine.CommitBlock()
	}
}

// lockBlock leaves a block that a quorum has voted for, without its certificate.
func (r *earlierRelease) lockBlock() {
	block := r.buildIssuingBlock(1)
	domain := consensus.Domain{Network: r.Manifest.Network, Ledger: issuer}
	lock := consensus.Lock{Height: block.Height, BlockHash: block.Hash(), Prepares: r.signWithQuorum(domain.PrepareDigest(0, block.Height, block.Hash()))}
	for _, store := range r.stores[:proof.QuorumSize] {
		store.AppendBlock(block.Height, block.Encoded(), lock.AppendTo(nil))
	}
}

func (r *earlierRelease) closeStores() {
	for _, store := range r.stores {
		err := errors.Join(store.Sync(), store.Close())
		r.expect(err == nil, "close a store: %v", err)
	}
}

func (s scenario) awaitLatestRules(nodes []*Node) {
	s.WaitUntil(time.Minute, func() error {
		for _, node := range nodes {
			if status := node.Status(); status.RulesVersion != ledger.LatestRulesVersion {
				return fmt.Errorf("replica %s has rules version %d: %s", node, status.RulesVersion, status.Cause)
			}
		}
		return nil
	})
	s.expect(s.Err() == nil, "%v", s.Err())
}

func (s scenario) expectIssueReason(expected message.Reason, numbers ...string) {
	actual := s.Await(s.Client.Submit(newIssueRequest(numbers), nil)).Event.Reason
	s.expect(actual == expected, "issuing %q gave the reason %q, expected %q", numbers[0], actual, expected)
}

func TestCutover(t *testing.T) {
	t.Parallel()
	for rulesVersion := range ledger.LatestRulesVersion {
		t.Run(fmt.Sprint("rules_", rulesVersion), func(t *testing.T) {
			r := newEarlierRelease(t, DefaultOptions(1).WithFrequentSnapshots(), rulesVersion)
			r.commitBlocks(r.stores, 5, 100)
			r.commitBlocks(r.stores[:proof.QuorumSize], 5, 100)
			r.lockBlock()
			r.closeStores()
			nodes := r.Replicas(issuer)

			ApplyToNodes(nodes[:2], (*Node).Start)
			call := r.submitIssue(issuer, 1)
			r.RunFor(3 * time.Second)
			status := nodes[0].Status()
			r.expect(!status.Ready && strings.Contains(status.Cause, upgrade.ErrUpgradePending.Error()), "two replicas have the status %+v", status)

			// The lagging replica is needed for the quorum, so it votes for the locked block.
			nodes[3].Start()
			r.awaitLatestRules(slices.Concat(nodes[:2], nodes[3:]))
			r.expectSaved(r.Await(call))
			r.expectIssueReason(message.ReasonWarrantIssued, r.numbers[0], r.numbers[len(r.numbers)-1])
			r.moveReceipt(r.moveReceipt(r.Events(issuer)[0].Receipts[0].State, source), destination)

			// This one catches up across the upgrade block, and all then restart.
			nodes[2].Start()
			r.awaitLatestRules(nodes)
			ApplyToNodes(nodes, (*Node).Kill)
			ApplyToNodes(nodes, (*Node).Start)
			r.awaitLatestRules(nodes)
			r.moveReceipt(r.Events(issuer)[1].Receipts[0].State, source)
			r.expect(r.Err() == nil, "%v", r.Err())
		})
	}
}

func TestReplicaOfAnEarlierReleaseInstallsALaterSnapshot(t *testing.T) {
	t.Parallel()
	options := DefaultOptions(1).WithFrequentSnapshots()
	options.Storage.RetentionBytes = 32 << 10
	r := newEarlierRelease(t, options, 1)
	r.commitBlocks(r.stores, 3, 10)
	r.closeStores()
	nodes := r.Replicas(issuer)
	ApplyToNodes(nodes[1:], (*Node).Start)
	for range 16 {
		r.Issue(issuer, 500)
		r.RunFor(time.Second)
	}
	nodes[0].Start()
	r.awaitLatestRules(nodes)
	r.expect(nodes[0].Status().Consensus.SnapshotsInstalled > 0, "replica %s has installed no snapshot", nodes[0])
	nodes[1].Kill()
	r.moveReceipt(r.Events(issuer)[0].Receipts[0].State, source)
}

func TestUpgradeMigratesWarrantNumbers(t *testing.T) {
	t.Parallel()
	r := newEarlierRelease(t, DefaultOptions(1).WithFrequentSnapshots(), 1)
	r.commitBlocks(r.stores, 20, 200)
	r.closeStores()
	nodes := r.Replicas(issuer)
	ApplyToNodes(nodes, (*Node).Start)
	r.RunFor(10 * time.Second)
	r.expectIssueReason(message.ReasonNone, "new")
	r.RunFor(5 * time.Second)
	ApplyToNodes(nodes, (*Node).Kill)
	ApplyToNodes(nodes, (*Node).Start)
	r.expectIssueReason(message.ReasonWarrantIssued, "W-0", "w-0", "W-1 ", "W-\u200b3999", "NEW")
}

func TestWarrantNumbersThatNoArchiveYieldsBlockIssuance(t *testing.T) {
	t.Parallel()
	r := newEarlierRelease(t, DefaultOptions(1), 1)
	r.omitsIndexKeys = true
	r.commitBlocks(r.stores, 2, 200)
	r.closeStores()
	ApplyToNodes(r.Replicas(issuer), (*Node).Start)
	r.RunFor(10 * time.Second)
	r.expectIssueReason(message.ReasonWarrantsNotMigrated, "W-0")
	r.Await(r.Client.Submit(message.Request{Kind: message.RequestMigrateWarrants, Ledger: issuer, Payload: message.EncodeWarrantNumbers(r.numbers)}, nil))
	r.expectIssueReason(message.ReasonNone, "new")
	r.expectIssueReason(message.ReasonWarrantIssued, "W-0")
}
