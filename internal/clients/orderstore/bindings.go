package orderstore

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/tevora-clearing/tessera/receipt"
)

// KeyState identifies the records that Key had when it was read.
type KeyState struct {
	Key         string
	LastOrderID receipt.OrderID
}

// NewKeyState returns the state of a key for which FindByKey has returned records.
func NewKeyState(key string, records []Record) KeyState {
	return KeyState{key, getLastOrderID(records)}
}

// getKeyLock returns the one lock of all encoded keys that differ from key only in leading zeros.
func (d *database) getKeyLock(key []byte) *sync.Mutex {
	return &d.keyLocks[xxhash.Sum64(bytes.TrimLeft(key[1:], "0"))%keyLockCount]
}

// getOrderLock returns a lock that may be taken after that of a key, but not before it.
func (d *database) getOrderLock(id receipt.OrderID) *sync.Mutex {
	return &d.orderLocks[xxhash.Sum64(id[:])%keyLockCount]
}

func acquireLock(lock *sync.Mutex) *sync.Mutex {
	lock.Lock()
	return lock
}

// findByKeys returns the records of each of keys, each followed by a zero Record.
func (d *database) findByKeys(keys []string) (all []Record, _ error) {
	for _, key := range keys {
		records, err := d.executeKeyCommand(&Command{Kind: commandFindByKey, Key: key})
		if err != nil {
			return nil, err
		}
		all = append(append(all, records...), Record{})
	}
	return all, nil
}

func (d *database) executeKeyCommand(command *Command) ([]Record, error) {
	key := encodeIdempotencyKey(command.Key)
	defer acquireLock(d.getKeyLock(key)).Unlock()
	current, err := d.readBindings(key)
	if err != nil || command.Kind == commandFindByKey || getLastOrderID(current) != command.OrderID {
		return current, err
	}
	for _, padding := range command.Paddings {
		records, err := d.readBindings(encodeIdempotencyKey(padding.Key))
		if err != nil || getLastOrderID(records) != padding.LastOrderID {
			return current, err
		}
	}
	defer acquireLock(d.getOrderLock(command.Record.OrderID)).Unlock()
	duplicate, err := d.readOrder(command.Record.OrderID)
	if err != nil || duplicate.Exists() {
		return current, err
	}
	current = append(current, command.Record)
	return current, d.committer.commitEntries(d.db, d.prepareEntries([]entry{{key, encodeBindings(current...)}}, &command.Record))
}

func encodeBindings(records ...Record) []byte {
	encoded := make([]byte, 0, len(records)*bindingBytes)
	for _, record := range records {
		encoded = append(append(encoded, record.OrderID[:]...), record.Fingerprint[:]...)
	}
	return encoded
}

func getLastOrderID(records []Record) receipt.OrderID {
	if len(records) == 0 {
		return receipt.OrderID{}
	}
	return records[len(records)-1].OrderID
}

func encodeIdempotencyKey(key string) []byte {
	encoded := append([]byte{prefixKey}, key[:min(len(key), maxLiteralKeyBytes)]...)
	if len(key) > maxLiteralKeyBytes {
		digest := sha256.Sum256([]byte(key))
		return append(encoded, digest[:]...)
	}
	return encoded
}

func (d *database) readBindings(key []byte) (records []Record, _ error) {
	bindings, err := d.readLatestValue(key)
	if len(bindings)%bindingBytes != 0 {
		return nil, fmt.Errorf("a key's bindings have %d bytes, expected a multiple of %d", len(bindings), bindingBytes)
	}
	for binding := range slices.Chunk(bindings, bindingBytes) {
		id := receipt.OrderID(binding)
		record, err := d.readOrder(id)
		if err != nil {
			return nil, err
		}
		if !record.Exists() {
			return nil, fmt.Errorf("a key is bound to a request with deadline %v, which is missing", id.Deadline().Time())
		}
		paddingFlag, err := d.readLatestValue(encodeOrderKey(id, suffixPadding))
		if err != nil {
			return nil, err
		}
		record.Fingerprint, record.MatchesAllPaddings = receipt.Digest(binding[len(id):]), paddingFlag != nil
		records = append(records, record)
	}
	return records, err
}

// removeBindingsBefore returns those of bindings whose deadlines do not precede cutoff.
func removeBindingsBefore(bindings []byte, cutoff receipt.Timestamp) (kept []byte) {
	for binding := range slices.Chunk(bindings, bindingBytes) {
		if len(binding) < bindingBytes || receipt.OrderID(binding).Deadline() >= cutoff {
			kept = append(kept, binding...)
		}
	}
	return kept
}

// pruneKey reads the bindings under their lock, because a running gateway may add one.
func (d *database) pruneKey(key []byte, cutoff receipt.Timestamp) error {
	defer acquireLock(d.getKeyLock(key)).Unlock()
	bindings, err := readValue(d.db, key)
	if err != nil {
		return err
	}
	kept := removeBindingsBefore(bindings, cutoff)
	if kept == nil {
		return d.db.Delete(key, pebble.NoSync)
	}
	return d.db.Set(key, kept, pebble.NoSync)
}
