package resolver

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const decoyCount = proof.MaxRelayStatements + 1

func (n *testNetwork) sendBatch(messages ...[]byte) {
	n.replicas[issuerID].blocks = append(n.replicas[issuerID].blocks, n.chains[liar].SendMessages(issuerID, messages...))
	n.replicas[issuerID].HandleCommit()
}

func TestDecoysHideNoEvidence(t *testing.T) {
	decoys := prooftest.NewDecoyExports(inbound.Settled, issuerID, issuerID, decoyCount)
	malformed := bytes.Repeat([]byte{byte(message.KindExport)}, message.MaxPayloadSize)
	for name, test := range map[string]struct {
		expectedKind string
		sendMessages func(*testNetwork)
	}{
		"other_variants": {"double_export", func(n *testNetwork) {
			n.sendBatch(slices.Concat(decoys, [][]byte{first.Export}, decoys)...)
			n.parkStatement(liar, second.Export)
		}},
		"other_variants_and_withheld_export": {"double_export", func(n *testNetwork) {
			n.sendBatch(slices.Concat(decoys, [][]byte{first.Export}, decoys)...)
			n.sendStatement(liar, secondVictim, second.Export)
			n.parkStatement(secondVictim, second.Settle)
		}},
		"oversized_export": {"double_export", func(n *testNetwork) {
			n.sendBatch(prooftest.NewLargeExport(inbound.Settled, issuerID, message.MaxPayloadSize), first.Export)
			n.parkStatement(liar, second.Export)
		}},
		"colliding_index_keys": {"double_export", func(n *testNetwork) {
			n.sendBatch(first.Export)
			n.sendBatch()
			replica := n.replicas[issuerID]
			replica.blocks = append(replica.blocks, slices.Repeat(replica.blocks[1:], 3000)...)
			n.parkStatement(liar, second.Export)
			n.runFor(20 * time.Second)
		}},
		"oversized_statement_in_the_same_block": {"invalid_statement", func(n *testNetwork) {
			n.sendBatch(malformed, first.ForgedExport)
			n.replicas[issuerID].invalidHeight = 1
		}},
		"oversized_statement_in_an_earlier_block": {"invalid_statement", func(n *testNetwork) {
			for _, encoded := range [][]byte{malformed, first.ForgedExport} {
				n.sendBatch(encoded)
				n.replicas[issuerID].invalidHeight++
				n.runFor(time.Second)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			network.runFor(time.Minute)
			test.sendMessages(network)
			network.runFor(time.Second)
			network.expectEvidence(test.expectedKind)
		})
	}
}

func TestDecisionsIncludeTheExportOfTheAuthorsOwnMetal(t *testing.T) {
	network, state := newTestNetwork(t), prooftest.NewState(liar, 1)
	decoys, expected := prooftest.NewDecoyExports(state, issuerID, issuerID, 2*decoyCount), prooftest.NewTransfer(state, issuerID).Export
	network.sendBatch(slices.Insert(decoys, decoyCount, expected)...)
	issuerArchive, subject := network.replicas[issuerID].archive, proof.Subject{Receipt: state.ID}
	decisions := issuerArchive.FindDecisions(subject, issuerArchive.listLatestHeights(subject.IndexKey(), 1))
	if !slices.ContainsFunc(decisions, func(decision proof.StatementProof) bool { return bytes.Equal(decision.Message, expected) }) {
		t.Errorf("the %d decisions lack the real Export", len(decisions))
	}
}

func TestAnswerShowsAnArrivalThatPrecedesTheFirstExport(t *testing.T) {
	const arrivalTime = 1
	network, arrival := newTestNetwork(t), prooftest.NewTransfer(inbound.Settled, issuerID).Export
	network.sendBatch(prooftest.NewLargeExport(inbound.Settled, issuerID, message.MaxPayloadSize), arrival)
	challenges := Challenges{Signer: prooftest.Owner, Archive: network.replicas[issuerID].archive}
	challenges.Archive.CoversSince = func(receipt.Timestamp) bool { return true }
	challenges.Archive.FindHeightsSince = func(key uint64, minTime int64) ([]uint64, error) {
		if minTime > arrivalTime {
			return nil, nil
		}
		return challenges.Archive.FindHeights(key)
	}
	answer := challenges.FindAnswer(challenge.Gap{
		Exporter: issuerID, Receipt: inbound.Settled.ID, SecondVersion: 2, FirstTime: receipt.Timestamp(arrivalTime).Add(transition.DecisionHorizon),
	})
	if answer == nil || answer.Arrival == nil || !bytes.Equal(answer.Arrival.Message, arrival) {
		t.Error("the answer lacks the arrival that fits in a request")
	}
}
