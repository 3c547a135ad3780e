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
	"github.com/tevora-clearing/tessera/proof"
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
