package ledger

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// CheckManifestUpdate is proof.Manifest.CheckUpdate of the adopted manifest.
func (l *Ledger) CheckManifestUpdate(next *proof.Manifest) error {
	return l.Manifest().CheckUpdate(next)
}

func (l *Ledger) handleUpdateManifest(id receipt.OrderID, request *requestBody) {
	context := l.context
	if request.manifest.Version <= context.Manifest.Version {
		context.RejectRequest(id, message.ReasonStaleVersion)
		return
	}
	if l.CheckManifestUpdate(request.manifest) != nil {
		context.RejectRequest(id, message.ReasonInvalidManifest)
		return
	}
	previousLedgers := context.Known
	context.PutManifest(request.manifest, request.Payload)
	context.CompleteRequest(&message.Event{Kind: message.EventManifestUpdated, ID: id, Payload: request.Payload})
	l.issuer.RetryStepsOfKeys(request.manifest.ListKeys(proof.AuthorityHolder))
	admitted := context.Known.Subtract(previousLedgers)
	if admitted.IsEmpty() {
		return
	}
	if context.Policies[l.id].Version > 0 { // The manifest no longer gives this ledger's policy.
		l.announcePolicy(admitted)
	}
	l.destination.RetryHeldReturns(admitted)
	l.informOfFaults(admitted)
}

// informOfFaults is for receivers that have missed the earlier messages. Without them they would take tainted receipts for clean ones.
func (l *Ledger) informOfFaults(receivers label.Set) {
	l.faults.ForwardFaults(l.context.Faulty, receivers)
	l.queueSeals(l.context.Retired)
}

// handleChangeReplicaKeys starts the next key epoch. Each epoch certifies the
// change that ends it, so a block has at most one.
func (l *Ledger) handleChangeReplicaKeys(id receipt.OrderID, request *requestBody) {
	context := l.context
	previous := context.GetSetting(state.SettingKeyEpoch)
	if request.Epoch != l.KeyEpoch()+1 || request.Epoch >= proof.MaxEpochs ||
		(previous != nil && binary.BigEndian.Uint64(previous[4:]) == context.Block.Height) {
		context.RejectRequest(id, message.ReasonStaleVersion)
		return
	}
	context.PutSetting(state.SettingKeyEpoch, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, request.Epoch), context.Block.Height))
	context.CompleteRequest(&message.Event{Kind: message.EventKeysChanged, ID: id, Epoch: request.Epoch, Keys: request.Keys})
}
