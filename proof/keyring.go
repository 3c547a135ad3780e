package proof

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// Keyring is what one process knows of the network's keys: the latest manifest,
// and the key epochs and retirements that it has verified. It is safe for concurrent use.
type Keyring struct {
	verifier signing.Verifier
	// updateMutex serializes writers, which replace contents as a whole.
	updateMutex sync.Mutex
	contents    atomic.Pointer[keyringContents]
	retirements atomic.Pointer[retirementSet]
}

// keyringContents is immutable once published.
type keyringContents struct {
	manifest *Manifest
	epochs   []epochChain // By ledger.
	// conflictingChanges holds an encoded EpochChange of each ledger with a key conflict.
	conflictingChanges map[label.LedgerID][]byte
	revision           uint64
}

// NewKeyring returns a Keyring that trusts manifest, which the caller must not
// modify afterwards. A nil verifier selects the default one.
func NewKeyring(manifest *Manifest, verifier signing.Verifier) *Keyring {
	if verifier == nil {
		verifier = signature.NewVerifier()
	}
	keyring := &Keyring{verifier: verifier}
	keyring.publishManifest(manifest, keyringContents{})
	keyring.retirements.Store(new(retirementSet))
	return keyring
}

// ParseKeyring returns a Keyring, with the default verifier, for a manifest
// file whose signature it has checked.
func ParseKeyring(manifestFile []byte) (*Keyring, error) {
	manifest, err := ParseManifest(manifestFile)
	if err != nil {
		return nil, err
	}
	keyring := NewKeyring(manifest, nil)
	if err := manifest.Verify(keyring.verifier); err != nil {
		return nil, err
	}
	return keyring, nil
}

func (k *Keyring) publishManifest(manifest *Manifest, contents keyringContents) {
	epochs := slices.Clone(contents.epochs)
	for index := len(epochs); index < len(manifest.Ledgers); index++ {
		epochs = append(epochs, epochChain{{keys: manifest.Ledgers[index].GenesisKeys()}})
	}
	contents.manifest, contents.epochs = manifest, epochs
	k.publishContents(contents)
}

func (k *Keyring) publishContents(contents keyringContents) {
	contents.revision = contents.manifest.Version + uint64(len(contents.conflictingChanges))
	for _, epochs := range contents.epochs {
		contents.revision += uint64(len(epochs) - 1)
	}
	k.contents.Store(&contents)
}

// Manifest returns the latest manifest, which the caller must not modify.
func (k *Keyring) Manifest() *Manifest { return k.contents.Load().manifest }

// Network returns the network's ID.
func (k *Keyring) Network() receipt.NetworkID { return k.Manifest().Network }

// LedgerCount returns the number of ledgers in the latest manifest.
func (k *Keyring) LedgerCount() int { return len(k.Manifest().Ledgers) }

// Revision returns a number that increases whenever k learns a manifest, a key epoch or a key conflict.
func (k *Keyring) Revision() uint64 { return k.contents.Load().revision }

// Verifier returns the signature verifier of k.
func (k *Keyring) Verifier() signing.Verifier { return k.verifier }

// UpdateManifest adopts next if it is a valid, signed successor of the latest
// manifest. It ignores a manifest whose version is not higher.
func (k *Keyring) UpdateManifest(next *Manifest) error {
	k.updateMutex.Lock()
	defer k.updateMutex.Unlock()
	contents := k.contents.Load()
	if next.Version <= contents.manifest.Version {
		return nil
	}
	if err := contents.manifest.CheckUpdate(next); err != nil {
		return err
	}
	if err := next.Verify(k.verifier); err != nil {
		return err
	}
	k.publishManifest(next, *contents)
	return nil
}

// getEpochs returns the known epochs of ledger, or nil if it is not in the manifest.
func (k *Keyring) getEpochs(ledger label.LedgerID) epochChain {
	if epochs := k.contents.Load().epochs; int(ledger) < len(epochs) {
		return epochs[ledger]
	}
	return nil
}

// CurrentEpoch returns the latest known key epoch of ledger.
func (k *Keyring) CurrentEpoch(ledger label.LedgerID) uint32 {
	return uint32(max(len(k.getEpochs(ledger))-1, 0))
}

// CurrentKeys returns the replica keys of the latest known epoch of ledger.
func (k *Keyring) CurrentKeys(ledger label.LedgerID) (keys ReplicaKeys, found bool) {
	keys, _, found = k.KeysAt(ledger, maxCounter)
	return keys, found
}

// CurrentKey returns the key of replica in the latest known epoch.
func (k *Keyring) CurrentKey(replica ReplicaID) (key receipt.PublicKey, found bool) {
	keys, found := k.CurrentKeys(replica.Ledger)
	if !found || replica.Index >= ReplicaCount {
		return key, false
	}
	return keys[replica.Index], true
}

// HasHadKey reports whether key is or was that of replica, as far as k knows.
func (k *Keyring) HasHadKey(replica ReplicaID, key receipt.PublicKey) bool {
	return replica.Index < ReplicaCount && slices.ContainsFunc(k.getEpochs(replica.Ledger), func(epoch keyEpoch) bool { return epoch.keys[replica.Index] == key })
}

// KeysAt returns the keys and the epoch that sign at height, as far as k knows.
func (k *Keyring) KeysAt(ledger label.LedgerID, height uint64) (keys ReplicaKeys, epoch uint32, found bool) {
	epochs := k.getEpochs(ledger)
	if epochs == nil {
		return keys, 0, false
	}
	epoch = epochs.findEpoch(height)
	return epochs[epoch].keys, epoch, true
}

// AppendCertificateItems appends the QuorumSize signatures that make certified
// valid, for a caller that verifies many certificates in one batch. An error
// that matches ErrUnknownEpoch or ErrUnknownLedger can end once k learns more.
func (k *Keyring) AppendCertificateItems(items []signing.Item, certified *CertifiedHeader) ([]signing.Item, error) {
	header, certificate := &certified.Header, &certified.Certificate
	epochs := k.getEpochs(header.Ledger)
	switch {
	case header.Network != k.Network():
		return items, fmt.Errorf("%w: network is %s, expected %s", ErrInvalidCertificate, header.Network, k.Network())
	case epochs == nil:
		return items, fmt.Errorf("%w %d: the manifest has %d ledgers; a ledger that was admitted later needs a newer manifest", ErrUnknownLedger, header.Ledger, k.LedgerCount())
	case k.CheckKeyConflict(header.Ledger) != nil:
		return items, k.CheckKeyConflict(header.Ledger)
	case uint64(header.Epoch) >= uint64(len(epochs)):
		return items, fmt.Errorf("%w: ledger %d, height %d: epoch is %d, latest known is %d",
			ErrUnknownEpoch, header.Ledger, header.Height, header.Epoch, len(epochs)-1)
	case header.Epoch != epochs.findEpoch(header.Height):
		return items, fmt.Errorf("%w: ledger %d, height %d: epoch is %d, expected %d",
			ErrInvalidCertificate, header.Ledger, header.Height, header.Epoch, epochs.findEpoch(header.Height))
	case !certificate.Signers.IsQuorum():
		return items, fmt.Errorf("%w: ledger %d, height %d: signer set is %#b, expected %d of %d replicas",
			ErrInvalidCertificate, header.Ledger, header.Height, certificate.Signers, QuorumSize, ReplicaCount)
	}
	digest := VoteDigest(certificate.View, header.Hash())
	for index, vote := range certificate.All {
		items = append(items, signing.Item{PublicKey: epochs[header.Epoch].keys[index], Digest: digest, Signature: vote})
	}
	return items, nil
}

// VerifyCertificate checks that a quorum of the header's ledger, with the keys
// of the header's height, voted for it.
func (k *Keyring) VerifyCertificate(certified *CertifiedHeader) error {
	items, err := k.AppendCertificateItems(make([]signing.Item, 0, QuorumSize), certified)
	if err == nil && !signature.VerifyAll(k.verifier, items) {
		return fmt.Errorf("%w: ledger %d, height %d: a vote signature does not verify",
			ErrInvalidCertificate, certified.Header.Ledger, certified.Header.Height)
	}
	return err
}
