package auditor

import (
	"context"
	"log/slog"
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
	// maxChallengesPerExporter bounds the challenges that are being submitted. A further one replaces the oldest.
	maxChallengesPerExporter = 4
	// The period of the submissions of a challenge doubles from resubmissionInterval up to maxChallengeInterval.
	maxChallengeInterval = 30 * time.Second
)

// challenger gets challenges committed. It is safe for concurrent use.
type challenger struct {
	client      *client.Client
	logger      *slog.Logger
	mutex       sync.Mutex
	cancels     [label.MaxLedgers][]context.CancelFunc
	submissions sync.WaitGroup
}

// submitChallenge submits the challenge of gap in the background to every ledger but the
// exporter. Ledgers do not forward it, so this continues for those that are down or admitted later.
func (c *challenger) submitChallenge(ctx context.Context, gap challenge.ProvenGap) {
	ctx, cancel := context.WithCancel(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cancels := &c.cancels[gap.Exporter]
	if len(*cancels) == maxChallengesPerExporter {
		(*cancels)[0]()
		*cancels = (*cancels)[1:]
	}
	*cancels = append(*cancels, cancel)
	c.submissions.Go(func() {
		skipped := label.NewSet(gap.Exporter)
		for delay := resubmissionInterval; ctx.Err() == nil; delay = min(2*delay, maxChallengeInterval) {
			skipped = skipped.Union(c.submitToLedgers(ctx, gap, skipped))
			timing.Sleep(ctx, delay)
		}
	})
}

// submitToLedgers makes one attempt at each ledger that is not in skipped.
func (c *challenger) submitToLedgers(ctx context.Context, gap challenge.ProvenGap, skipped label.Set) (committedBy label.Set) {
	ctx, cancel := context.WithTimeout(ctx, investigationTimeout)
	defer cancel()
	certificate, signer := c.client.Identity()
	submission := challenge.Submission{
		Challenge: challenge.New(c.client.Network(), gap.Gap, certificate, signer), Statements: proof.Relay{Statements: gap.Statements},
	}
	payload, deadline := submission.AppendTo(nil), receipt.NewTimestamp(time.Now().Add(client.DefaultLifetime))
	isSaved, errs := incident.CallLedgers(c.client.Keyring().RemainingLedgers(), func(ledger label.LedgerID) (bool, error) {
		if skipped.Contains(ledger) {
			return false, nil
		}
		request := message.Request{Kind: message.RequestChallenge, Ledger: ledger, Deadline: deadline, Payload: payload}
		outcome, err := c.client.Submit(ctx, client.NewRequest(c.client.Network(), request))
		return err == nil && outcome.Status == client.Saved, err
	})
	for ledger, err := range errs {
		if isSaved[ledger] {
			committedBy.Add(label.LedgerID(ledger))
		} else if err != nil {
			c.logger.Warn("cannot submit a challenge; retrying", "ledger", ledger, "exporter", gap.Exporter, "error", err)
		}
	}
	return committedBy
}
