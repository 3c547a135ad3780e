package upgrade

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/indexkey"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/testkit/archivetest"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// fixture is the Ledger and the Pool of one Upgrader.
type fixture struct {
	t        *testing.T
	host     *looptest.Host
	upgrader *Upgrader
	store    archivetest.Store

	height            uint64
	isLeader          bool
	rulesVersion      uint8
	unmigratedNumbers []string

	blockRequestCount int
	submittedNumbers  []string
}

func newFixture(t *testing.T, rulesVersion uint8, unmigratedNumbers ...string) *fixture {
	f := &fixture{t: t, host: looptest.NewHost(), height: 1, rulesVersion: rulesVersion, unmigratedNumbers: unmigratedNumbers}
	f.upgrader = New(f.host.Loop, Config{
		Ledger: f, Pool: f, Store: &f.store, FramePrefix: []byte{0xaa},
		GetCommittedHeight: func() uint64 { return f.height },
		IsLeader:           func() bool { return f.isLeader },
	})
	return f
}

func (f *fixture) RulesVersion() uint8 { return f.rulesVersion }

func (f *fixture) GetWarrantMigration() ledger.WarrantMigration {
	return ledger.WarrantMigration{HasStarted: f.rulesVersion == ledger.LatestRulesVersion, UnmigratedCount: len(f.unmigratedNumbers)}
}

func (f *fixture) ListUnmigratedWarrants(_, _ uint64) (indexKeys []uint64, isLastRange bool) {
	for _, number := range f.unmigratedNumbers {
		indexKeys = append(indexKeys, indexkey.ForWarrant(number))
	}
	return indexKeys, true
}

func (f *fixture) RequestBlock(time.Duration) { f.blockRequestCount++ }

func (f *fixture) SubmitPayload(kind message.RequestKind, payload []byte) {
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

func TestNewLedgerStartsWithTheLatestRules(t *testing.T) {
	f := newFixture(t, 0)
	f.height = 0
	if version := f.upgrader.SelectRulesVersion(); version != ledger.LatestRulesVersion {
		t.Errorf("the first block has rules version %d, expected %d", version, ledger.LatestRulesVersion)
	}
	f.expectIssuancePaused(false)
}

func TestReplicaAnnouncesUntilTheUpgrade(t *testing.T) {
	f := newFixture(t, ledger.LatestRulesVersion-1)
	f.advanceTime(announcementInterval)
	f.advanceTime(announcementInterval / 2)
	f.rulesVersion = ledger.LatestRulesVersion
	f.advanceTime(announcementInterval)
	var expected []looptest.Frame
	for _, index := range []uint8{1, 2, 3} {
		expected = append(expected, looptest.Frame{To: proof.ReplicaID{Index: index}, Bytes: []byte{0xaa, ledger.LatestRulesVersion}})
	}
	if !reflect.DeepEqual(f.host.Frames, expected) {
		t.Errorf("frames are %v, expected %v", f.host.Frames, expected)
	}
}

func TestOnlyTheLeaderRequestsTheBlockOfAnUpgrade(t *testing.T) {
	for isLeader, expectedCount := range map[bool]int{true: 1, false: 0} {
		f := newFixture(t, ledger.LatestRulesVersion-1)
		f.isLeader = isLeader
		// The upgrade is due once every peer has repeated its announcement.
		for round, expectedVersion := range []uint8{0, ledger.LatestRulesVersion} {
			for _, index := range []uint8{1, 2, 3} {
				f.upgrader.HandleAnnouncement(index, []byte{ledger.LatestRulesVersion})
			}
			f.advanceTime(announcementInterval)
			if version := f.upgrader.SelectRulesVersion(); version != expectedVersion {
				t.Errorf("selected rules version after round %d is %d, expected %d", round, version, expectedVersion)
			}
		}
		if f.blockRequestCount != expectedCount {
			t.Errorf("with isLeader = %t, blockRequestCount is %d, expected %d", isLeader, f.blockRequestCount, expectedCount)
		}
	}
}

func TestIssuanceResumesIfPeersDoNotAnnounce(t *testing.T) {
	f := newFixture(t, ledger.LatestRulesVersion-1)
	f.expectIssuancePaused(true)
	f.advanceTime(upgradeSettlingTime)
	f.expectIssuancePaused(false)
}

func TestMigrationRepeatsNumbersUntilTheyAreCommitted(t *testing.T) {
	f := newFixture(t, ledger.LatestRulesVersion, "c-3", "a-1")
	f.store.AppendIssuance("a-1", "b-2")
	f.store.AppendIssuance("c-3")
	for range 2 {
		f.expectSubmittedAfter(announcementInterval, "a-1", "c-3")
		f.expectIssuancePaused(true)
	}
	f.unmigratedNumbers = nil
	f.expectSubmittedAfter(announcementInterval)
	f.expectIssuancePaused(false)
}

func TestMigrationWaitsForTheIndex(t *testing.T) {
	f := newFixture(t, ledger.LatestRulesVersion, "a-1")
	f.store.AppendIssuance("a-1")
	f.store.IndexError = storagetypes.ErrIndexIncomplete
	f.expectSubmittedAfter(announcementInterval)
	f.expectIssuancePaused(true)
	f.store.IndexError = nil
	f.expectSubmittedAfter(indexRetryInterval, "a-1")
}

func TestMigrationSkipsADamagedBlockAndRetriesIt(t *testing.T) {
	f := newFixture(t, ledger.LatestRulesVersion, "a-1", "b-2")
	f.store.AppendIssuance("a-1")
	f.store.AppendIssuance("b-2")
	f.store.DamagedHeight = 1
	f.expectSubmittedAfter(announcementInterval, "b-2")
	f.unmigratedNumbers = []string{"a-1"}
	f.expectSubmittedAfter(announcementInterval)
	// The ledger must now reject an Issue with its reason, since a retry would not help.
	f.expectIssuancePaused(false)
	f.store.DamagedHeight = 0
	f.expectSubmittedAfter(migrationRetryInterval - announcementInterval)
	f.expectSubmittedAfter(announcementInterval, "a-1")
}

func TestOnlyAuditorsAndTheOperatorSubmitMigrations(t *testing.T) {
	f := newFixture(t, ledger.LatestRulesVersion)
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
