package sim

import (
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// lieAfterKeyChange tells a lie whose evidence needs a key epoch that is in no manifest. A fork
// is signed with the first three genesis keys, so only the last one changes.
func (d *dishonestNetwork) lieAfterKeyChange(liar, victim label.LedgerID) {
	d.Tracef("key change of ledger %d", liar)
	d.Coverage["lie.key_change"]++
	change := d.RotateKeys(d.Replicas(liar)[proof.ReplicaCount-1])
	installKey := change.OnDone
	change.OnDone = func() {
		installKey()
		if change.IsDone() {
			d.submitLieOfKind(drawElement(d.Random, byzantine.DoubleSpend, byzantine.VersionGap, byzantine.Fork), liar, victim)
		}
	}
}

// declareBeforeManifest has a new key of the authority declare liar faulty, while victim gets no gossip.
// The Fault messages then overtake the manifest under which they verify.
func (d *dishonestNetwork) declareBeforeManifest(liar, victim label.LedgerID) {
	if d.isAuthorityKeyFixed {
		return
	}
	d.Tracef("declaration of ledger %d before ledger %d has the manifest", liar, victim)
	d.Coverage["lie.fault_before_manifest"]++
	manifest, signer := *d.Manifest, symbolic.NewSigner("second authority key")
	manifest.Version++
	if err := manifest.ApplyKeyChange(proof.NewKeyChange(manifest.Network, proof.AuthorityHolder, AuthoritySigner(), signer.PublicKey())); err != nil {
		d.Failf("replace the authority's key: %v", err)
	}
	manifest.Sign(signer)
	declaration := proof.Declaration{Network: manifest.Network, Ledger: liar}
	declaration.Sign(signer)
	d.Schedule(d.DrawDuration(0, maxFaultDuration), d.DropPackets(func(packet *Packet) bool {
		return len(packet.Frame) > 0 && packet.Frame[0] == replica.FrameDetection && packet.To.ID.Ledger == victim
	}))
	receiver := d.drawMember(d.honest.Subtract(label.NewSet(victim)))
	d.submitUntilExecuted(message.Request{Kind: message.RequestUpdateManifest, Ledger: receiver, Payload: manifest.Encode()}, func() {
		d.Client.Submit(message.Request{Kind: message.RequestDeclareFaulty, Ledger: receiver, Payload: declaration.AppendTo(nil)}, nil)
	})
}

// submitUntilExecuted submits request with a new deadline after each expiry, which a TimeSkip can cause.
func (d *dishonestNetwork) submitUntilExecuted(request message.Request, onExecuted func()) {
	call := d.Client.Submit(request, nil)
	call.OnDone = func() {
		if call.Event.Reason == message.ReasonExpired {
			d.submitUntilExecuted(request, onExecuted)
		} else {
			onExecuted()
		}
	}
}
