package auditor

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxChallengesPerExporter bounds the challenges that are being submitted. A further one replaces the
	// oldest, but not while that waits behind another challenge at some ledger, for up to maxChallengeWait.
	maxChallengesPerExporter = 4
	maxChallengeWait         = 5 * time.Minute
	maxTrackedChallenges     = 1 << 16
	// The period of the submissions of a challenge doubles from resubmissionInterval up to maxChallengeInterval.
	maxChallengeInterval = 30 * time.Second
)

// challenger gets challenges committed. A ledger keeps one open challenge per exporter, so each
// gets them in the order of the queue. Answerable ones could otherwise overtake another forever.
// It is safe for concurrent use.
type challenger struct {
	client archiveClient
	logger *slog.Logger
	// mutex guards queues and their entries' mutable fields.
	mutex  sync.Mutex
	queues [label.MaxLedgers][]*queuedChallenge
	// queuedHashes keeps a repeated investigation from filling the queue with the same challenges.
	queuedHashes recentMap[proof.Hash]
	submissions  sync.WaitGroup
}

func newChallenger(connection archiveClient, logger *slog.Logger) *challenger {
	return &challenger{client: connection, logger: logger, queuedHashes: newRecentMap[proof.Hash](maxTrackedChallenges)}
}

type queuedChallenge struct {
	gap      challenge.ProvenGap
	queuedAt time.Time
	cancel   context.CancelFunc

	committedBy label.Set
	// waitingAt holds the ledgers that have not been tried, or at which an earlier challenge is open.
	waitingAt label.Set
}

// submitChallenge submits the challenge of gap in the background to every ledger but the exporter. Ledgers
// do not forward it, so this continues for those that are down or admitted later.
func (c *challenger) submitChallenge(ctx context.Context, gap challenge.ProvenGap) (isNew, isQueued bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := c.queues[gap.Exporter]
	hash := sha256.Sum256(gap.AppendTo(nil))
	key := binary.BigEndian.Uint64(hash[:])
	if queuedHash, _ := c.queuedHashes.getValue(key); queuedHash == hash {
		return false, true
	}
	if len(queue) == maxChallengesPerExporter {
		if !queue[0].waitingAt.IsEmpty() && time.Since(queue[0].queuedAt) < maxChallengeWait {
			return false, false
		}
		queue[0].cancel()
		queue = queue[1:]
	}
	c.queuedHashes.setValue(key, hash, false)
	ctx, cancel := context.WithCancel(ctx)
	added := &queuedChallenge{gap: gap, queuedAt: time.Now(), cancel: cancel, committedBy: label.NewSet(gap.Exporter)}
	added.waitingAt = c.client.Keyring().RemainingLedgers().Subtract(added.committedBy)
	c.queues[gap.Exporter] = append(queue, added)
	c.submissions.Go(func() {
		for delay := resubmissionInterval; ctx.Err() == nil; delay = min(2*delay, maxChallengeInterval) {
			c.submitToLedgers(ctx, added)
			timing.Sleep(ctx, delay)
		}
	})
	return true, true
}

// listReceivers returns the ledgers that lack queued, and at which no earlier challenge of the queue waits.
func (c *challenger) listReceivers(queued *queuedChallenge) label.Set {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	receivers, queue := c.client.Keyring().RemainingLedgers().Subtract(queued.committedBy), c.queues[queued.gap.Exporter]
	for _, earlier := range queue[:max(0, slices.Index(queue, queued))] {
		receivers = receivers.Subtract(earlier.waitingAt)
	}
	return receivers
}

// submitToLedgers makes one attempt at each receiver of queued.
func (c *challenger) submitToLedgers(ctx context.Context, queued *queuedChallenge) {
	receivers := c.listReceivers(queued)
	outcomes, errs := incident.CallLedgers(receivers, func(ledger label.LedgerID) (client.Outcome, error) {
		return c.submitToLedger(ctx, ledger, &queued.gap)
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queued.waitingAt = queued.waitingAt.Subtract(receivers)
	for ledger := range receivers.All() {
		switch {
		case errs[ledger] != nil:
			c.logger.Warn("cannot submit a challenge; retrying", "ledger", ledger, "exporter", queued.gap.Exporter, "error", errs[ledger])
		case outcomes[ledger].Status == client.Saved:
			queued.committedBy.Add(ledger)
		case outcomes[ledger].Reason == message.ReasonChallengeOpen:
			queued.waitingAt.Add(ledger)
		}
	}
}

func (c *challenger) submitToLedger(ctx context.Context, ledger label.LedgerID, gap *challenge.ProvenGap) (client.Outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, investigationTimeout)
	defer cancel()
	network := c.client.Keyring().Network()
	certificate, signer := c.client.Identity()
	submission := challenge.Submission{
		Challenge: challenge.New(network, gap.Gap, certificate, signer), Statements: proof.Relay{Statements: gap.Statements},
	}
	request := message.Request{
		Kind: message.RequestChallenge, Ledger: ledger, Deadline: receipt.NewTimestamp(time.Now().Add(client.DefaultLifetime)), Payload: submission.AppendTo(nil),
	}
	return c.client.Submit(ctx, client.NewRequest(network, request))
}
