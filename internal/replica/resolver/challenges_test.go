package resolver

import (
	"bytes"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// answerRecorder is a ChallengeHost that keeps the last message.
type answerRecorder struct {
	*testReplica
	answer []byte
}

func (r *answerRecorder) SendToChallenges(_ proof.ReplicaID, encoded []byte) { r.answer = encoded }

func TestOnlyASignedChallengeGetsTheCachedArrival(t *testing.T) {
	for _, signedStates := range [][]bool{{true, false}, {false, true}} {
		network, arrival := newTestNetwork(t), prooftest.NewTransfer(inbound.Settled, issuerID).Export
		network.sendBatch(arrival)
		host := &answerRecorder{testReplica: network.replicas[issuerID]}
		challenges := Challenges{Signer: prooftest.Owner, Archive: host.archive, Host: host, VerifyAuditor: func([]byte, receipt.PublicKey) error { return nil }}
		challenges.Archive.CoversSince = func(receipt.Timestamp) bool { return true }
		challenges.Archive.FindHeightsSince = func(key uint64, _ int64) ([]uint64, error) { return host.findHeights(key) }
		for _, isSigned := range signedStates {
			sent := challenge.New(prooftest.Network, challenge.Gap{Exporter: issuerID, Receipt: inbound.Settled.ID, SecondVersion: 2}, nil, prooftest.Owner)
			if !isSigned {
				sent.Signature[0]++
			}
			err := challenges.HandleMessage(network.now, proof.ReplicaID{Ledger: firstVictim}, sent.AppendTo([]byte{messageChallenge}))
			if err != nil || len(host.answer) == 0 || bytes.Contains(host.answer, arrival) != isSigned {
				t.Errorf("sequence %v, isSigned %t: error is %v and the answer has %d bytes", signedStates, isSigned, err, len(host.answer))
			}
		}
	}
}
