package tracking

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func (h *fakeHost) countEntries() (byReplica [proof.ReplicaCount]int) {
	for _, entry := range h.entries {
		byReplica[entry.replica]++
	}
	return byReplica
}

func (h *fakeHost) recordResponses(replicas ...uint8) {
	for _, replica := range replicas {
		h.LearnView(replica, 0)
	}
}

func TestTwoFollowersShareTheWatches(t *testing.T) {
	const orderCount = 20 * tagsPerWatcher
	host := newFakeHost(t, destinationLedger, 0, orderCount)
	// One watch is a sample, which all followers get.
	if actual, expected := host.countEntries(), [...]int{0, orderCount / 2, orderCount/2 + 1, 1}; actual != expected {
		t.Errorf("watch counts are %v, expected %v", actual, expected)
	}
}

func TestLateWatchesAreNotRepeatedAtTheOtherWatcher(t *testing.T) {
	const orderCount = 20 * tagsPerWatcher
	host := newFakeHost(t, destinationLedger, 0, orderCount)
	host.SuspectReplica(1)
	for range 20 {
		host.recordResponses(0, 1, 2, 3)
		host.runFor(100*time.Millisecond, ignoreEntry)
	}
	if count := len(host.entries); count > orderCount*16/10 {
		t.Errorf("%d watches were sent, expected a repeat of only the suspect's half of %d", count, orderCount)
	}
}

func TestAllWatchesLeaveASilentSuspectAtOnce(t *testing.T) {
	const orderCount = 20 * tagsPerWatcher
	host := newFakeHost(t, destinationLedger, 0, orderCount)
	host.recordResponses(0, 1, 2, 3)
	host.SuspectReplica(1)
	host.SetTime(startTime + minSilenceTimeout + time.Millisecond)
	host.recordResponses(2)
	reached := make([]ReplicaSet, orderCount)
	for _, entry := range host.entries {
		reached[entry.tag].Add(entry.replica)
	}
	for tag, replicas := range reached {
		if replicas == 1<<1 || replicas.Contains(host.GetLeader()) {
			t.Fatalf("watch %d reached replicas %04b, expected another follower than 1", tag, replicas)
		}
	}
}

func TestSilentSuspectIsNotReplaced(t *testing.T) {
	host := newFakeHost(t, destinationLedger, 0, 0)
	host.SuspectReplica(1)
	host.SetTime(startTime + time.Second)
	host.SuspectReplica(2)
	if spare, readSpare := host.GetSpare(), host.GetReadSpare(); spare != 1 || readSpare != 1 {
		t.Errorf("the spares are %d and %d, expected the silent replica 1", spare, readSpare)
	}
	host.recordResponses(1)
	host.SuspectReplica(2)
	if spare := host.GetSpare(); spare != 2 {
		t.Errorf("spare is %d after replica 1 has responded, expected 2", spare)
	}
}

func TestSampleSuspectsOnlyTheLastFollower(t *testing.T) {
	host := newFakeHost(t, destinationLedger, 0, minWatchesPerSample)
	tag := host.sample.tag
	for _, replica := range []uint8{3, 1, 2} {
		host.SetTime(host.now + 2*maxWatcherLag)
		host.HandleEvent(replica, tag, receipt.OrderID{}, message.EventSettled, storeNothing)
	}
	host.AddOperation(tag+1, &Operation{Destination: destinationLedger, Context: t.Context(), ExpiresAt: startTime + lifetime}, label.Set{})
	if actual := host.listWatchers(); actual != [...]uint8{1, 3} {
		t.Errorf("watchers are %v, expected 1 and 3", actual)
	}
}
