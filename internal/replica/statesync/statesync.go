// Package statesync copies snapshots and archive entries between the replicas of
// one ledger. It accepts data only if f+1 peers vouch for its digest, so at
// least one honest replica does, or if a certified header proves it.
// It has no I/O, clock or goroutine.
package statesync

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// A request is repeated after a timeout that doubles between these bounds.
	minRequestTimeout = time.Second
	maxRequestTimeout = 16 * time.Second
	// maxRepairTimeout is lower, because a whole ledger may wait for a repair.
	maxRepairTimeout = 2 * time.Second

	// attestationQuorum is the number of peers that must agree on a digest.
	attestationQuorum = proof.MaxFaultyReplicas + 1
)

// Store is the replica's disk. Its methods are safe for concurrent use.
type Store interface {
	CommittedHeight() uint64
	SnapshotHeight() uint64
	OpenSnapshot(height uint64) (storagetypes.SnapshotReader, error)
	// ResumeSnapshot keeps the matching chunks of an interrupted download.
	ResumeSnapshot(expected *storagetypes.Snapshot) (storagetypes.SnapshotWriter, error)
	// AcquireFiles returns a reference to each described data file, whether it exists or not.
	AcquireFiles(descriptions []storagetypes.FileDescription) []storagetypes.DataFile
	CreateDataFile(access storagetypes.FileAccess) (storagetypes.DataFileWriter, error)
	ReadFileChunk(hash storagetypes.FileHash, index int) ([]byte, error)
	// ListDamagedFiles describes the data files of the latest snapshot that need a repair.
	ListDamagedFiles() []storagetypes.FileDescription
	// SetLeasedHeight delays the pruning of height and all higher ones.
	SetLeasedHeight(height uint64)
	ReadEntry(height uint64) (storagetypes.Entry, error)
	FindGap() (firstHeight, lastHeight uint64, found bool)
	// CanFillGap reports false while the copy must wait for object storage.
	CanFillGap() bool
	// FillGap durably stores ascending, consecutive entries.
	FillGap(entries []storagetypes.Entry) error
}

// Host is the replica around a Syncer.
type Host interface {
	// Send may drop, delay, reorder or repeat message.
	Send(to uint8, message *Message)
	// RunInBackground calls work on any thread, and then done and Advance on the
	// Syncer's thread.
	RunInBackground(work func(), done func(now clock.Instant))
	// AddEpochChain learns the ledger's key changes, and returns all verified ones.
	AddEpochChain(chain []byte) (verified []byte, err error)
	// VerifyCertificates checks that each entry's CertifiedHeader is valid and
	// certifies its Block, unless that is compact. It is called on any thread.
	VerifyCertificates(entries []storagetypes.Entry) error
	// SelectProvenEntries returns the prefix of entries that descends from height, and whose
	// contents follow from valid certificates. It is called on any thread.
	SelectProvenEntries(height uint64, entries []storagetypes.Entry, readLaterEntry ReadEntryFunc) []storagetypes.Entry
}

// Syncer serves peers, fetches a snapshot into the Store when asked to, and fills
// the gaps of the archive. It is not safe for concurrent use.
type Syncer struct {
	ownIndex uint8
	store    Store
	host     Host
	err      error

	sessions  [proof.ReplicaCount]session
	exchanges [proof.ReplicaCount][len(fragmentedKinds)]fragmentExchange
	fetcher   fetcher
	backfill  backfill
	repair    entryRepair
	forkCheck forkCheck
	// attester is nil without a Loader.
	attester  *attester
	collector attestationCollector
}

// New returns the Syncer of the replica at ownIndex.
func New(ownIndex uint8, store Store, host Host) *Syncer {
	s := &Syncer{ownIndex: ownIndex, store: store, host: host}
	s.fetcher.Syncer, s.collector.Syncer = s, s
	s.backfill = backfill{Syncer: s, source: s.selectNextPeer(ownIndex), timeout: minRequestTimeout}
	return s
}

// HandleMessage handles a message from the replica at index from, and keeps
// encoded. It ignores a malformed one. Call Advance afterwards.
func (s *Syncer) HandleMessage(now clock.Instant, from uint8, encoded []byte) {
	message, err := ParseMessage(encoded)
	if err != nil || from == s.ownIndex || from >= proof.ReplicaCount {
		return
	}
	switch message.Kind {
	case KindOffers:
		s.fetcher.handleOffers(from, message.Offers)
	case KindDescription:
		s.fetcher.handleDescription(now, message)
	case KindChunk:
		s.fetcher.handleChunk(now, from, message)
	case KindEntries, KindDigests, KindCompactEntries, KindCompactDigests:
		s.backfill.handleResponse(from, message)
		s.handleForkCheckResponse(from, message)
		s.handleRepairResponse(from, message)
	case KindAttestation:
		s.collector.handleAttestation(now, from, message)
	case KindFragmentRequest:
		s.handleFragmentRequest(now, from, message)
	case KindFragment:
		s.handleFragment(now, from, message)
	default:
		s.handleRequest(now, from, message)
	}
}

// Advance sends what is due, and returns when it must be called again. It fetches
// a snapshot at minSnapshotHeight or above, unless that is 0; the caller sees the
// result in Store.SnapshotHeight. An error is a failed write or a fork, and is final.
func (s *Syncer) Advance(now clock.Instant, minSnapshotHeight uint64) (clock.Instant, error) {
	if s.err != nil {
		return clock.Never, s.err
	}
	next := min(s.expireLeases(now), s.fetcher.advanceFetch(now, minSnapshotHeight, s.store.CommittedHeight()))
	return min(next, s.backfill.advanceBackfill(now), s.collector.advanceCollection(now)), nil
}

// Progress reports on the snapshot that is being fetched. Without one, height is 0.
func (s *Syncer) Progress() (height uint64, storedChunks, totalChunks int) {
	if d := s.fetcher.download; d != nil && d.writer != nil {
		return d.target.Height, d.storedCount, len(d.writer.addresses)
	}
	return 0, 0, 0
}

// Close releases the snapshots that peers lease. It leaves a partial download
// for the next start.
func (s *Syncer) Close() { s.expireLeases(clock.Never) }

func (s *Syncer) selectNextPeer(index uint8) uint8 {
	index = (index + 1) % proof.ReplicaCount
	if index == s.ownIndex {
		return s.selectNextPeer(index)
	}
	return index
}

// iteratePeers yields the indexes of the other replicas.
func (s *Syncer) iteratePeers(yield func(uint8) bool) {
	for index := range uint8(proof.ReplicaCount) {
		if index != s.ownIndex && !yield(index) {
			return
		}
	}
}

// writeInBackground sets *isBusy while write runs. It calls done after a success,
// and stops the Syncer after a failure.
func (s *Syncer) writeInBackground(isBusy *bool, write func() error, done func(now clock.Instant)) {
	var err error
	*isBusy = true
	s.host.RunInBackground(func() { err = write() }, func(now clock.Instant) {
		*isBusy = false
		if err != nil {
			s.err = err
		} else {
			done(now)
		}
	})
}
