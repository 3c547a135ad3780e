package compaction_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/planted"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	historyHeight = 192
	senderCount   = 3
)

// testChannel certifies deliveries to ledger 0.
type testChannel struct {
	sender   label.LedgerID
	sequence uint64
	hash     proof.Hash
}

func (c *testChannel) sendBatches(batchCount, stepCount int) []byte {
	delivery := proof.Delivery{FirstSequence: c.sequence, Previous: c.hash}
	for range batchCount {
		batch := proof.Batch{Messages: [][]byte{fmt.Appendf(nil, "message %d after %x", c.sequence, c.hash[:4])}}
		delivery.Batches = append(delivery.Batches, batch)
		c.hash = proof.HashPair(c.hash, batch.ComputeDigest(c.sequence))
		c.sequence++
	}
	root := c.hash
	delivery.Steps, delivery.LeafPath.LeafCount = make([]proof.HashStep, stepCount), 1
	for range stepCount {
		root = proof.HashPair(root, proof.Hash{})
	}
	delivery.Certified = prooftest.CertifyHeader(proof.Header{
		Network: prooftest.Network, Ledger: c.sender, Height: 1 + c.sequence, ChannelsRoot: proof.ChannelLeaf{SentRoot: root}.Hash(),
	}, 0)
	return delivery.AppendTo(nil)
}

// sendIrregular returns a delivery that verifies, but that is unusual or does not continue the channel.
func (c *testChannel) sendIrregular(random *rand.Rand) []byte {
	switch random.IntN(6) {
	case 0:
		c.hash = proof.Hash{byte(random.IntN(2))}
	case 1:
		c.sequence++
	case 2:
		return new(*c).sendBatches(1, 1) // The next delivery repeats this one.
	case 3:
		return c.sendBatches(1, 2047)
	case 4:
		return c.sendBatches(100+random.IntN(200), 1)
	}
	return c.sendBatches(random.IntN(2), 1)
}

// history has the entry of height h at index h-1.
type history []storagetypes.Entry

func createHistory(seed uint64, irregularPercent int) (entries history) {
	random, channels := rand.New(rand.NewPCG(seed, 0)), [senderCount]testChannel{{sender: 0}, {sender: 1}, {sender: 2}}
	for height := uint64(1); height <= historyHeight; height++ {
		var payload blockdata.Payload
		for range random.IntN(4) {
			channel := &channels[random.IntN(senderCount)]
			if random.IntN(100) < irregularPercent {
				payload.Deliveries = append(payload.Deliveries, channel.sendIrregular(random))
			} else {
				payload.Deliveries = append(payload.Deliveries, channel.sendBatches(random.IntN(3), 1))
			}
		}
		block := consensus.Block{Height: height, Payload: payload.Encode()}
		entries = append(entries, storagetypes.Entry{Height: height, Block: block.Encoded()})
	}
	return entries
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func (h history) compactEntries(t *testing.T, lastHeight uint64) history {
	compacted := slices.Clone(h)
	for entry, err := range compaction.IterateEntries(1, lastHeight, func(height uint64) (storagetypes.Entry, error) { return h[height-1], nil }) {
		requireNoError(t, err)
		entry.Block = bytes.Clone(entry.Block)
		compacted[entry.Height-1] = entry
	}
	return compacted
}

func (h history) readDeliveries(height uint64) ([]*proof.Delivery, error) {
	block, err := consensus.ParseBlock(h[height-1].Block)
	if err != nil {
		return nil, err
	}
	payload, err := blockdata.ParsePayload(block.Payload)
	if err != nil {
		return nil, err
	}
	return payload.ParseDeliveries()
}

// proveMessages returns the first message of each delivery, after verifying its encoded proof.
func (h history) proveMessages(t *testing.T) (messages []string, keptProofCount int) {
	keyring := prooftest.NewKeyring(senderCount)
	for height := uint64(1); height <= historyHeight; height++ {
		deliveries, err := h.readDeliveries(height)
		requireNoError(t, err)
		for _, delivery := range deliveries {
			if compaction.HasProof(delivery) {
				keptProofCount++
			}
			if len(delivery.Batches) == 0 {
				continue
			}
			restored, err := compaction.RestoreProof(height, delivery, h.readDeliveries)
			requireNoError(t, err)
			statement, err := proof.ParseStatementProof(new(restored.ProveMessage(0, 0)).AppendTo(nil))
			requireNoError(t, err)
			requireNoError(t, statement.Verify(keyring))
			messages = append(messages, string(statement.Message))
		}
	}
	return messages, keptProofCount
}

func TestRegularChannelKeepsOneProofPerWindow(t *testing.T) {
	_, keptProofCount := createHistory(1, 0).compactEntries(t, historyHeight).proveMessages(t)
	expected := senderCount * historyHeight / int(compaction.GetWindowEnd(1))
	if keptProofCount != expected {
		t.Errorf("%d proofs are kept, expected %d", keptProofCount, expected)
	}
}

func TestEveryMessageStaysProvable(t *testing.T) {
	for seed := range uint64(5) {
		original := createHistory(seed, 10)
		expected, _ := original.proveMessages(t)
		actual, _ := original.compactEntries(t, historyHeight).proveMessages(t)
		if !slices.Equal(actual, expected) {
			t.Errorf("seed %d: the proven messages are %q, expected %q", seed, actual, expected)
		}
	}
}

func TestCompactFormDoesNotDependOnTheStoredForms(t *testing.T) {
	for seed := range uint64(10) {
		mixed, random := createHistory(seed, 20), rand.New(rand.NewPCG(seed, 1))
		expected := mixed.compactEntries(t, historyHeight)
		for range historyHeight / 2 {
			index := random.IntN(historyHeight)
			mixed[index] = expected[index]
		}
		actual := mixed.compactEntries(t, 1+random.Uint64N(historyHeight)).compactEntries(t, historyHeight)
		for index := range actual {
			if !bytes.Equal(actual[index].Block, expected[index].Block) {
				t.Fatalf("seed %d: height %d has two compact forms", seed, index+1)
			}
		}
	}
}

func TestPlantedBugs(t *testing.T) {
	var bugs []planted.Bug
	for name, substitution := range map[string][2]string{
		"continuity_assumed": {" && end.VerifyInclusion() == nil", " && (end.VerifyInclusion() == nil || true)"},
		"step_limit_ignored": {"len(delivery.Steps) > maxInheritedSteps", "false"},
	} {
		bugs = append(bugs, planted.Bug{
			Name: name, File: "proofs.go", Old: substitution[0], New: substitution[1],
			TestArguments: []string{".", "-run", "TestEveryMessageStaysProvable"}, ExpectedOutput: "unexpected error",
		})
	}
	planted.Run(t, bugs)
}
