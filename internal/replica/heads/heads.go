// Package heads keeps the latest certificate that each other ledger has delivered, which
// stops that ledger from signing again on old disks.
//
// The certificates are not replicated state, because a replay of the archive lacks their
// signatures. A file has those up to the latest snapshot, and the log has the later ones.
package heads

import (
	"cmp"
	"errors"
	"io/fs"
	"sync"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// Store has the file. It is safe for concurrent use.
type Store interface {
	ReadHeads() ([]byte, error)
	WriteHeads(heads []byte) error
}

// Set has one certified header per ledger. It is safe for concurrent use.
type Set struct {
	store Store
	// loadError is the damage or absence that LoadSet found, until an Exchange starts to replace the file.
	loadError error
	// saveMutex keeps an earlier Save from replacing the file of a later one.
	saveMutex    sync.Mutex
	savedVersion uint64

	mutex     sync.Mutex
	certified []proof.CertifiedHeader // By ledger.
	version   uint64
}

// LoadSet reads the file of store. If that is missing or damaged, an Exchange gets the heads from the peers.
func LoadSet(store Store) *Set {
	s := &Set{store: store}
	encoded, err := store.ReadHeads()
	for _, certified := range parseHeads(encoded) {
		s.recordHead(&certified)
	}
	s.savedVersion, s.loadError = s.version, err
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.version++ // The next Save replaces the file.
	}
	return s
}

// parseHeads ends at the first malformed header.
func parseHeads(encoded []byte) (heads []proof.CertifiedHeader) {
	for reader := codec.NewReader(encoded); reader.Len() > 0 && len(heads) < label.MaxLedgers; {
		var certified proof.CertifiedHeader
		reader.Advance(certified.DecodeAt(reader.Position()))
		if reader.Err() != nil {
			break
		}
		heads = append(heads, certified)
	}
	return heads
}

// GetHead returns the zero value if ledger has delivered nothing.
func (s *Set) GetHead(ledger label.LedgerID) proof.CertifiedHeader {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if int(ledger) >= len(s.certified) {
		return proof.CertifiedHeader{}
	}
	return s.certified[ledger]
}

// RecordDeliveries takes the deliveries of a committed block, including those that only acknowledge.
func (s *Set) RecordDeliveries(deliveries []*proof.Delivery) {
	for _, delivery := range deliveries {
		// The deliveries of compaction.ExpandBlock have no signatures.
		if delivery.Certified.Certificate.Signatures != (proof.Certificate{}).Signatures {
			s.recordHead(&delivery.Certified)
		}
	}
}

func (s *Set) recordHead(certified *proof.CertifiedHeader) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.certified) <= int(certified.Header.Ledger) {
		s.certified = append(s.certified, proof.CertifiedHeader{})
	}
	if head := &s.certified[certified.Header.Ledger]; isLater(&certified.Header, &head.Header) {
		*head = *certified
		s.version++
	}
}

// isLater compares the epochs first, so that an inflated height under replaced keys does not stay the head.
func isLater(header, other *proof.Header) bool {
	return cmp.Or(cmp.Compare(header.Epoch, other.Epoch), cmp.Compare(header.Height, other.Height)) > 0
}

func (s *Set) encodeHeads() (encoded []byte, version uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.certified {
		if head := &s.certified[index]; head.Header.Height > 0 {
			encoded = head.AppendTo(encoded)
		}
	}
	return encoded, s.version
}

// Save makes the heads durable. It writes nothing if none has changed.
func (s *Set) Save() error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	encoded, version := s.encodeHeads()
	if version == s.savedVersion {
		return nil
	}
	err := s.store.WriteHeads(encoded)
	if err == nil {
		s.savedVersion = version
	}
	return err
}
