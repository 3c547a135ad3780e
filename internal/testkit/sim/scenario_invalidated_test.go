package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	faultrules "github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// forgedSource certifies anything with the source's keys. Copying the value forks it.
type forgedSource struct {
	scenario
	chain   prooftest.Chain
	epoch   uint32
	signers [proof.ReplicaCount]signing.Signer
}

func (f *forgedSource) certifyHeader(certified *proof.CertifiedHeader) {
	certified.Header.Network, certified.Header.Epoch, certified.Certificate = f.Manifest.Network, f.epoch, proof.Certificate{}
	f.chain.Headers[len(f.chain.Headers)-1] = certified.Header
	for index := range uint8(proof.QuorumSize) {
		certified.Certificate.AddSignature(index, f.signers[index].Sign(proof.VoteDigest(0, certified.Header.Hash())))
	}
}

// changeKeys presents the change to nodes, as a handshake does.
func (f *forgedSource) changeKeys(nodes []*Node) {
	event, signers := message.Event{Kind: message.EventKeysChanged, Epoch: f.epoch + 1}, f.signers
	for index := range signers {
		signers[index] = symbolic.NewSigner(fmt.Sprint(nodes[0], index))
		event.Keys[index] = signers[index].PublicKey()
	}
	change := f.chain.EmitEvent(&event)
	f.certifyHeader(&change.Certified)
	f.epoch, f.signers = event.Epoch, signers
	for _, node := range nodes {
		err := node.keyring.AddEpochChange(change)
		f.expect(err == nil, "replica %s refuses the key change: %v", node, err)
	}
}

// sendDelivery skips a height, at which a fork can change the keys.
func (f *forgedSource) sendDelivery(nodes []*Node) {
	f.certifyHeader(&f.chain.EmitEvent(&message.Event{Kind: message.EventRelayed}).Certified)
	delivery := f.chain.SendMessages(destination, []byte{0})
	f.certifyHeader(&delivery.Certified)
	frame := delivery.AppendTo([]byte{replica.FrameDelivery})
	for _, node := range nodes {
		node.enqueue(func(now clock.Reading) { node.machine.HandlePeerMessage(now, proof.ReplicaID{Ledger: source}, frame) })
	}
}

func (f *forgedSource) submitAnswer(nodes []*Node) {
	answer := challenge.NewPrunedAnswer(f.Manifest.Network, challenge.Gap{Exporter: source}, 0, f.signers[0])
	request := message.Request{Kind: message.RequestAnswer, Ledger: destination, Deadline: f.Now().Add(message.MaxLifetime / 2), Payload: answer.AppendTo(nil)}
	for _, node := range nodes {
		batch, tag := f.Client.addEntry(node, func(result response) {
			f.expect(result.err == nil, "replica %s refuses the answer: %v", node, result.err)
		})
		batch.Submits = append(batch.Submits, &api.Submit{Tag: tag, Request: request.AppendTo(nil)})
	}
}

// runWithQueuedInput lets the destination commit nothing during queueInput, and requires that it works normally afterwards.
func runWithQueuedInput(t *testing.T, name string, queueInput func(forgedSource)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		f := forgedSource{scenario: scenario{New(DefaultOptions(1)), t}, chain: prooftest.Chain{Ledger: source}}
		defer f.Close()
		f.issueReceipt(destination)
		for index, node := range f.Replicas(source) {
			f.signers[index] = node.Signer
			node.Kill()
		}
		endDrops := f.DropPackets(func(packet *Packet) bool { return packet.Frame != nil })
		queueInput(f)
		f.RunFor(queueingTime)
		endDrops()
		f.RunFor(10 * time.Second)
		view := f.Replicas(destination)[0].Status().View
		call := f.submitIssue(destination, 1)
		f.RunFor(time.Second)
		f.expect(call.IsSaved(), "the destination commits nothing")
		f.RunFor(20 * time.Second)
		f.expect(f.Replicas(destination)[0].Status().View == view, "the destination keeps changing its view")
	})
}

const queueingTime = 100 * time.Millisecond

func TestKeyChangesOfAnotherLedgerHaltNobody(t *testing.T) {
	for name, sendInput := range map[string]func(*forgedSource, []*Node){"delivery": (*forgedSource).sendDelivery, "request": (*forgedSource).submitAnswer} {
		runWithQueuedInput(t, name+"_invalidated_by_a_change", func(f forgedSource) {
			sendInput(new(f), f.Replicas(destination))
			f.RunFor(queueingTime)
			f.changeKeys(f.Replicas(destination))
		})
		runWithQueuedInput(t, name+"_under_conflicting_changes", func(f forgedSource) {
			for _, nodes := range [][]*Node{f.Replicas(destination)[:2], f.Replicas(destination)[2:]} {
				fork := f
				fork.changeKeys(nodes)
				sendInput(&fork, nodes)
			}
		})
	}
}

// The certificate expires, or is revoked, between the commit of the challenge and its arrival at the exporter.
func TestChallengeOfFormerAuditorDisputesNobody(t *testing.T) {
	options := DefaultOptions(1)
	options.ConfigureReplica = func(node *Node, config *replica.Config, host replica.Host) replica.Host {
		if node.ID.Ledger == source {
			config.VerifyAuditor = func([]byte, receipt.PublicKey) error { return errors.New("the certificate has expired") }
		}
		return host
	}
	runFalseChallenge(t, "expired_at_exporter", options, func(f falseChallenge) {
		f.submitChallenge()
		f.runWithoutDispute(faultrules.ChallengeTimeout+3*time.Second, 0)
	})
}
