// Package query answers clients' reads and queries from a replica's committed state and
// its archive. The table in table.go gives the role, cost and handler of each kind.
package query

import (
	"fmt"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/session"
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
	HasUncommittedBlock() bool
}

// Channels describes the channels to other ledgers.
type Channels interface {
	Backlogs() []channel.Backlog
	ListPeerHeights() []uint64
}

// Evidence finds other ledgers' statements. Its Find methods are safe on any thread.
type Evidence interface {
	FaultyLedgers() label.Set
	FindDecisions(subject proof.Subject, maxBlocks int) []proof.StatementProof
	FindMoves(id receipt.ID, maxBlocks int) ([]proof.StatementProof, error)
	FindAnswer(gap challenge.Gap) []byte
}

// Config is what New needs.
type Config struct {
	Consensus Consensus
	Engine    Engine
	Channels  Channels
	Evidence  Evidence
	// Ledger is only read.
	Ledger    *ledger.Ledger
	Store     archive.Store
	Keyring   *proof.Keyring
	Verifier  signing.Verifier
	GetStatus func() api.StatusResult
	// IsUpgradeRunning returns api.WarrantMigration.IsRunning.
	IsUpgradeRunning func() bool
}

// Service serves the reads and queries of one replica. It is not safe for concurrent use.
type Service struct {
	loop   *eventloop.Loop
	config Config

	deferred     []deferredRead
	limiter      archiveLimiter
	observations observationCache
	receiptsRead uint64
}

// New returns an idle Service.
func New(loop *eventloop.Loop, config Config) *Service {
	return &Service{loop: loop, config: config, limiter: archiveLimiter{counts: map[receipt.PublicKey]int{}}}
}

// request is one api.Query entry.
type request struct {
	client session.Client
	body   []byte
}

// HandleQuery responds to a query exactly once, now or later. It keeps body.
func (s *Service) HandleQuery(to session.Reply, kind string, body []byte) {
	definition, found := definitions[kind]
	switch {
	case !found:
		to.SendError(api.ErrorCode_INVALID, fmt.Errorf("query kind %.64q is unknown", kind))
	case definition.cost&costState != 0:
		s.readCommittedState(to, len(body), func() { s.runQuery(to, definition, body) })
	default:
		s.runQuery(to, definition, body)
	}
}

func (s *Service) runQuery(to session.Reply, definition definition, body []byte) {
	q := request{client: to.Session.Client(), body: body}
	var result response
	err := s.checkRole(q, definition.role)
	if err == nil {
		result, err = definition.handle(s, q)
	}
	switch {
	case err != nil:
		sendResult(to, nil, err)
	case definition.cost&costArchive != 0 && !result.isCached:
		s.respondInBackground(to, result)
	default:
		encoded, err := result.build()
		sendResult(to, encoded, err)
	}
}

func (s *Service) respondInBackground(to session.Reply, result response) {
	key := to.Session.Client().Key
	err := s.limiter.acquireSlot(key)
	if err != nil {
		to.SendError(api.ErrorCode_OVERLOADED, err)
		return
	}
	var body []byte
	s.loop.RunInBackground(func() { body, err = result.build() }, func() {
		s.limiter.releaseSlot(key)
		sendResult(to, body, err)
	})
}
