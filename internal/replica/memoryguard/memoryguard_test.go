package memoryguard

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/source"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

type fakeLedger struct{ growth source.Growth }

func (fakeLedger) ListLimitedIssuers(int64, uint64) label.Set { return label.Set{} }
func (l fakeLedger) ComputeGrowth([]byte) source.Growth       { return l.growth }

func TestOrderIsShedOnlyWhileTwoReplicasOfAnAffectedLedgerAreShort(t *testing.T) {
	const destination, issuer, other = 1, 2, 3
	issuers := label.NewSet(issuer)
	transfer := source.Growth{Destination: destination, AddedIssuers: issuers}
	split := source.Growth{Destination: destination, AddedIssuers: issuers, SplitIssuers: issuers}
	for name, testCase := range map[string]struct {
		growth  source.Growth
		sender  label.LedgerID
		indexes []uint8
		body    []byte
		isShed  bool
	}{
		"destination":        {transfer, destination, []uint8{0, 3}, issuers.AppendTo(nil), true},
		"one_replica":        {split, destination, []uint8{3, 3}, issuers.AppendTo(nil), false},
		"other_issuer":       {split, destination, []uint8{0, 3}, label.NewSet(other).AppendTo(nil), false},
		"unaffected_ledger":  {split, other, []uint8{0, 1, 2, 3}, issuers.AppendTo(nil), false},
		"issuer_of_split":    {split, issuer, []uint8{0, 3}, issuers.AppendTo(nil), true},
		"issuer_of_transfer": {transfer, issuer, []uint8{0, 3}, issuers.AppendTo(nil), false},
		"malformed":          {split, destination, []uint8{0, 3}, nil, false},
	} {
		host := looptest.NewHost()
		guard := New(host.Loop, Config{Ledger: fakeLedger{testCase.growth}, ListLedgers: func() label.Set { return issuers }})
		guard.HandleAnnouncement(proof.ReplicaID{Ledger: other}, issuers.AppendTo(nil))
		for _, index := range testCase.indexes {
			guard.HandleAnnouncement(proof.ReplicaID{Ledger: testCase.sender, Index: index}, testCase.body)
		}
		err := guard.CheckAdmission(nil)
		if (err != nil) != testCase.isShed {
			t.Errorf("%s: the error is %v, expected shedding: %t", name, err, testCase.isShed)
		}
		host.AdvanceTime(announcementLifetime)
		next := guard.Advance()
		err = guard.CheckAdmission(nil)
		if err != nil || next != clock.Never {
			t.Errorf("%s: after %v the error is %v and the next check is at %d, expected neither", name, announcementLifetime, err, next)
		}
	}
}
