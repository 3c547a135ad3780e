package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// linkBytesPerSecond is one follower's part of a leader's 30 MB/s.
const linkBytesPerSecond = 10_000_000

// runWithLeader runs body with the given behavior of ledger 0's first leader.
func runWithLeader(t *testing.T, id string, ledgerCount int, behavior byzantine.Behavior, body func(scenario)) {
	t.Run(id, func(t *testing.T) {
		t.Parallel()
		options := DefaultOptions(1)
		options.LedgerCount, options.Storage.SegmentBytes = ledgerCount, 4<<20
		options.Liars = map[proof.ReplicaID]byzantine.Behavior{{}: behavior}
		runScenario(t, options, func(s scenario) {
			s.AwaitReplicas()
			body(s)
			s.issueReceipt(issuer)
		})
	})
}

func TestBacklogs(t *testing.T) {
	t.Parallel()
	runWithLeader(t, "padding_leader", 1, byzantine.Pad, runPaddingLeader)
	runWithLeader(t, "crawling_leader/requests", 1, byzantine.Crawl, func(s scenario) {
		s.submitPadding(8<<20, s.Nodes...)
		s.expectDrain(8*time.Second, 1, s.hasEmptyPools)
	})
	runWithLeader(t, "crawling_leader/channel", 2, byzantine.Crawl, func(s scenario) {
		s.expectDrain(20*time.Second, 1, s.submitBaskets(40))
	})
	runWithLeader(t, "flooded_followers", 1, 0, runFloodedFollowers)
	runWithLeader(t, "honest_leader/requests", 1, 0, func(s scenario) { runRequestBacklog(s, linkBytesPerSecond) })
	// This backlog outlasts the censorship timeout, with its allowance for the followers' own slow syncs.
	runWithLeader(t, "honest_leader/requests_on_slow_links", 1, 0, func(s scenario) { runRequestBacklog(s, linkBytesPerSecond/2) })
	runWithLeader(t, "honest_leader/requests_behind_verified_backlog", 1, 0, runVerifiedBacklog)
	runWithLeader(t, "honest_leader/channels", 4, 0, func(s scenario) {
		remove := s.Partition(s.Replicas(issuer)...)
		isDrained := s.submitBaskets(30)
		s.RunFor(5 * time.Second)
		remove()
		s.LimitBandwidth(linkBytesPerSecond/4, matchAll)
		s.expectDrain(20*time.Second, 0, isDrained)
	})
	runWithLeader(t, "large_proposal_on_slow_link", 1, 0, runLargeProposal)
	// A full block, or a forward window, takes longer on these links than the longest view.
	runWithLeader(t, "congested_links/requests", 1, 0, func(s scenario) {
		s.LimitBandwidth(50_000, matchAll)
		s.submitPadding(1<<20, s.Nodes...)
		s.expectSlowDrain(s.hasEmptyPools)
	})
	runWithLeader(t, "congested_links/channels", 4, 0, func(s scenario) {
		remove := s.DropPackets(func(p *Packet) bool { return carries[*consensus.Proposal](p) && p.To.ID.Ledger == issuer })
		isDrained := s.submitBaskets(9)
		s.RunFor(10 * time.Second)
		s.LimitBandwidth(150_000, func(p *Packet) bool { return p.Frame != nil && p.From.ID.Ledger == issuer && p.To.ID.Ledger == issuer })
		remove()
		s.expectSlowDrain(isDrained)
	})
	runWithLeader(t, "congested_links/locked_block", 1, 0, runLockedBlockOnCongestedLinks)
	for _, bytesPerSecond := range []int{linkBytesPerSecond, linkBytesPerSecond / 5} {
		runWithLeader(t, fmt.Sprint("catch_up/", bytesPerSecond), 1, 0, func(s scenario) { runCatchUp(s, bytesPerSecond) })
	}
}

// submitPadding sends nodes about totalBytes of requests that cost little to execute.
func (s scenario) submitPadding(totalBytes int, nodes ...*Node) {
	for totalBytes > 0 {
		header := receipt.OrderHeader{Deadline: s.Now().Add(requestLifetime), Reference: fmt.Sprint(len(s.Client.handlers))}
		encoded := byzantine.EncodePadding(AuthoritySigner(), s.Manifest.Network, header)
		totalBytes -= len(encoded)
		for _, node := range nodes {
			batch, tag := s.Client.addEntry(node, func(answer response) {
				if answer.err != nil && answer.err.Code != api.ErrorCode_UNAVAILABLE {
					s.Failf("replica %s refused a request: %s", node, answer.err.Text)
				}
			})
			batch.Submits = append(batch.Submits, &api.Submit{Tag: tag, Request: encoded})
		}
	}
}

// submitBaskets sends basketCount large orders from each other ledger to ledger 0.
func (s scenario) submitBaskets(basketCount int) (areSaved func() bool) {
	const basketSize = 500
	var orders [][]receipt.State
	for ledger := range s.Ledgers().All() {
		for count := 0; count < basketCount && ledger != issuer; count++ {
			orders = append(orders, s.Issue(ledger, basketSize))
		}
	}
	savedCount := 0
	for _, states := range orders {
		call := s.submitBasket(states, issuer)
		call.OnDone = func() {
			if call.IsSaved() {
				savedCount++
			}
		}
	}
	return func() bool { return savedCount == len(orders) }
}

func (s scenario) hasEmptyPools() bool {
	for _, node := range s.Nodes {
		if node.Status().PendingRequests > 0 {
			return false
		}
	}
	return true
}

// expectDrain expects that ledger 0 drains its backlog in time, and ends in expectedView.
func (s scenario) expectDrain(timeout time.Duration, expectedView uint64, isDrained func() bool) {
	s.t.Helper()
	s.RunFor(100 * time.Millisecond)
	duration := s.measure(func() { s.RunUntil(LivenessTimeout, isDrained) })
	view := s.FindLeader(issuer).Status().View
	s.t.Logf("drained after %s in view %d", duration, view)
	s.expect(duration <= timeout && view == expectedView,
		"the backlog drained after %s in view %d, expected at most %s and view %d", duration, view, timeout, expectedView)
}

// expectSlowDrain expects that ledger 0 drains its backlog, in any view.
func (s scenario) expectSlowDrain(isDrained func() bool) {
	s.t.Helper()
	s.RunFor(100 * time.Millisecond)
	duration := s.measure(func() { s.RunUntil(LivenessTimeout, isDrained) })
	status := s.FindLeader(issuer).Status()
	s.t.Logf("committed %d bytes in %s, until view %d", status.PayloadBytesCommitted, duration, status.View)
	// A pool also becomes empty when its requests expire.
	s.expect(isDrained() && status.PayloadBytesCommitted >= 1<<20, "expected a backlog of at least 1 MiB to commit")
}

// countBytes sums the packets that match from now on.
func (s scenario) countBytes(matches func(*Packet) bool) (total *int) {
	total = new(int)
	s.AddRule(func(p *Packet) {
		if matches(p) {
			*total += len(p.Frame)
		}
	})
	return total
}

func runPaddingLeader(s scenario) {
	proposedBytes := s.countBytes(func(p *Packet) bool { return p.To == s.Nodes[2] && carries[*consensus.Proposal](p) })
	s.expectDrain(5*time.Second, 1, s.submitIssue(issuer, 1).IsSaved)
	s.expect(*proposedBytes > 4<<20, "the leader proposed only %d bytes of padding", *proposedBytes)
}

// runFloodedFollowers sends a light client's request only to followers that another client has flooded.
func runFloodedFollowers(s scenario) {
	s.LimitBandwidth(linkBytesPerSecond/2, matchAll)
	s.submitPadding(16<<20, s.Nodes[1:]...)
	s.RunFor(100 * time.Millisecond)
	request := message.Request{Kind: message.RequestRead, Deadline: s.Now().Add(requestLifetime), ReceiptIDs: make([]receipt.ID, 1)}
	batch, id := &api.RequestBatch{Submits: []*api.Submit{{Request: request.AppendTo(nil)}}}, request.ComputeID(s.Manifest.Network)
	ApplyToNodes(s.Nodes[1:], func(node *Node) {
		node.enqueue(func(now clock.Reading) {
			node.machine.HandleClientRequests(now, session.Client{ID: 2, Key: Owner(0)}, batch)
		})
	})
	s.expectDrain(time.Second, 0, func() bool { return s.hasEvent(issuer, id) })
}

// runRequestBacklog gives each follower requests that reach the leader behind its own backlog.
func runRequestBacklog(s scenario, bytesPerSecond int) {
	s.LimitBandwidth(bytesPerSecond, matchAll)
	ApplyToNodes(s.Nodes, func(node *Node) { node.SyncDuration = time.Second / 2 })
	s.submitPadding(24<<20, s.Nodes[0])
	s.RunFor(time.Second)
	for _, follower := range s.Nodes[1:] {
		s.submitPadding(2<<20, follower)
	}
	s.expectDrain(30*time.Second, 0, s.hasEmptyPools)
}

// runVerifiedBacklog forwards requests only once the leader has queued its backlog, so that they cannot overtake it during verification.
func runVerifiedBacklog(s scenario) {
	s.LimitBandwidth(linkBytesPerSecond/2, matchAll)
	s.submitPadding(30<<20, s.Nodes[0])
	s.RunFor(500 * time.Millisecond)
	ApplyToNodes(s.Nodes, func(node *Node) { node.SyncDuration = time.Second / 2 })
	for _, follower := range s.Nodes[1:] {
		s.submitPadding(1, follower)
	}
	s.expectDrain(4*time.Second, 0, func() bool { return s.Nodes[1].Status().PendingRequests == 0 })
	s.expect(s.Nodes[0].Status().PendingRequests > 0, "the leader has no backlog left")
	s.expectDrain(30*time.Second, 0, s.hasEmptyPools)
}

// runLargeProposal needs the prepare of a follower whose link takes 0.8 s for the proposal.
func runLargeProposal(s scenario) {
	const proposalBytes = 1_000_000
	slow := s.Nodes[1]
	s.Nodes[3].Kill()
	s.LimitBandwidth(proposalBytes*10/8, func(p *Packet) bool { return p.To == slow })
	isProposal := func(p *Packet) bool { return p.To == slow && carries[*consensus.Proposal](p) }
	sentBytes := s.countBytes(isProposal)
	s.submitPadding(proposalBytes, s.Nodes[0])
	s.expectDrain(time.Second, 0, s.hasEmptyPools)
	s.expect(*sentBytes < 2*proposalBytes, "the link carried %d bytes for a proposal of %d", *sentBytes, proposalBytes)

	// A proposal that is lost is still sent again.
	s.Schedule(300*time.Millisecond, s.DropPackets(isProposal))
	s.submitPadding(proposalBytes/4, s.Nodes[0])
	s.expectDrain(3*time.Second, 0, s.hasEmptyPools)
}

// runLockedBlockOnCongestedLinks proposes a block that cannot shrink. A second copy would delay its lock past the timeout.
func runLockedBlockOnCongestedLinks(s scenario) {
	remove := s.DropPackets(carries[*consensus.Vote])
	s.submitPadding(48<<10, s.Nodes[0])
	s.RunFor(10 * time.Second)
	s.LimitBandwidth(10_000, matchAll)
	s.RunFor(10 * time.Second)
	remove()
	s.expect(s.RunUntil(time.Minute, func() bool { return s.Height(issuer) > 0 }), "expected the locked block to commit")
}

// runCatchUp restarts a follower that has missed 8 s of a load of 40% of a link's bandwidth.
func runCatchUp(s scenario, bytesPerSecond int) {
	const outage, loadInterval = 8 * time.Second, 50 * time.Millisecond
	leader, follower := s.Nodes[0], s.Nodes[3]
	s.LimitBandwidth(bytesPerSecond, matchAll)
	follower.Kill()
	runLoadUntil := func(isDone func() bool) {
		for end := s.elapsed + outage; s.elapsed < end && !isDone(); s.RunFor(loadInterval) {
			s.submitPadding(int(float64(bytesPerSecond)*0.4*loadInterval.Seconds()), leader)
		}
	}
	runLoadUntil(follower.IsRunning)
	fetchedBytes := s.countBytes(carries[*consensus.FetchResponse])
	follower.Start()
	duration := s.measure(func() { runLoadUntil(func() bool { return follower.Status().Height+1 >= leader.Status().Height }) })
	committedBytes := int(follower.Status().PayloadBytesCommitted)
	s.t.Logf("caught up after %s, fetched %d bytes, committed %d", duration, *fetchedBytes, committedBytes)
	s.expect(duration < outage*3/4, "catch-up took %s after an outage of %s", duration, outage)
	// On slow links, each of the three peers may be asked for the same blocks.
	s.expect(*fetchedBytes < 3*committedBytes, "the follower fetched %d bytes to commit %d", *fetchedBytes, committedBytes)
	s.expectDrain(time.Second, 0, s.hasEmptyPools)
}
