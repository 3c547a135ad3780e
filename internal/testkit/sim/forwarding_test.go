package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// TestForwardedBytesAreBounded gives one follower 3 MiB of requests that the leader does not commit.
func TestForwardedBytesAreBounded(t *testing.T) {
	const requestCount, maxForwardedBytes = 200, 2 << 20
	runScenario(t, DefaultOptions(1), func(s scenario) {
		s.issueReceipt(source)
		follower, forwardedBytes := s.listFollowers(source)[0], 0
		remove := s.AddRule(func(p *Packet) {
			if p.From == follower && p.Frame != nil && p.Frame[0] == replica.FrameRequests {
				forwardedBytes, p.CopyCount = forwardedBytes+len(p.Frame), 0
			}
		})
		for number := range requestCount {
			request := message.Request{
				Kind: message.RequestRead, Ledger: source, Deadline: s.Now().Add(requestLifetime),
				Reference: fmt.Sprint(number), ReceiptIDs: make([]receipt.ID, message.MaxReceiptIDs),
			}
			batch, tag := s.Client.addEntry(follower, func(response) {})
			batch.Submits = append(batch.Submits, &api.Submit{Tag: tag, Request: request.AppendTo(nil)})
		}
		s.RunFor(10 * time.Second)
		s.expect(follower.Status().PendingRequests == requestCount, "expected %d pending requests", requestCount)
		s.expect(forwardedBytes <= maxForwardedBytes, "the follower forwarded %d bytes in 10 s, limit is %d", forwardedBytes, maxForwardedBytes)
		remove()
		s.RunFor(10 * time.Second)
		s.expect(follower.Status().PendingRequests == 0, "expected every request to commit")
	})
}

// TestSnapshotRemovesDecidedRequests gives a cut-off follower a request that the others commit.
func TestSnapshotRemovesDecidedRequests(t *testing.T) {
	runScenario(t, DefaultOptions(1).WithFrequentSnapshots(), func(s scenario) {
		s.AwaitReplicas()
		follower := s.listFollowers(issuer)[0]
		removePartition := s.Partition(follower)
		s.submitPadding(1, s.Replicas(issuer)...)
		s.RunFor(time.Millisecond)
		// A later request could be decided after the snapshot.
		removeClientRule := s.DropPackets(func(p *Packet) bool { return p.From == nil && p.To == follower })
		for range 30 {
			s.Issue(issuer, 20)
			s.RunFor(100 * time.Millisecond)
		}
		// The follower may hold the last issue too, so the snapshot must cover that.
		peer, decidedHeight := s.listFollowers(issuer)[1], s.Height(issuer)
		for attempt := 0; attempt < 20 && peer.store.SnapshotHeight() < decidedHeight; attempt++ {
			s.submitPadding(1, peer)
			s.RunFor(time.Second)
		}
		s.expect(follower.Status().PendingRequests > 0, "expected a pending request")
		remove := s.DropPackets(carries[*consensus.FetchResponse])
		removePartition()
		removeClientRule()
		s.RunUntil(time.Minute, func() bool { return follower.Status().Height > 0 })
		s.expect(follower.Status().PendingRequests == 0, "a request that the snapshot has decided is still pending")
		remove()
	})
}

// TestRetryDuringSettlementIsNotPooled retries a merge at a ledger that has
// committed it as a source, while that ledger settles it as the destination.
func TestRetryDuringSettlementIsNotPooled(t *testing.T) {
	runScenario(t, DefaultOptions(1), func(s scenario) {
		inputs := []receipt.State{s.issueReceipt(issuer), s.issueReceipt(source)}
		call := s.SubmitOrder(issuer, time.Minute, inputs, receipt.NewMerge(inputs, Owner(0)))
		for end := s.elapsed + 2*time.Second; s.elapsed < end && !call.IsDone(); s.RunFor(time.Millisecond) {
			for _, follower := range s.listFollowers(issuer) {
				batch, tag := s.Client.addEntry(follower, func(response) {})
				batch.Submits = append(batch.Submits, &api.Submit{Tag: tag, Request: call.encoded})
			}
		}
		s.expectSaved(call)
		s.RunFor(5 * time.Second)
		for _, node := range s.Replicas(issuer) {
			s.expect(node.Status().PendingRequests == 0 && node.Status().View == 0, "expected view 0 and no pending request")
		}
	})
}
