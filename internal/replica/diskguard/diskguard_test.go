package diskguard

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/proof"
)

var errDiskFull = errors.New("the disk is full")

func TestLedgerIsOverloadedOnlyWhileTwoReplicasAreShort(t *testing.T) {
	for _, testCase := range []struct {
		shortage, expectedError error
		shortPeers              []uint8
		expectedCode            api.ErrorCode
	}{
		{shortPeers: []uint8{1, 1}},
		{shortage: errDiskFull, expectedError: errDiskFull, expectedCode: api.ErrorCode_UNAVAILABLE},
		{shortage: errDiskFull, shortPeers: []uint8{1}, expectedError: errDiskFull, expectedCode: api.ErrorCode_OVERLOADED},
		{shortPeers: []uint8{1, 2}, expectedError: errPeersShort, expectedCode: api.ErrorCode_OVERLOADED},
	} {
		host := looptest.NewHost()
		guard := New(host.Loop, func() error { return testCase.shortage }, 0)
		guard.Advance()
		for _, index := range testCase.shortPeers {
			guard.HandleAnnouncement(index, binary.BigEndian.AppendUint64(nil, unlimitedBytes))
		}
		code, err := guard.CheckAdmission()
		if !errors.Is(err, testCase.expectedError) || err != nil && code != testCase.expectedCode {
			t.Errorf("with shortage %v and short peers %v, the result is %v and %v, expected %v and %v",
				testCase.shortage, testCase.shortPeers, code, err, testCase.expectedCode, testCase.expectedError)
		}
		host.AdvanceTime(announcementLifetime)
		code, _ = guard.CheckAdmission()
		if code == api.ErrorCode_OVERLOADED {
			t.Errorf("the announcements of peers %v still count after %v", testCase.shortPeers, announcementLifetime)
		}
	}
}

func TestShortageIsAnnouncedAtEachCheckUntilItEnds(t *testing.T) {
	const checkCount = 2
	host, shortage := looptest.NewHost(), errDiskFull
	guard := New(host.Loop, func() error { return shortage }, 0)
	for range 2 * checkCount {
		guard.Advance()
		host.AdvanceTime(checkInterval / 2)
	}
	shortage = nil
	next := guard.Advance()
	if expected := checkCount * (proof.ReplicaCount - 1); len(host.Frames) != expected || next != clock.Never {
		t.Errorf("sent %d frames and the next check is at %d, expected %d frames and no check", len(host.Frames), next, expected)
	}
}

func TestOneLeadersReplaysUseNoQuota(t *testing.T) {
	const freeBytes, sender = 1 << 20, 0
	guard := New(looptest.NewHost().Loop, func() error { return SpaceError{FreeBytes: freeBytes} }, 0)
	guard.Advance()
	guard.HandleAnnouncement(1, binary.BigEndian.AppendUint64(nil, freeBytes))
	replayed := []*proof.Delivery{{Batches: make([]proof.Batch, 1), Encoded: make([]byte, freeBytes)}}
	// The liar's successor commits its last block. Only the sender can cause replays under a third leader.
	for leader, expected := range []bool{true, true, false} {
		guard.ChargeDeliveries(uint8(leader), replayed, func([]*proof.Delivery) []int { return []int{0} })
		if guard.HasQuota(sender) != expected {
			t.Errorf("HasQuota is %t after replays under %d leaders, expected %t", !expected, leader+1, expected)
		}
	}
}
