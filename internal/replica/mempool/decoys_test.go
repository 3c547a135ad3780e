package mempool

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// encodeManifestReplays returns count distinct requests, each with the genesis manifest and paddingBytes of spaces.
func (f *fixture) encodeManifestReplays(count, paddingBytes int) (encoded [][]byte) {
	payload := append(prooftest.NewManifest(1).Encode(), bytes.Repeat([]byte{' '}, paddingBytes)...)
	for number := range receipt.Timestamp(count) {
		request := message.Request{Kind: message.RequestUpdateManifest, Deadline: f.loop.WallTime().Add(time.Minute) + number, Payload: payload}
		encoded = append(encoded, request.AppendTo(nil))
	}
	return encoded
}

func (f *fixture) drainArrivals() {
	for f.ArrivalCount() > 0 {
		f.admitAll()
	}
}

func TestViewChangeKeepsTheSenderOfEachRequest(t *testing.T) {
	f := newFixture(t, 1, 64<<20)
	replays := f.encodeManifestReplays(2, 0)
	f.HandleForwardedRequests(1, blockdata.AppendList(nil, replays[:1]))
	f.HandleSubmit(f.client.Reply, replays[1])
	f.drainArrivals()
	f.ReverifyProofs()
	f.drainArrivals()
	if f.QueuedCount() != 2 || len(f.getForwardWindow()) != 1 || f.watchCount != 1 {
		t.Errorf("%d of %d requests are forwarded, with %d watches, expected 1 of 2 with 1", len(f.getForwardWindow()), f.QueuedCount(), f.watchCount)
	}
	if ownBytes := f.replicaSessions[0].PendingBytes(); ownBytes != 0 {
		t.Errorf("the replica's own session holds %d bytes, expected 0", ownBytes)
	}
}

func TestLeaderCannotFillThePoolOfAFollower(t *testing.T) {
	f := newFixture(t, 1, 128<<10)
	f.HandleForwardedRequests(1, blockdata.AppendList(nil, f.encodeManifestReplays(32, 15<<10)))
	f.HandleSubmit(f.client.Reply, f.encodeRead(0))
	f.drainArrivals()
	if count := len(f.getForwardWindow()); count != 1 {
		t.Errorf("%d requests are forwarded, expected the client's only", count)
	}
}

func TestRequestsThatFillTheWindowDoNotStarveLightClient(t *testing.T) {
	f := newFixture(t, 1, 64<<20)
	for _, encoded := range f.encodeManifestReplays(8, forwardWindowBytes) {
		f.HandleSubmit(f.client.Reply, encoded)
	}
	f.drainArrivals()
	var kinds []message.RequestKind
	for number := range 4 {
		f.HandleSubmit(f.openSecondClient(), f.encodeRead(number))
		f.drainArrivals()
		var block []ledger.PreparedRequest
		for _, request := range f.getForwardWindow() {
			block = append(block, request.PreparedRequest)
		}
		kinds = append(kinds, block[0].Request().Kind)
		f.MarkCommitted(block)
		f.RemoveCommitted(false)
	}
	if expected := slices.Repeat([]message.RequestKind{message.RequestUpdateManifest, message.RequestRead}, 2); !slices.Equal(kinds, expected) {
		t.Errorf("the windows start with %v, expected %v", kinds, expected)
	}
}
