package orderstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/tevora-clearing/tessera/receipt"
)

// checkLogTruncation returns ErrDamaged if a log of the first release ends inside the binding of an order that a ledger
// has recorded. An order is sent only after its binding is synced, so no interrupted write explains that.
func checkLogTruncation(fileSystem vfs.FS, directory string, isOrderRecorded func(receipt.OrderID) bool) error {
	_, hasMarker, err := readMarker(fileSystem, directory)
	if hasMarker || err != nil {
		return err
	}
	err = checkFiles(fileSystem, directory, ".log", func(name string, content *io.SectionReader) error {
		logNumber, _, isLog := wal.ParseLogFilename(name)
		log, err := io.ReadAll(content)
		if !isLog || err != nil {
			return err
		}
		switch id, isFound := findIncompleteBinding(log, logNumber); {
		case !isFound:
		case isOrderRecorded == nil: // Opening the store would discard that record unchecked.
			return fmt.Errorf("%s ends inside the record of an order, which only a gateway can check; start one and request its /ready first", name)
		case isOrderRecorded(id):
			return fmt.Errorf("%w: %s is truncated inside the record of an order that was sent", ErrDamaged, name)
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// findIncompleteBinding returns an order that the record binds inside whose first chunk log ends.
func findIncompleteBinding(log []byte, logNumber wal.NumWAL) (id receipt.OrderID, isFound bool) {
	offset, _ := findLogEnd(log, logNumber) // The chunk's header shows whether it is incomplete.
	chunk, headerBytes := log[min(skipPadding(log, offset), len(log)):], getChunkHeaderBytes(log)
	if len(chunk) < headerBytes+batchrepr.HeaderLen || binary.LittleEndian.Uint32(chunk[chunkLogNumberOffset:]) != uint32(logNumber) ||
		len(chunk) >= headerBytes+int(binary.LittleEndian.Uint16(chunk[chunkLengthOffset:])) {
		return id, false
	}
	payload, missingBytes := chunk[headerBytes:], math.MaxInt32
	if chunkType := chunk[chunkTypeOffset]; chunkType == fullChunkType || chunkType == minLongHeaderType {
		missingBytes = int(binary.LittleEndian.Uint16(chunk[chunkLengthOffset:])) - len(payload)
	}
	id, isFound = findBoundRequest(payload[batchrepr.HeaderLen:], missingBytes)
	// That release could bind two keys to one order, of which the first sent it.
	return id, isFound && !bytes.Contains(log[:offset], id[:])
}

// findBoundRequest searches the sorted entries of a batch that lacks up to missingBytes for a request that its outcome
// does not follow. That release wrote such a request only with a key, and one without a key only after sending it.
func findBoundRequest(entries []byte, missingBytes int) (id receipt.OrderID, isFound bool) {
	// An entry has its kind, and then its key and its value, each after its length.
	const keyOffset, keyBytes = 2, len(id) + 2
	const maxBindingEntryBytes = keyOffset + 1 + maxLiteralKeyBytes + sha256.Size + 1 + bindingBytes // An outcome's signatures exceed it.
	header := []byte{byte(pebble.InternalKeyKindSet), byte(keyBytes), prefixOrder}
	for bytes.HasPrefix(entries, header) && len(entries) > keyOffset+keyBytes {
		key, rest := entries[keyOffset:][:keyBytes], entries[keyOffset+keyBytes:]
		valueBytes, lengthBytes := binary.Uvarint(rest)
		if lengthBytes <= 0 || valueBytes > logBlockBytes {
			break
		}
		end := lengthBytes + int(valueBytes)
		id, entries = receipt.OrderID(key[1:]), rest[min(end, len(rest)):]
		outcomeEntry := slices.Concat(header[:keyOffset], encodeOrderKey(id, suffixOutcome))
		mayHaveOutcome := len(rest)+missingBytes-end > maxBindingEntryBytes && bytes.HasPrefix(outcomeEntry, entries[:min(len(entries), len(outcomeEntry))])
		if key[keyBytes-1] == suffixRequest && !mayHaveOutcome {
			return id, true
		}
	}
	return id, false
}
