package proof

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// MaxEpochs bounds the key epochs of one ledger, epoch 0 included. A replica's
// TLS certificate carries every change, and crypto/tls limits it to 256 KiB.
const MaxEpochs = 150

// ErrUnknownEpoch reports a certificate of a key epoch that the Keyring has not learned.
var ErrUnknownEpoch = errors.New("unknown key epoch")

// EpochChange is the proof of a KeysChanged event. The old keys certify it, and
// the new keys sign from the next height.
type EpochChange = EventProof

type keyEpoch struct {
	firstHeight uint64
	keys        ReplicaKeys
	// encodedChange is the EpochChange that started the epoch; nil for epoch 0.
	encodedChange []byte
	// certified is the header of that change.
	certified CertifiedHeader
}

// epochChain holds a ledger's key epochs, indexed by epoch.
type epochChain []keyEpoch

func (c epochChain) findEpoch(height uint64) uint32 {
	epoch := len(c) - 1
	for c[epoch].firstHeight > height {
		epoch--
	}
	return uint32(epoch)
}

// AddEpochChange verifies change and learns the epoch that it starts. It
// ignores a change whose epoch is already known.
func (k *Keyring) AddEpochChange(change *EpochChange) error {
	k.updateMutex.Lock()
	defer k.updateMutex.Unlock()
	header := &change.Certified.Header
	if header.Epoch < k.CurrentEpoch(header.Ledger) {
		return nil
	}
	if err := change.Verify(k); err != nil {
		return err
	}
	keys, err := parseNewKeys(change)
	if err != nil {
		return fmt.Errorf("%w: key change of ledger %d at height %d: %w", ErrInvalidProof, header.Ledger, header.Height, err)
	}
	contents := *k.contents.Load()
	contents.epochs = slices.Clone(contents.epochs)
	contents.epochs[header.Ledger] = append(slices.Clip(contents.epochs[header.Ledger]),
		keyEpoch{firstHeight: header.Height + 1, keys: keys, encodedChange: change.AppendTo(nil), certified: change.Certified})
	k.publishContents(contents)
	return nil
}

func parseNewKeys(change *EpochChange) (ReplicaKeys, error) {
	event, err := message.ParseEvent(change.Event)
	switch expected := change.Certified.Header.Epoch + 1; {
	case err != nil:
		return ReplicaKeys{}, err
	case event.Kind != message.EventKeysChanged:
		return ReplicaKeys{}, fmt.Errorf("event is %s, expected %s", event.Kind, message.EventKeysChanged)
	case event.Epoch != expected || event.Epoch >= MaxEpochs:
		return ReplicaKeys{}, fmt.Errorf("new epoch is %d, expected %d and below %d", event.Epoch, expected, MaxEpochs)
	}
	return event.Keys, checkDistinctKeys(event.Keys)
}

// LastKeyChange returns the certified header of the latest known key change of
// ledger, or the zero value if the ledger is in epoch 0.
func (k *Keyring) LastKeyChange(ledger label.LedgerID) CertifiedHeader {
	if epochs := k.getEpochs(ledger); epochs != nil {
		return epochs[len(epochs)-1].certified
	}
	return CertifiedHeader{}
}

// CheckKeysValidSince returns an error that matches ErrInvalidCertificate if the keys of header were replaced
// before minTime. The header of that change is exempt, because an idle ledger has no later one.
func (k *Keyring) CheckKeysValidSince(header *Header, minTime receipt.Timestamp) error {
	epochs := k.getEpochs(header.Ledger)
	if uint64(header.Epoch)+1 >= uint64(len(epochs)) {
		return nil
	}
	change := &epochs[header.Epoch+1].certified.Header
	if change.Time >= minTime || change.Hash() == header.Hash() {
		return nil
	}
	return fmt.Errorf("%w: ledger %d, height %d: the keys of epoch %d were replaced at %v", ErrInvalidCertificate, header.Ledger, header.Height, header.Epoch, change.Time)
}

// EncodeEpochChain returns every known EpochChange of ledger, in order, or nil
// if the ledger is in epoch 0. The concatenation of chains is also a chain.
func (k *Keyring) EncodeEpochChain(ledger label.LedgerID) []byte {
	return k.getEpochs(ledger).encodeThrough(MaxEpochs)
}

func (c epochChain) encodeThrough(lastEpoch uint32) (chain []byte) {
	for epoch := range c {
		if uint32(epoch) <= lastEpoch {
			chain = append(chain, c[epoch].encodedChange...)
		}
	}
	return chain
}

// AddEpochChain learns the epochs in a result of EncodeEpochChain. After an
// error, k keeps the epochs that preceded it.
func (k *Keyring) AddEpochChain(chain []byte) error { return k.addEpochChain(chain, MaxEpochs) }

func (k *Keyring) addEpochChain(chain []byte, lastEpoch uint32) error {
	return visitEpochChanges(chain, func(change *EpochChange) error {
		if change.Certified.Header.Epoch >= lastEpoch {
			return nil
		}
		return k.AddEpochChange(change)
	})
}

// visitEpochChanges stops at the first error.
func visitEpochChanges(chain []byte, visit func(*EpochChange) error) error {
	var change EpochChange
	for reader := codec.NewReader(chain); reader.Len() > 0; {
		change.decode(&reader)
		if reader.Err() != nil {
			return reader.Err()
		}
		err := visit(&change)
		if err != nil {
			return err
		}
	}
	return nil
}
