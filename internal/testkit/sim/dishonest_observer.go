package sim

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// channelObserver sees every delivery and tries to make evidence from them, as
// an auditor would against a dishonest ledger and a liar would against an honest one.
type channelObserver struct {
	network *dishonestNetwork
	// isAuditor submits the evidence against dishonest ledgers. Without it, only the ledgers detect lies.
	isAuditor bool

	// observedBatches is a set, because a lying leader can send a later batch first.
	observedBatches map[batchID]bool
	statements      map[statementSubject][]proof.StatementProof
	latestHeaders   map[label.LedgerID]proof.CertifiedHeader
}

// statementSubject groups the statements of one author about one receipt or one order.
type statementSubject struct {
	author  label.LedgerID
	receipt receipt.ID
	order   receipt.OrderID
}

func newChannelObserver(network *dishonestNetwork) *channelObserver {
	observer := &channelObserver{
		network: network, observedBatches: map[batchID]bool{},
		statements: map[statementSubject][]proof.StatementProof{}, latestHeaders: map[label.LedgerID]proof.CertifiedHeader{},
	}
	network.AddRule(observer.observePacket)
	return observer
}

type batchID struct {
	sender, receiver label.LedgerID
	sequence         uint64
}

func (o *channelObserver) observePacket(packet *Packet) {
	if len(packet.Frame) == 0 || packet.Frame[0] != replica.FrameDelivery {
		return
	}
	delivery, err := proof.ParseDelivery(packet.Frame[1:])
	if err != nil {
		return
	}
	var newBatches []batchID
	for sequence := delivery.FirstSequence; sequence < delivery.EndSequence(); sequence++ {
		if id := (batchID{delivery.Sender(), delivery.Receiver, sequence}); !o.observedBatches[id] {
			newBatches = append(newBatches, id)
		}
	}
	if len(newBatches) == 0 || delivery.VerifyInclusion() != nil || o.network.Client.keyring.VerifyCertificate(&delivery.Certified) != nil {
		return
	}
	if previous, found := o.latestHeaders[delivery.Sender()]; found && o.network.honest.Contains(delivery.Sender()) {
		fork := &proof.Evidence{Kind: proof.EvidenceFork, Fork: proof.Fork{Low: previous, High: delivery.Certified, Links: delivery.Links}}
		if fork.Verify(o.network.Client.keyring) == nil {
			o.reportEvidence(fork)
		}
	}
	o.latestHeaders[delivery.Sender()] = delivery.Certified
	for _, id := range newBatches {
		o.observedBatches[id] = true
		batchIndex := int(id.sequence - delivery.FirstSequence)
		for index, encoded := range delivery.Batches[batchIndex].Messages {
			if o.network.Dishonest.Contains(id.sender) {
				o.network.outcomes.ObserveDishonestMessage(id.sender, id.receiver, encoded)
			} else {
				o.network.requireNoError(o.network.outcomes.ObserveMessage(id.sender, encoded))
			}
			kind := wire.PeekKind(encoded)
			if kind.IsStatement() || kind == message.KindSettleNotice {
				o.observeStatement(delivery.ProveMessage(batchIndex, index))
			}
		}
	}
}

func (o *channelObserver) observeStatement(proven proof.StatementProof) {
	keyring := o.network.Client.keyring
	truncated := proven
	truncated.Message = proven.Message[:len(proven.Message)-1]
	o.reportEvidence(proof.FindEvidence(keyring, truncated))
	o.reportEvidence(proof.FindEvidence(keyring, proven))
	statement, err := transition.ParseStatement(proven.Network(), proven.Author(), proven.Message)
	if err != nil {
		return
	}
	o.network.challenger.observeMove(proven, statement)
	subject := statementSubject{author: proven.Author(), order: statement.OrderID}
	if statement.Kind == message.KindExport {
		subject = statementSubject{author: proven.Author(), receipt: statement.States[0].ID}
	}
	// The author's latest Return is about an unrelated order.
	latestReturn := statementSubject{author: proven.Author()}
	for _, earlier := range slices.Concat(o.statements[subject], o.statements[latestReturn]) {
		o.reportEvidence(proof.FindEvidence(keyring, earlier, proven))
	}
	o.statements[subject] = append(o.statements[subject], proven)
	if statement.Kind == message.KindReturn {
		o.statements[latestReturn] = []proof.StatementProof{proven}
	}
}

func (o *channelObserver) reportEvidence(evidence *proof.Evidence) {
	switch d := o.network; {
	case evidence == nil:
	case d.honest.Contains(evidence.Accused()):
		d.Failf("%s evidence against honest ledger %d verifies", evidence.Kind, evidence.Accused())
	case o.isAuditor && !d.provedFaulty.Contains(evidence.Accused()) && proof.CheckAccusationLimits(evidence) == nil:
		d.provedFaulty.Add(evidence.Accused())
		d.Coverage["auditor."+evidence.Kind.String()]++
		d.submitEvidence(d.drawMember(d.honest), evidence.AppendTo(nil))
	}
}

// submitEvidence submits payload again whenever its request expires.
func (d *dishonestNetwork) submitEvidence(to label.LedgerID, payload []byte) {
	call := d.Client.Submit(message.Request{Kind: message.RequestEvidence, Ledger: to, Payload: payload}, nil)
	call.OnDone = func() {
		if call.Event.Reason == message.ReasonExpired {
			d.submitEvidence(to, payload)
		}
	}
}
