package legacy

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"

	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Manifest returns the latest manifest that this ledger has adopted. The caller must not modify it.
func (l *Ledger) Manifest() *proof.Manifest {
	l.refreshCache()
	return l.manifest
}

// keyEpoch returns the key epoch that certifies the next block.
func (l *Ledger) keyEpoch() uint32 {
	if value := l.getSetting(settingKeyEpoch); value != nil {
		return binary.BigEndian.Uint32(value)
	}
	return 0
}

// parseCertifiedManifest is proof.ParseManifest without its memory limit, which the blocks of earlier releases may exceed.
func parseCertifiedManifest(encoded []byte) (*proof.Manifest, error) {
	manifest := new(proof.Manifest)
	if err := json.Unmarshal(bytes.TrimPrefix(encoded, []byte("\ufeff")), manifest); err != nil {
		return nil, err
	}
	return manifest, manifest.Validate()
}

// checkManifestUpdate is proof.Manifest.CheckUpdate of the adopted manifest, under the rules in effect.
func (l *Ledger) checkManifestUpdate(next *proof.Manifest) error {
	err := l.Manifest().CheckUpdate(next)
	if l.rulesVersion < rulesVersion3 && errors.Is(err, proof.ErrRevocationUndone) {
		return nil
	}
	return err
}

func (l *Ledger) handleUpdateManifest(id receipt.OrderID, request *requestBody) {
	if request.manifest.Version <= l.manifest.Version {
		l.rejectRequest(id, message.ReasonStaleVersion)
		return
	}
	if l.checkManifestUpdate(request.manifest) != nil {
		l.rejectRequest(id, message.ReasonInvalidManifest)
		return
	}
	previousLedgers := l.knownLedgers
	l.settings.Put([]byte{settingManifest}, request.Payload)
	l.setManifest(request.manifest, request.Payload)
	l.completeRequest(&message.Event{Kind: message.EventManifestUpdated, ID: id, Payload: request.Payload})
	l.loadAnnouncements()
	if l.hasChangedPolicy() {
		l.sendAnnouncements(l.knownLedgers.Subtract(previousLedgers))
	}
	// A new ledger has missed the earlier Fault messages. Without them it would take tainted
	// receipts for clean ones.
	for accused := range l.faulty.All() {
		fault, _ := l.findFault(accused)
		l.forwardFault(&fault, l.knownLedgers.Subtract(previousLedgers))
	}
	l.retryHeldReturns(l.knownLedgers.Subtract(previousLedgers))
	l.sendSealed(l.retired, l.knownLedgers.Subtract(previousLedgers))
}

// handleChangeReplicaKeys starts the next key epoch. Each epoch certifies the
// change that ends it, so a block has at most one.
func (l *Ledger) handleChangeReplicaKeys(id receipt.OrderID, request *requestBody) {
	previous := l.getSetting(settingKeyEpoch)
	if request.Epoch != l.keyEpoch()+1 || request.Epoch >= proof.MaxEpochs ||
		(previous != nil && binary.BigEndian.Uint64(previous[4:]) == l.block.Height) {
		l.rejectRequest(id, message.ReasonStaleVersion)
		return
	}
	l.settings.Put([]byte{settingKeyEpoch}, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, request.Epoch), l.block.Height))
	l.completeRequest(&message.Event{Kind: message.EventKeysChanged, ID: id, Epoch: request.Epoch, Keys: request.Keys})
	l.output.AddIndexKey(indexkey.KeyChanges)
}
