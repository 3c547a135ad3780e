// Package query answers clients' reads and queries from a replica's committed state and
// its archive. The table in table.go gives the role, cost and handler of each kind.
package query

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/statement"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// Consensus tells the Service whether its state is current.
type Consensus interface {
	CanServeReads() bool
	CheckReady() error
	LastVotedHeight() uint64
}

// Engine tells the Service which blocks the state reflects.
type Engine interface {
	CommittedHeight() uint64
	// GetReadPoint needs the tables.
	GetReadPoint() *eventloop.ReadPoint
}

// Channels describes the channels to other ledgers.
type Channels interface {
	Backlogs() []channel.Backlog
}

// Evidence finds other ledgers' statements. Its Find methods are safe on any thread.
type Evidence interface {
	FaultyLedgers() label.Set
	FindDecisions(subject proof.Subject, heights []uint64) []proof.StatementProof
	FindMoves(scan challenge.MoveScan) (challenge.MovePage, error)
	FindAnswer(gap challenge.Gap) []byte
}

// Store is the archive.
type Store interface {
	archive.Store
	// NeedsDecode reports whether reading the block at height decodes a whole frame of blocks.
	NeedsDecode(height uint64) bool
}

// Config is what New needs.
type Config struct {
	Consensus Consensus
	Engine    Engine
	Channels  Channels
	Evidence  Evidence
	// Ledger is only read.
	Ledger    *ledger.Ledger
	Store     Store
	Keyring   *proof.Keyring
	Verifier  signing.Verifier
	GetStatus func() api.StatusResult
	// Checkpoints may be nil.
	Checkpoints storagetypes.CheckpointStore
	// Sleep, unless nil, pauses a background task.
	Sleep func(time.Duration)
	// ReadIDList is that of idmirror.Store.
	ReadIDList func(issuer label.LedgerID, offset int64, size int) ([]byte, error)
	// ListPeerHeights is that of channel.State.
	ListPeerHeights func() []uint64
	// IsUpgradeRunning returns api.WarrantMigration.IsRunning.
	IsUpgradeRunning func() bool
	// IsCopyingHistory reports whether the blocks that Store lacks are still being fetched. Nil means false.
	IsCopyingHistory func() bool
	// GetIdleCPURatio is that of the replica. Nil means 0.
	GetIdleCPURatio func() float64
}

// Service serves the reads and queries of one replica. It is not safe for concurrent use.
type Service struct {
	scheduler
	subscriptionTable

	feedBlocks   *lru.Cache[uint64, *feedBlock]
	observations observationCache
	keys         keysCache

	statements         *statement.Pager
	statementsExpireAt clock.Instant
	checkpoints        checkpointSchedule
	retirements        retirementScan
	load               loadMonitor
}

// New returns an idle Service.
func New(loop *eventloop.Loop, config Config) *Service {
	feedBlocks, _ := lru.New[uint64, *feedBlock](feedCacheBlocks)                                      // It fails only for a size below 1.
	checkpoints := checkpointSchedule{firstIntervalShare: int64(loop.WallTime()) % intervalShareCount} // The microseconds serve as a random number.
	return &Service{feedBlocks: feedBlocks, statements: statement.NewPager(), checkpoints: checkpoints, scheduler: scheduler{
		loop: loop, config: &config, accounts: map[receipt.PublicKey]*account{}, cancelable: map[session.Reply]*atomic.Bool{},
	}}
}

// request is one api.Query entry.
type request struct {
	client session.Client
	body   []byte
	meter  *meter
}

// HandleQuery responds to a query exactly once, now or later.
func (s *Service) HandleQuery(to session.Reply, kind string, body []byte) {
	definition, found := definitions[kind]
	if !found {
		to.SendError(api.ErrorCode_INVALID, fmt.Errorf("query kind %.64q is unknown", kind))
		return
	}
	if maxBytes := getMaxBodyBytes(kind); len(body) > maxBytes {
		to.SendError(api.ErrorCode_INVALID, fmt.Errorf("query body has %d bytes, limit is %d", len(body), maxBytes))
		return
	}
	body = bytes.Clone(body) // A waiting job is charged for body, and must not retain the batch around it.
	q := request{client: to.Session.Client(), body: body, meter: &meter{Store: s.config.Store, work: queryCost}}
	s.submitJob(job{Reply: to, class: definition.cost, size: len(body), isCanceled: &q.meter.isCanceled, serve: func(j job) time.Duration {
		q.meter.addWork(len(body), bodyByteCost)
		return s.runQuery(j, definition, q)
	}})
}

// runQuery returns the work that it did on the event loop.
func (s *Service) runQuery(j job, definition definition, q request) time.Duration {
	var result response
	wasCopying := definition.cost&costArchive != 0 && s.isCopyingHistory()
	send := s.prepareSend(j)
	err := s.checkRole(q, definition.role)
	if err == nil {
		result, err = definition.handle(s, q)
	}
	if err != nil {
		send(nil, s.checkHistoryCopy(q, wasCopying, err))
		return q.meter.takeWork()
	}
	var body []byte
	build := func() { body, err = result.build() }
	respond := func() time.Duration {
		if result.finish != nil {
			result.finish()
		}
		send(body, s.checkHistoryCopy(q, wasCopying, err))
		q.meter.addWork(len(body), result.getByteCost())
		return q.meter.takeWork()
	}
	if definition.cost&costArchive == 0 || result.isCached {
		build()
		return respond()
	}
	work := q.meter.takeWork()
	s.cancelable[j.Reply] = &q.meter.isCanceled
	s.runInBackground(j.Reply, definition.cost, build, func() time.Duration {
		delete(s.cancelable, j.Reply)
		return respond()
	})
	return work
}

// prepareSend returns the function that ends the query j, whose handler is about to run.
func (s *Service) prepareSend(j job) func(body []byte, err error) {
	if j.class&costTables == 0 {
		return func(body []byte, err error) { sendResult(j.Reply, body, err) }
	}
	point := s.config.Engine.GetReadPoint()
	return func(body []byte, err error) {
		batch := &heldBatch{jobs: []job{j}, sizeBytes: j.size + len(body), respond: func(int) { sendResult(j.Reply, body, err) }}
		s.holdBatch(batch)
		s.respondAfterCommit(batch, point)
	}
}
