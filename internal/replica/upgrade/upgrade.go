// Package upgrade selects the block in which a ledger from an earlier release adopts the
// latest rules, and then migrates the warrant numbers that only its archive has.
package upgrade

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/message"
)

// firstReleaseRulesVersion is that of release b3ceb6e.
const firstReleaseRulesVersion = 1

// ErrUpgradePending matches the error of CheckReady.
var ErrUpgradePending = errors.New("the ledger has not committed its upgrade block, which needs this release on at least three of its replicas")

// Ledger is the state that a migration of warrant numbers changes.
type Ledger interface {
	GetWarrantMigration() issuer.WarrantMigration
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
	// NeedsUpgrade reports whether the committed state is that of an earlier release. It is safe on any thread.
	NeedsUpgrade func() bool
	Ledger       Ledger
	Store        Store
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
	if u.config.NeedsUpgrade() {
		return ErrUpgradePending
	}
	return nil
}

// SelectRulesVersion returns blockdata.Payload.RulesVersion for the next block, at height. If isLegacy, the frozen rules
// execute that block, so it must have no inputs: they would drop an upgraded ledger's Export as malformed.
func (u *Upgrader) SelectRulesVersion(height uint64) (version uint8, isLegacy bool) {
	switch {
	case u.config.NeedsUpgrade():
		return ledger.LatestRulesVersion, true
	case height > 1:
		return 0, false
	case u.config.Store.IsFromFirstRelease():
		// Only an upgrade block changes the default policy of that release.
		return firstReleaseRulesVersion, true
	}
	return ledger.LatestRulesVersion, false
}

// CheckProposal returns why no honest leader proposes a new block with rulesVersion and inputCount requests and
// deliveries. Consensus does not check a block that is locked, as one of an earlier release may be. It is safe on any thread.
func (u *Upgrader) CheckProposal(height uint64, rulesVersion uint8, inputCount int) error {
	expected, isLegacy := u.SelectRulesVersion(height)
	switch {
	case height == 1 && rulesVersion == ledger.LatestRulesVersion:
		// The leader's directory may be newer than this one.
	case rulesVersion != expected:
		return fmt.Errorf("the block's rules version is %d, expected %d", rulesVersion, expected)
	case isLegacy && inputCount > 0:
		return fmt.Errorf("the upgrade block has %d inputs, expected none", inputCount)
	}
	return nil
}
