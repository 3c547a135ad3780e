package upgrade

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/archivetest"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/message"
)

// fixture is the Ledger of one Upgrader.
type fixture struct {
	t        *testing.T
	host     *looptest.Host
	upgrader *Upgrader
	store    archivetest.Store

	needsUpgrade      bool
	unmigratedNumbers []string

	submittedNumbers []string
}

func newFixture(t *testing.T, unmigratedNumbers ...string) *fixture {
	f := &fixture{t: t, host: looptest.NewHost(), unmigratedNumbers: unmigratedNumbers}
	f.upgrader = New(f.host.Loop, Config{NeedsUpgrade: func() bool { return f.needsUpgrade }, Ledger: f, Store: &f.store, SubmitPayload: f.submitPayload})
	return f
}

func (f *fixture) GetWarrantMigration() issuer.WarrantMigration {
	return issuer.WarrantMigration{UnmigratedCount: len(f.unmigratedNumbers)}
}

func (f *fixture) ListUnmigratedWarrants(_, _ uint64) (indexKeys []uint64, isLastRange bool) {
	for _, number := range f.unmigratedNumbers {
		indexKeys = append(indexKeys, indexkey.ForWarrant(number))
	}
	return indexKeys, true
}

func (f *fixture) submitPayload(kind message.RequestKind, payload []byte) {
	numbers, err := message.ParseWarrantNumbers(payload)
	if err != nil || kind != message.RequestMigrateWarrants {
		f.t.Fatalf("submitted a request of kind %v with parse error %v, expected a valid MigrateWarrants", kind, err)
	}
	f.submittedNumbers = append(f.submittedNumbers, numbers...)
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.host.AdvanceTime(duration)
	f.upgrader.Advance()
	f.host.FinishTasks()
}

// expectSubmittedAfter advances the time by duration, and checks the numbers that this submits.
func (f *fixture) expectSubmittedAfter(duration time.Duration, expected ...string) {
	f.t.Helper()
	f.submittedNumbers = nil
	f.advanceTime(duration)
	if !slices.Equal(f.submittedNumbers, expected) {
		f.t.Fatalf("submitted numbers are %q, expected %q", f.submittedNumbers, expected)
	}
}

func (f *fixture) expectIssuancePaused(expected bool) {
	f.t.Helper()
	code, err := f.upgrader.CheckAdmission(session.Client{}, message.RequestIssue)
	if (err != nil) != expected || (code == api.ErrorCode_UNAVAILABLE) != expected {
		f.t.Fatalf("an Issue has code %v and error %v, expected paused = %t", code, err, expected)
	}
}

func TestFollowerAcceptsOnlyWhatAnHonestLeaderProposes(t *testing.T) {
	const latest = ledger.LatestRulesVersion
	type proposal struct {
		rulesVersion uint8
		inputCount   int
	}
	for _, test := range []struct {
		name                             string
		height                           uint64
		needsUpgrade, isFromFirstRelease bool
		// expected starts with this replica's own proposal.
		expected []proposal
	}{
		{"new ledger", 1, false, false, []proposal{{latest, 1}, {latest, 0}}},
		{"first release without blocks", 1, false, true, []proposal{{firstReleaseRulesVersion, 0}, {latest, 0}, {latest, 1}}},
		{"before the upgrade block", 5, true, false, []proposal{{latest, 0}}},
		{"after it", 6, false, false, []proposal{{0, 1}, {0, 0}}},
	} {
		f := newFixture(t)
		f.needsUpgrade, f.store.HasFirstReleaseFormat = test.needsUpgrade, test.isFromFirstRelease
		version, isLegacy := f.upgrader.SelectRulesVersion(test.height)
		if own := test.expected[0]; version != own.rulesVersion || isLegacy != (own.inputCount == 0) {
			t.Errorf("%s: selected version %d with isLegacy %t, expected %v", test.name, version, isLegacy, own)
		}
		for version := range latest + 1 {
			for inputCount := range 2 {
				err := f.upgrader.CheckProposal(test.height, version, inputCount)
				if (err == nil) != slices.Contains(test.expected, proposal{version, inputCount}) {
					t.Errorf("%s: version %d with %d inputs has the error %v", test.name, version, inputCount, err)
				}
			}
		}
	}
}

func TestMigrationWaitsForTheUpgradeBlock(t *testing.T) {
	f := newFixture(t, "a-1")
	f.store.AppendIssuance("a-1")
	f.needsUpgrade = true
	f.expectSubmittedAfter(searchInterval)
	f.needsUpgrade = false
	f.expectSubmittedAfter(searchInterval, "a-1")
}

func TestMigrationRepeatsNumbersUntilTheyAreCommitted(t *testing.T) {
	f := newFixture(t, "c-3", "a-1")
	f.store.AppendIssuance("a-1", "b-2")
	f.store.AppendIssuance("c-3")
	for range 2 {
		f.expectSubmittedAfter(searchInterval, "a-1", "c-3")
		f.expectIssuancePaused(true)
	}
	f.unmigratedNumbers = nil
	f.expectSubmittedAfter(searchInterval)
	f.expectIssuancePaused(false)
}

func TestMigrationWaitsForTheIndex(t *testing.T) {
	f := newFixture(t, "a-1")
	f.store.AppendIssuance("a-1")
	f.store.IndexError = storagetypes.ErrIndexIncomplete
	f.expectSubmittedAfter(searchInterval)
	f.expectIssuancePaused(true)
	f.store.IndexError = nil
	f.expectSubmittedAfter(searchInterval, "a-1")
}

func TestMigrationSkipsADamagedBlockAndRetriesIt(t *testing.T) {
	f := newFixture(t, "a-1", "b-2")
	f.store.AppendIssuance("a-1")
	f.store.AppendIssuance("b-2")
	f.store.DamagedHeight = 1
	f.expectSubmittedAfter(searchInterval, "b-2")
	f.unmigratedNumbers = []string{"a-1"}
	f.expectSubmittedAfter(searchInterval)
	// The ledger must now reject an Issue with its reason, since a retry would not help.
	f.expectIssuancePaused(false)
	f.store.DamagedHeight = 0
	f.expectSubmittedAfter(migrationRetryInterval - searchInterval)
	f.expectSubmittedAfter(searchInterval, "a-1")
}

func TestOnlyAuditorsAndTheOperatorSubmitMigrations(t *testing.T) {
	f := newFixture(t)
	for client, expected := range map[session.Client]error{
		{Role: session.RoleAuditor}:             nil,
		{Role: session.RoleOperator}:            nil,
		{Role: session.RoleOperator, Ledger: 1}: errMigrationDenied,
		{}:                                      errMigrationDenied,
	} {
		_, err := f.upgrader.CheckAdmission(client, message.RequestMigrateWarrants)
		if !errors.Is(err, expected) {
			t.Errorf("role %v of ledger %d: error is %v, expected %v", client.Role, client.Ledger, err, expected)
		}
	}
}
