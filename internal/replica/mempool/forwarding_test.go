package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// encodeHeavyRead returns a read that takes a third of a follower's quota.
func (f *fixture) encodeHeavyRead(lifetime time.Duration) []byte {
	read := message.Request{Kind: message.RequestRead, Deadline: f.loop.WallTime().Add(lifetime), ReceiptIDs: make([]receipt.ID, 964)}
	return read.AppendTo(nil)
}

func TestExpiryOfEarlierRequestsDoesNotRestartTheTimer(t *testing.T) {
	f := newFixture(t, 2, 64<<20)
	arrivedAt := f.loop.Now()
	for number := range time.Duration(64) {
		f.HandleSubmit(f.client.Reply, f.encodeHeavyRead((number+1)*time.Second))
	}
	for range 20 {
		f.admitAll()
		f.host.AdvanceTime(time.Second)
		f.Sweep()
	}
	if since := f.OldestPendingTime(); since != arrivedAt {
		t.Errorf("the timer starts %s after the arrival, expected 0s without any commit", since.Sub(arrivedAt))
	}
}

func TestFollowerDoesNotForwardRequestsOfOtherReplicas(t *testing.T) {
	f := newFixture(t, 2, 1<<20)
	request := f.encodeRead(0)
	f.HandleForwardedRequests(2, blockdata.AppendList(nil, [][]byte{request}))
	f.admitAll()
	if len(f.host.Frames) != 0 || f.OldestPendingTime() != clock.Never || f.HasBacklog() {
		t.Fatalf("%d frames were sent and the timer starts at %d, expected neither", len(f.host.Frames), f.OldestPendingTime())
	}
	f.host.AdvanceTime(time.Second)
	f.HandleSubmit(f.client.Reply, request)
	f.admitAll()
	if len(f.host.Frames) != 1 || f.OldestPendingTime() != f.loop.Now() {
		t.Errorf("%d frames were sent and the timer starts at %d, expected 1 and %d", len(f.host.Frames), f.OldestPendingTime(), f.loop.Now())
	}
}

func TestOwnRequestOvertakesLightClients(t *testing.T) {
	f := newFixture(t, 2, 64<<20)
	for number := range 64 {
		client := session.Client{ID: session.ClientID(number + 1), Key: receipt.PublicKey{byte(number + 1)}}
		f.HandleSubmit(session.Reply{Session: f.client.Sessions.OpenSession(client)}, f.encodeHeavyRead(time.Minute+time.Duration(number)*time.Second))
	}
	f.admitAll()
	f.submitLocalRequest(message.Request{Kind: message.RequestRead, Deadline: f.loop.WallTime().Add(time.Minute), ReceiptIDs: make([]receipt.ID, 1024)})
	f.admitAll()
	own := f.queue[len(f.queue)-1]
	for _, request := range selectQuota(f.getForwardWindow()) {
		request.isCommitted = true
	}
	f.RemoveCommitted(false)
	if index := slices.Index(f.getForwardWindow(), own); index != 4 {
		t.Errorf("the replica's request has index %d in the window, expected 4: behind only those already forwarded", index)
	}
}
