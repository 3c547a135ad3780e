package upgrade

import (
	"errors"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/message"
)

// migrationRetryInterval is the pause after a pass that found no number. A repair of the
// archive can add blocks meanwhile.
const migrationRetryInterval = 10 * time.Minute

// searchInterval is the least time between two searches.
const searchInterval = time.Second

var (
	errIssuancePaused  = errors.New("issuance is paused while the ledger migrates its warrant numbers")
	errMigrationDenied = errors.New("a MigrateWarrants request needs the certificate of an auditor or of the ledger's operator")
)

// warrantMigrator finds the unmigrated warrant numbers in this replica's archive. It
// passes over their hashes, one range at a time, until a whole pass finds no number.
// Every replica does so, so one honest replica that has a block suffices.
type warrantMigrator struct {
	nextSlot    uint64
	isSearching bool
	// foundCount counts the numbers of the current pass.
	foundCount int
	// isIncomplete is set if the current pass has overlapped a copy of the history.
	isIncomplete bool
	// exhaustedAt is when the last pass ended if it found no number, and otherwise 0.
	exhaustedAt  clock.Instant
	nextSearchAt clock.Instant
}

func (m *warrantMigrator) isDue(now clock.Instant) bool {
	return !m.isSearching && now >= m.nextSearchAt && (m.exhaustedAt == 0 || now.Sub(m.exhaustedAt) >= migrationRetryInterval)
}

func (m *warrantMigrator) finishRange(now clock.Instant, foundCount int, isLastRange bool) {
	m.isSearching = false
	m.nextSlot += message.MaxMigratedNumbers
	m.foundCount += foundCount
	switch {
	case isLastRange && m.foundCount == 0 && !m.isIncomplete:
		*m = warrantMigrator{exhaustedAt: now}
	case isLastRange:
		*m = warrantMigrator{nextSearchAt: m.nextSearchAt}
	}
}

// Advance submits the numbers of the next range, and the next pass repeats a lost request.
// The replica's gossip timer causes this call often enough.
func (u *Upgrader) Advance() {
	migrator := &u.migrator
	if !migrator.isDue(u.loop.Now()) || u.config.NeedsUpgrade() {
		return
	}
	migrator.nextSearchAt = u.loop.Now().Add(searchInterval)
	if u.config.Ledger.GetWarrantMigration().UnmigratedCount == 0 {
		return
	}
	migrator.isSearching = true
	migrator.isIncomplete = migrator.isIncomplete || u.config.IsCopyingHistory != nil && u.config.IsCopyingHistory()
	indexKeys, isLastRange := u.config.Ledger.ListUnmigratedWarrants(migrator.nextSlot, migrator.nextSlot+message.MaxMigratedNumbers)
	var numbers []string
	var err error
	u.loop.RunInBackground(func() { numbers, err = findWarrantNumbers(u.config.Store, indexKeys) }, func() {
		if u.loop.Err() != nil {
			return
		}
		if isIndexing(err) {
			migrator.isSearching = false
			return
		}
		if err != nil {
			u.loop.Logger().Warn("the migration of warrant numbers could not read part of the archive", "error", err)
		}
		if len(numbers) > 0 {
			u.config.SubmitPayload(message.RequestMigrateWarrants, message.EncodeWarrantNumbers(numbers))
		}
		migrator.finishRange(u.loop.Now(), len(numbers), isLastRange)
		if progress := u.config.Ledger.GetWarrantMigration(); isLastRange && migrator.exhaustedAt != 0 && progress.BlocksIssuance() {
			u.loop.Logger().Warn(`the archive lacks unmigrated warrant numbers, which block issuance; run "tessera ledger migrate-warrants"`,
				"unmigrated_count", progress.UnmigratedCount)
		}
	})
}

// isIndexing reports whether a search failed only because the index is still being built, or object storage is unavailable.
func isIndexing(err error) bool {
	return errors.Is(err, storagetypes.ErrUnavailable) || errors.Is(err, storagetypes.ErrIndexIncomplete) && !errors.Is(err, storagetypes.ErrCorrupt)
}

// findWarrantNumbers returns the archived numbers that have one of indexKeys, in an
// order that is equal on all replicas. It continues after an error, and returns the last one.
func findWarrantNumbers(store archive.Store, indexKeys []uint64) (numbers []string, lastErr error) {
	isMissing := make(map[uint64]bool, len(indexKeys))
	for _, key := range indexKeys {
		isMissing[key] = true
	}
	for _, key := range indexKeys {
		if !isMissing[key] {
			continue
		}
		warrants, err := archive.FindIssuingBlock(store, key, func(number string) bool { return indexkey.ForWarrant(number) == key })
		if err != nil {
			lastErr = err
		}
		for _, warrant := range warrants {
			if foundKey := indexkey.ForWarrant(warrant.Number); isMissing[foundKey] {
				delete(isMissing, foundKey)
				numbers = append(numbers, warrant.Number)
			}
		}
	}
	slices.Sort(numbers)
	return numbers, lastErr
}

// CheckAdmission returns why the replica does not accept a client's request now.
// An Issue gets a retryable error while the obstacle is expected to end by itself, so
// that an upgrade delays it instead of refusing it.
func (u *Upgrader) CheckAdmission(client session.Client, kind message.RequestKind) (api.ErrorCode, error) {
	if kind == message.RequestMigrateWarrants && !client.CanSeeLedger(u.loop.ID().Ledger) {
		return api.ErrorCode_PERMISSION_DENIED, errMigrationDenied
	}
	if kind == message.RequestIssue && u.IsMigrating() && u.config.Ledger.GetWarrantMigration().BlocksIssuance() {
		return api.ErrorCode_UNAVAILABLE, errIssuancePaused
	}
	return 0, nil
}

// IsMigrating reports whether the migration of warrant numbers is expected to progress without an operator.
func (u *Upgrader) IsMigrating() bool {
	return u.config.Ledger.GetWarrantMigration().UnmigratedCount > 0 && u.migrator.exhaustedAt == 0
}
