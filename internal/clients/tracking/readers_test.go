package tracking

import (
	"testing"
	"time"
)

func TestReadsOmitTheLeaderUnlessAFollowerIsSlow(t *testing.T) {
	host := newFakeHost(t, sourceLedger, 0, 0)
	expectSpare := func(expected uint8, situation string) {
		t.Helper()
		if actual := host.GetReadSpare(); actual != expected {
			t.Fatalf("%s: spare is %d, expected %d", situation, actual, expected)
		}
	}
	for range 2 * maxLateReadCount {
		host.RecordReadQuorum(2, 80*time.Millisecond, 10*time.Millisecond)
		host.RecordReadQuorum(2, 80*time.Millisecond, 70*time.Millisecond)
	}
	expectSpare(host.GetLeader(), "a follower is sometimes late")
	for range maxLateReadCount {
		host.RecordReadQuorum(2, 80*time.Millisecond, 10*time.Millisecond)
	}
	expectSpare(2, "a follower is always late")
	if host.TakeReadProbe() {
		t.Fatal("a probe is due at once")
	}
	host.SetTime(startTime + readProbeInterval)
	if !host.TakeReadProbe() || host.TakeReadProbe() {
		t.Fatal("expected one probe after readProbeInterval")
	}
	host.RecordOmittedReader(2, true)
	expectSpare(2, "it is the last in a probe")
	host.RecordOmittedReader(3, true)
	expectSpare(host.GetLeader(), "another replica is the last in a probe")
	host.disconnected.Add(1)
	expectSpare(1, "a follower is disconnected")
}
