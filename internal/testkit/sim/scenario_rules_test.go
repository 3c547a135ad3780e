package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// rulesOverride executes blocks under another rules version than their payloads select.
type rulesOverride struct {
	*ledger.Ledger
	selectVersion func(ledger.BlockContext) uint8
}

func (r rulesOverride) ExecuteBlock(block ledger.BlockContext, requests []ledger.PreparedRequest, batches []ledger.PreparedBatch, output ledger.Output) {
	block.RulesVersion = r.selectVersion(block)
	r.Ledger.ExecuteBlock(block, requests, batches, output)
}

func newScenarioWithRules(t *testing.T, options Options, selectVersion func(ledger.BlockContext) uint8) scenario {
	options.ConfigureReplica = func(_ *Node, config *replica.Config, host replica.Host) replica.Host {
		config.NewExecutor = func(honest *ledger.Ledger, _ *table.Store) execution.Executor {
			return rulesOverride{honest, selectVersion}
		}
		return host
	}
	s := scenario{New(options), t}
	t.Cleanup(s.Close)
	return s
}

func (s scenario) expectUpgradeErrorAtRestart(node *Node, source string) {
	node.Kill()
	node.ExpectedError = ledger.ErrUnknownRulesVersion
	node.Start()
	text := fmt.Sprint(node.Err)
	s.expect(errors.Is(node.Err, ledger.ErrUnknownRulesVersion) && strings.Contains(text, source) && strings.Contains(text, "upgrade the binary"),
		"error is %v, expected it to name the %s and the upgrade", node.Err, source)
}

func TestUnknownRulesVersionInSnapshotNeedsUpgrade(t *testing.T) {
	t.Parallel()
	s := newScenarioWithRules(t, DefaultOptions(1).WithFrequentSnapshots(), func(ledger.BlockContext) uint8 { return ledger.LatestRulesVersion + 1 })
	for range 4 {
		s.Issue(issuer, 500)
		s.RunFor(time.Second)
	}
	s.expectUpgradeErrorAtRestart(s.Replicas(issuer)[0], "snapshot")
}

func TestUnknownRulesVersionInBlockNeedsUpgrade(t *testing.T) {
	t.Parallel()
	s := scenario{New(DefaultOptions(1)), t}
	defer s.Close()
	s.Issue(issuer, 1)
	s.RunFor(2 * time.Second)
	node := s.Replicas(issuer)[0]
	encodedHeader, _, readErr := node.store.ReadCommit(node.store.CommittedHeight())
	certified, err := proof.ParseCertifiedHeader(encodedHeader)
	s.expect(errors.Join(readErr, err) == nil, "read the last header: %v", errors.Join(readErr, err))
	header := &certified.Header
	header.Parent = header.Hash()
	header.Height++
	block := &consensus.Block{
		Height: header.Height, Parent: header.Parent, Time: header.Time, Payload: (&blockdata.Payload{RulesVersion: ledger.LatestRulesVersion + 1}).Encode(),
	}
	node.store.AppendBlock(block.Height, block.Encoded(), nil)
	node.store.AppendCommit(block.Height, int64(block.Time), certified.AppendTo(nil), nil, nil)
	s.expect(node.store.SyncIdle() == nil, "the log did not sync")
	s.expectUpgradeErrorAtRestart(node, "block")
}

func (s scenario) expectIssueReason(expected message.Reason, numbers ...string) {
	request := message.Request{Kind: message.RequestIssue, Ledger: issuer}
	for _, number := range numbers {
		request.Warrants = append(request.Warrants, message.Warrant{Number: number, Kind: "copper/A", Quantity: 1, Owner: Owner(0)})
	}
	actual := s.Await(s.Client.Submit(request, nil)).Event.Reason
	s.expect(actual == expected, "issuing %q gave the reason %q, expected %q", numbers[0], actual, expected)
}

func TestUpgradeMigratesWarrantNumbers(t *testing.T) {
	t.Parallel()
	for name, retentionBytes := range map[string]int64{"whole_archive": 0, "pruned_archive": 32 << 10} {
		t.Run(name, func(t *testing.T) {
			options, upgradeAt := DefaultOptions(1).WithFrequentSnapshots(), receipt.Never
			options.Storage.RetentionBytes = retentionBytes
			s := newScenarioWithRules(t, options, func(block ledger.BlockContext) uint8 {
				if block.Time < upgradeAt {
					return 1
				}
				return block.RulesVersion
			})
			var numbers []string
			for range 20 {
				for range 200 {
					numbers = append(numbers, fmt.Sprint("w-", len(numbers)))
				}
				s.expectIssueReason(message.ReasonNone, numbers[len(numbers)-200:]...)
				s.RunFor(4 * time.Second)
			}
			upgradeAt = s.Now()
			s.RunFor(10 * time.Second)
			if retentionBytes > 0 {
				s.expectIssueReason(message.ReasonWarrantsNotMigrated, "W-0")
				s.Await(s.Client.Submit(message.Request{Kind: message.RequestMigrateWarrants, Ledger: issuer, Payload: message.EncodeWarrantNumbers(numbers)}, nil))
			}
			s.expectIssueReason(message.ReasonNone, "new")
			s.RunFor(5 * time.Second)
			ApplyToNodes(s.Replicas(issuer), (*Node).Kill)
			ApplyToNodes(s.Replicas(issuer), (*Node).Start)
			s.expectIssueReason(message.ReasonWarrantIssued, "W-0", "w-0", "W-1 ", "W-\u200b3999", "NEW")
			err := s.Finish()
			s.expect(err == nil, "%v", err)
		})
	}
}
