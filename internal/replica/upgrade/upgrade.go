// Package upgrade selects the block in which a ledger from an earlier release adopts the
// latest rules, and then migrates the warrant numbers that only its archive has.
package upgrade

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/message"
)

// firstReleaseRulesVersion is that of release b3ceb6e.
const firstReleaseRulesVersion = 1

// ErrUpgradePending matches the error of CheckReady.
var ErrUpgradePending = errors.New("the ledger has not committed its upgrade block, which needs this release on at least three of its replicas")

// Engine is the committed state.
type Engine interface {
	CommittedHeight() uint64
	NeedsUpgrade() bool
}

// Ledger is the state that a migration of warrant numbers changes.
type Ledger interface {
	GetWarrantMigration() ledger.WarrantMigration
	ListUnmigratedWarrants(start, end uint64) (indexKeys []uint64, isLastRange bool)
}

// Store is the replica's data directory.
type Store interface {
	archive.Store
	// IsFromFirstRelease reports, before the first block, whether release b3ceb6e created the directory.
	IsFromFirstRelease() bool
}

// Config is what New needs.
type Config struct {
	Engine Engine
	Ledger Ledger
	Store  Store
	// SubmitPayload takes the replica's own requests, and may drop them.
	SubmitPayload func(kind message.RequestKind, payload []byte)
	// IsCopyingHistory reports whether the blocks that Store lacks are still being fetched. Nil means false.
	IsCopyingHistory func() bool
}

// Upgrader runs the upgrade of one replica. It is not safe for concurrent use.
type Upgrader struct {
	loop     *eventloop.Loop
	config   Config
	migrator warrantMigrator
}

// New returns the Upgrader of a replica.
func New(loop *eventloop.Loop, config Config) *Upgrader { return &Upgrader{loop: loop, config: config} }

// CheckReady returns an error while the ledger can serve no client.
func (u *Upgrader) CheckReady() error {
	if u.config.Engine.NeedsUpgrade() {
		return ErrUpgradePending
	}
	return nil
}

// SelectRulesVersion returns blockdata.Payload.RulesVersion for the next block. If isLegacy, the frozen rules
// execute that block, so it must have no inputs: they would drop an upgraded ledger's Export as malformed.
func (u *Upgrader) SelectRulesVersion() (version uint8, isLegacy bool) {
	switch engine := u.config.Engine; {
	case engine.NeedsUpgrade():
		return ledger.LatestRulesVersion, true
	case engine.CommittedHeight() > 0:
		return 0, false
	case u.config.Store.IsFromFirstRelease():
		// Only an upgrade block changes the default policy of that release.
		return firstReleaseRulesVersion, true
	}
	return ledger.LatestRulesVersion, false
}

// CheckProposal returns why no honest leader proposes a new block with rulesVersion and inputCount requests and
// deliveries. Consensus does not check a block that is locked, as one of an earlier release may be.
func (u *Upgrader) CheckProposal(rulesVersion uint8, inputCount int) error {
	expected, isLegacy := u.SelectRulesVersion()
	switch {
	case u.config.Engine.CommittedHeight() == 0 && rulesVersion == ledger.LatestRulesVersion:
		// The leader's directory may be newer than this one.
	case rulesVersion != expected:
		return fmt.Errorf("the block's rules version is %d, expected %d", rulesVersion, expected)
	case isLegacy && inputCount > 0:
		return fmt.Errorf("the upgrade block has %d inputs, expected none", inputCount)
	}
	return nil
}
