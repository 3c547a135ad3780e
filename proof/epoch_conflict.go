package proof

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tevora-clearing/tessera/label"
)

// A dishonest ledger can certify two different changes of one key epoch. The replicas of another
// ledger would then disagree about its certificates, and reject each other's blocks for good.
// So they compare their epochs, and after such a key conflict accept none of its certificates.

// CompareAndAddEpochChain is AddEpochChain, but also records each change that conflicts with a known one.
// Evidence still verifies afterwards, because it has its own epoch chains.
func (k *Keyring) CompareAndAddEpochChain(chain []byte) error {
	return visitEpochChanges(chain, func(change *EpochChange) error {
		header := &change.Certified.Header
		switch {
		case k.CheckKeyConflict(header.Ledger) != nil:
			return nil
		case header.Epoch < k.CurrentEpoch(header.Ledger):
			return k.maybeRecordConflict(change)
		}
		return k.AddEpochChange(change)
	})
}

// maybeRecordConflict takes a change that starts a known epoch.
func (k *Keyring) maybeRecordConflict(change *EpochChange) error {
	k.updateMutex.Lock()
	defer k.updateMutex.Unlock()
	header, contents := &change.Certified.Header, *k.contents.Load()
	known := &contents.epochs[header.Ledger][header.Epoch+1]
	keys, err := parseNewKeys(change)
	if err != nil || keys == known.keys && header.Height+1 == known.firstHeight {
		return err
	}
	err = change.Verify(k.truncateEpochs(header.Ledger, header.Epoch))
	if err != nil {
		return err
	}
	conflicts := map[label.LedgerID][]byte{header.Ledger: change.AppendTo(nil)}
	maps.Copy(conflicts, contents.conflictingChanges)
	contents.conflictingChanges = conflicts
	k.publishContents(contents)
	return nil
}

// truncateEpochs returns a copy of k that knows no epoch of ledger after lastEpoch.
func (k *Keyring) truncateEpochs(ledger label.LedgerID, lastEpoch uint32) *Keyring {
	epochs := slices.Clone(k.contents.Load().epochs)
	epochs[ledger] = epochs[ledger][:lastEpoch+1]
	truncated := NewKeyring(k.Manifest(), k.verifier)
	truncated.publishManifest(k.Manifest(), keyringContents{epochs: epochs})
	return truncated
}

// CheckKeyConflict returns an error that matches ErrInvalidCertificate if k has recorded a key conflict of ledger.
func (k *Keyring) CheckKeyConflict(ledger label.LedgerID) error {
	if k.contents.Load().conflictingChanges[ledger] != nil {
		return fmt.Errorf("%w: ledger %d has certified conflicting key changes", ErrInvalidCertificate, ledger)
	}
	return nil
}

// EncodeKeyChanges returns the epoch chain of ledger, followed by the change that conflicts with it, if any.
func (k *Keyring) EncodeKeyChanges(ledger label.LedgerID) []byte {
	return append(k.EncodeEpochChain(ledger), k.contents.Load().conflictingChanges[ledger]...)
}

// CountKeyChanges returns the number of changes that EncodeKeyChanges encodes.
func (k *Keyring) CountKeyChanges(ledger label.LedgerID) int {
	if k.CheckKeyConflict(ledger) != nil {
		return int(k.CurrentEpoch(ledger)) + 1
	}
	return int(k.CurrentEpoch(ledger))
}
