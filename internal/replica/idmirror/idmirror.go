// Package idmirror writes the ID list of a replica in an upgraded network, and stores those of the ledgers that it mirrors.
// A replica exchanges lists only with the replicas of its own index. The lists are signed, and are not replicated state.
package idmirror

import (
	"errors"
	"io/fs"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/idlist"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/signing"
)

const (
	// retryInterval applies while a list is missing, and refreshInterval to one that a key change can replace.
	retryInterval    = time.Second
	refreshInterval  = time.Minute
	minWriteInterval = 30 * time.Second
	chunkBytes       = 128 << 10
)

// A frame has its type, the hash of a list and an offset. A request's hash is that of the requester's copy.
// A chunk also has the size of the list and the bytes from the offset on.
const (
	frameRequest byte = iota
	frameChunk
)

// Store has one list per ledger. It is safe for concurrent use.
type Store interface {
	// ReadIDList returns up to size bytes from offset on, or an error that matches fs.ErrNotExist.
	ReadIDList(issuer label.LedgerID, offset int64, size int) ([]byte, error)
	// WriteIDList durably replaces the list of issuer.
	WriteIDList(issuer label.LedgerID, list []byte) error
}

// Ledger is read between two blocks.
type Ledger interface {
	// ScanHomelessIDs visits each ID of the list, or none while it can be incomplete.
	ScanHomelessIDs(visit func(id []byte)) (isComplete bool)
}

// Config is what New needs.
type Config struct {
	Ledger       Ledger
	GetReadPoint func() *eventloop.ReadPoint
	Store        Store
	Keyring      *proof.Keyring
	Signer       signing.Signer
	FrameKind    byte
}

// storedList describes one file of the Store.
type storedList struct {
	// hash is the zero value while the file is missing or has no valid signature.
	hash              [32]byte
	size              int
	isLoaded, isBusy  bool
	dueAt, writableAt clock.Instant
	// received is the start of the list with receivedHash.
	received     []byte
	receivedHash [32]byte
}

// Mirror is the part of one replica. It is not safe for concurrent use.
type Mirror struct {
	loop   *eventloop.Loop
	config Config
	// lists has this replica's own list and the mirrored ones.
	lists   [label.MaxLedgers]*storedList
	ledgers label.Set
	mirrors label.Set
	// serving holds the mirrors whose chunk is being read.
	serving label.Set
	dueAt   clock.Instant
}

// New returns a Mirror that loads the lists at its first Advance.
func New(loop *eventloop.Loop, config Config) *Mirror { return &Mirror{loop: loop, config: config} }

// Advance writes or requests the lists that are due.
func (m *Mirror) Advance() clock.Instant {
	if m.loop.Now() < m.dueAt {
		return m.dueAt
	}
	m.dueAt = m.loop.Now().Add(retryInterval)
	m.followLedgers()
	for issuer := range m.ledgers.All() {
		switch list := m.lists[issuer]; {
		case list == nil || list.isBusy || m.loop.Now() < list.dueAt:
		case issuer == m.loop.ID().Ledger && !m.hasCurrentKey():
		case !list.isLoaded:
			m.loadList(issuer, list)
		case issuer != m.loop.ID().Ledger:
			m.requestChunk(issuer, list)
		case list.size == 0:
			m.maybeWriteOwnList(list)
		}
	}
	return m.dueAt
}

func (m *Mirror) followLedgers() {
	self, ledgers := m.loop.ID().Ledger, m.config.Keyring.RemainingLedgers()
	if ledgers == m.ledgers {
		return
	}
	m.ledgers, m.mirrors = ledgers, idlist.ListMirrors(self, ledgers)
	for issuer := range ledgers.All() {
		if m.lists[issuer] == nil && (issuer == self || idlist.ListMirrors(issuer, ledgers).Contains(self)) {
			m.lists[issuer] = &storedList{}
		}
	}
}

func (m *Mirror) getPeer(ledger label.LedgerID) proof.ReplicaID {
	return proof.ReplicaID{Ledger: ledger, Index: m.loop.ID().Index}
}

// hasCurrentKey is false while the change to this replica's new key is not committed.
func (m *Mirror) hasCurrentKey() bool {
	key, _ := m.config.Keyring.CurrentKey(m.loop.ID())
	return key == m.config.Signer.PublicKey()
}

// updateList runs work in the background, and describes its result in list. An empty result leaves list missing.
func (m *Mirror) updateList(issuer label.LedgerID, list *storedList, work func() ([]byte, error)) {
	updated := storedList{isLoaded: true}
	var err error
	list.isBusy = true
	m.loop.RunWithoutTables(func() {
		var encoded []byte
		encoded, err = work()
		if err == nil && len(encoded) > 0 {
			updated.hash, updated.size = hashing.Sum256(encoded), len(encoded)
		}
	}, func() {
		if err != nil {
			m.loop.Logger().Warn("an ID list is unusable and will be replaced", "issuer", issuer, "error", err)
		}
		if list.isLoaded { // Neither a full disk nor a lying replica can cause more writes.
			updated.writableAt = m.loop.Now().Add(minWriteInterval)
			updated.dueAt = updated.writableAt
		}
		*list = updated
		if updated.size > 0 {
			m.loop.Logger().Info("has the ID list of an issuer", "issuer", issuer, "size_bytes", updated.size)
		}
	})
}

func (m *Mirror) loadList(issuer label.LedgerID, list *storedList) {
	m.updateList(issuer, list, func() ([]byte, error) {
		encoded, err := m.readWholeList(issuer)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		return encoded, idlist.VerifyList(m.config.Keyring, m.getPeer(issuer), encoded)
	})
}

func (m *Mirror) readWholeList(issuer label.LedgerID) (encoded []byte, err error) {
	for {
		chunk, err := m.config.Store.ReadIDList(issuer, int64(len(encoded)), chunkBytes)
		encoded = append(encoded, chunk...)
		if err != nil || len(chunk) < chunkBytes {
			return encoded, err
		}
	}
}

// maybeWriteOwnList scans the tables in one step, because a receipt that moves during a resumed scan could be missed.
func (m *Mirror) maybeWriteOwnList(list *storedList) {
	self := m.loop.ID()
	var prefixes []uint64
	var point *eventloop.ReadPoint
	var isComplete bool
	list.isBusy = true
	m.loop.ReadTables(func() {
		point = m.config.GetReadPoint()
		isComplete = m.config.Ledger.ScanHomelessIDs(func(id []byte) { prefixes = append(prefixes, idlist.GetPrefix(id)) })
	}, func() {
		point.AfterCommit(func(isCommitted bool) {
			list.isBusy = false
			if isCommitted && isComplete {
				m.updateList(self.Ledger, list, func() ([]byte, error) {
					encoded := idlist.EncodeList(m.config.Keyring.Network(), self, m.config.Signer, prefixes)
					return encoded, m.config.Store.WriteIDList(self.Ledger, encoded)
				})
			}
		})
	})
}

func (m *Mirror) encodeFrame(frameType byte, hash [32]byte, offset int) []byte {
	return codec.AppendCount(append([]byte{m.config.FrameKind, frameType}, hash[:]...), offset)
}

func (m *Mirror) requestChunk(issuer label.LedgerID, list *storedList) {
	list.dueAt = m.loop.Now().Add(retryInterval / 2)
	if list.size > 0 && len(list.received) == 0 {
		list.dueAt = m.loop.Now().Add(refreshInterval)
	}
	m.loop.Send(m.getPeer(issuer), m.encodeFrame(frameRequest, list.hash, len(list.received)))
}

// HandleFrame takes a frame without its kind. It ignores a malformed one.
func (m *Mirror) HandleFrame(from proof.ReplicaID, body []byte) {
	var hash [32]byte
	reader := codec.NewReader(body)
	frameType := reader.ReadUint8()
	reader.ReadInto(hash[:])
	offset, size := int(reader.ReadBounded("offset", idlist.MaxListBytes)), 0
	if frameType == frameChunk {
		size = int(reader.ReadBounded("size", idlist.MaxListBytes))
	}
	switch {
	case reader.Err() != nil || from != m.getPeer(from.Ledger):
	case frameType == frameRequest:
		m.handleRequest(from, hash, offset)
	case frameType == frameChunk && from.Ledger != m.loop.ID().Ledger:
		m.handleChunk(from.Ledger, hash, offset, size, body[reader.Offset():])
	}
}

func (m *Mirror) handleRequest(from proof.ReplicaID, knownHash [32]byte, offset int) {
	self := m.loop.ID().Ledger
	own := m.lists[self]
	if own == nil || own.hash == knownHash || own.size == 0 || !m.mirrors.Subtract(m.serving).Contains(from.Ledger) {
		return
	}
	m.serving.Add(from.Ledger)
	frame := codec.AppendCount(m.encodeFrame(frameChunk, own.hash, offset), own.size)
	var chunk []byte
	var err error
	m.loop.RunWithoutTables(func() { chunk, err = m.config.Store.ReadIDList(self, int64(offset), chunkBytes) }, func() {
		m.serving.Remove(from.Ledger)
		if err == nil {
			m.loop.Send(from, append(frame, chunk...))
		} else if !own.isBusy {
			*own = storedList{}
		}
	})
}

func (m *Mirror) handleChunk(issuer label.LedgerID, hash [32]byte, offset, size int, chunk []byte) {
	list := m.lists[issuer]
	if list == nil || !list.isLoaded || list.isBusy || hash == list.hash || m.loop.Now() < list.writableAt {
		return
	}
	if hash != list.receivedHash {
		list.received, list.receivedHash = nil, hash
	}
	if offset != len(list.received) || offset+len(chunk) > size {
		return
	}
	list.received = append(list.received, chunk...)
	if len(list.received) < size {
		m.requestChunk(issuer, list)
		return
	}
	encoded := list.received
	m.updateList(issuer, list, func() ([]byte, error) {
		if err := idlist.VerifyList(m.config.Keyring, m.getPeer(issuer), encoded); err != nil {
			return nil, err
		}
		return encoded, m.config.Store.WriteIDList(issuer, encoded)
	})
}
