// Package upgrade moves a ledger to the latest execution rules once its replicas
// support them, and then migrates the state that older rules have left.
package upgrade

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/message"
)

// blockRequestLifetime is the lifetime of the request that causes the block of an upgrade.
const blockRequestLifetime = 30 * time.Second

// leaderTimeout is how long a follower waits for the block of an upgrade that is due.
const leaderTimeout = 10 * time.Second

// firstReleaseRulesVersion is that of release b3ceb6e.
const firstReleaseRulesVersion = 1

// Ledger is the state that an upgrade changes.
type Ledger interface {
	RulesVersion() uint8
	GetWarrantMigration() ledger.WarrantMigration
	ListUnmigratedWarrants(start, end uint64) (indexKeys []uint64, isLastRange bool)
}

// Pool takes the replica's own requests, and may drop them.
type Pool interface {
	SubmitPayload(kind message.RequestKind, payload []byte)
	RequestBlock(lifetime time.Duration)
}

// Store is the replica's data directory.
type Store interface {
	archive.Store
	// IsFromFirstRelease reports, before the first block, whether release b3ceb6e created the directory.
	IsFromFirstRelease() bool
}

// Config is what New needs.
type Config struct {
	Ledger             Ledger
	Pool               Pool
	Store              Store
	GetCommittedHeight func() uint64
	IsLeader           func() bool
	// IsCopyingHistory reports whether the blocks that Store lacks are still being fetched. Nil means false.
	IsCopyingHistory func() bool
	// RequestViewChange makes this replica time out.
	RequestViewChange func()
	// FramePrefix precedes the version in an announcement.
	FramePrefix []byte
}

// Upgrader runs the upgrades of one replica. It is not safe for concurrent use.
type Upgrader struct {
	loop                              *eventloop.Loop
	config                            Config
	support                           rulesSupport
	migrator                          warrantMigrator
	advancedAt, viewChangeRequestedAt clock.Instant
}

// New returns the Upgrader of a replica that starts now.
func New(loop *eventloop.Loop, config Config) *Upgrader {
	return &Upgrader{loop: loop, config: config, support: rulesSupport{startedAt: loop.Now()}}
}

// HandleAnnouncement handles a frame, without its prefix, from the replica at index from.
func (u *Upgrader) HandleAnnouncement(from uint8, body []byte) {
	if len(body) == 1 {
		u.support.recordAnnouncement(u.loop.Now(), from, body[0])
	}
}

func (u *Upgrader) hasOutdatedRules() bool {
	return (u.config.GetCommittedHeight() > 0 || u.config.Store.IsFromFirstRelease()) && u.config.Ledger.RulesVersion() < ledger.LatestRulesVersion
}

// isImminent reports whether the ledger may be about to adopt the latest rules.
func (u *Upgrader) isImminent() bool {
	return u.hasOutdatedRules() && u.loop.Now().Sub(max(u.support.startedAt, u.support.firstUnanimousAt)) < upgradeSettlingTime
}

// IsRunning reports whether an upgrade or a migration is expected to progress without an operator.
func (u *Upgrader) IsRunning() bool { return u.isImminent() || u.isSearchingForWarrants() }

// SelectRulesVersion returns blockdata.Payload.RulesVersion for the next block.
func (u *Upgrader) SelectRulesVersion() uint8 {
	// A ledger that started with the latest rules would keep the default policy of the release that created it.
	if u.config.GetCommittedHeight() == 0 && u.config.Store.IsFromFirstRelease() {
		return firstReleaseRulesVersion
	}
	if u.config.Ledger.RulesVersion() < ledger.LatestRulesVersion && (u.config.GetCommittedHeight() == 0 || u.support.isDue(u.loop.Now())) {
		return ledger.LatestRulesVersion
	}
	return 0
}

// Advance announces the latest rules or continues a migration, at most once in each
// announcementInterval. The replica's gossip timer causes this call often enough.
func (u *Upgrader) Advance() {
	now := u.loop.Now()
	if now.Sub(u.advancedAt) < announcementInterval {
		return
	}
	u.advancedAt = now
	if !u.hasOutdatedRules() {
		u.maybeMigrateWarrants()
		return
	}
	u.loop.BroadcastFrame(append(slices.Clone(u.config.FramePrefix), ledger.LatestRulesVersion))
	if u.config.IsLeader() && u.support.isDue(now) {
		// An idle ledger would otherwise commit no block that raises the version.
		u.config.Pool.RequestBlock(blockRequestLifetime)
	}
	u.maybeReplaceLeader(now)
}

// maybeReplaceLeader times out on a leader that lacks the rules or withholds them. It waits for upgradeTimeout
// even if all four support them, because a liar may have withheld its announcement from the leader.
func (u *Upgrader) maybeReplaceLeader(now clock.Instant) {
	dueAt := max(u.support.quorumAt.Add(upgradeTimeout), u.viewChangeRequestedAt)
	if !u.config.IsLeader() && u.support.isDue(now) && now.Sub(dueAt) >= leaderTimeout {
		u.viewChangeRequestedAt = now
		u.config.RequestViewChange()
	}
}
