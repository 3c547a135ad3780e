package retirement

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	drainTimeout = time.Minute
	// unverifiedDrainTime is the wait for a ledger that cannot show that it is drained. It covers the replacement of a leader.
	unverifiedDrainTime = 15 * time.Second
)

// ErrUnsafeSeal matches the errors of PrepareSeal that isForced overrides.
var ErrUnsafeSeal = errors.New("sealing now could undo fast orders or lose receipts")

// DrainNetwork is a Network that also calls retired ledgers.
type DrainNetwork interface {
	Network
	// QueryReplicas returns the answers of the replicas of ledger that answer within a few seconds.
	QueryReplicas(ctx context.Context, ledger label.LedgerID, kind string, body []byte) [][]byte
	// NotifyRetiredLedger reports whether ledger has committed its encoded retirement within a few seconds.
	NotifyRetiredLedger(ctx context.Context, ledger label.LedgerID, retirement []byte) bool
	// IsProvenDishonest reports whether witness has evidence against ledger. A declaration is none.
	IsProvenDishonest(ctx context.Context, witness, ledger label.LedgerID) bool
	Now() receipt.Timestamp
}

type drain struct {
	*run
	network DrainNetwork
	// answers holds each remaining ledger's progress according to its replicas.
	answers [label.MaxLedgers][]reclaim.Progress
}

// PrepareSeal should precede RetireLedger, since a seal discards the messages in transit. It makes each retired ledger
// that still answers refuse further orders, and waits until the remaining ledgers have applied all that it has sent.
// isForced skips the waits, so that no ledger can prevent a seal.
func PrepareSeal(ctx context.Context, config Config, network DrainNetwork, retirement *proof.Retirement, isForced bool) error {
	target, encoded := retirement.Declaration.Ledger, retirement.AppendTo(nil)
	if isForced {
		network.NotifyRetiredLedger(ctx, target, encoded)
		return nil
	}
	d := &drain{run: newRun(config, target), network: network}
	err := d.callLedgers(ctx, d.remaining, d.pollProgress)
	if err == nil && d.listUnsealed(target) == d.remaining {
		err = d.callLedgers(ctx, d.remaining, d.checkEntriesAreLocated)
	}
	if err == nil {
		err = d.Keyring.AddRetirement(encoded)
	}
	for ledger := range d.retired.All() {
		if err == nil && !d.listUnsealed(ledger).IsEmpty() {
			err = d.drainLedger(ctx, ledger)
		}
	}
	return err
}

func queryReplicas[T any](ctx context.Context, network DrainNetwork, ledger label.LedgerID, kind string, body []byte) (results []T) {
	for _, answer := range network.QueryReplicas(ctx, ledger, kind, body) {
		var result T
		if boundedjson.Unmarshal(answer, &result) == nil {
			results = append(results, result)
		}
	}
	return results
}

func countMatches[T any](values []T, isMatch func(T) bool) (count int) {
	for _, value := range values {
		if isMatch(value) {
			count++
		}
	}
	return count
}

// pollProgress does not wait for a ledger that is down, which may have to be retired next.
func (d *drain) pollProgress(ctx context.Context, ledger label.LedgerID) error {
	body, err := json.Marshal(d.retired)
	d.answers[ledger] = queryReplicas[reclaim.Progress](ctx, d.network, ledger, reclaim.QueryProgress, body)
	return err
}

// listUnsealed returns the remaining ledgers that may still apply messages of retired.
func (d *drain) listUnsealed(retired label.LedgerID) (unsealed label.Set) {
	for ledger := range d.remaining.All() {
		if countMatches(d.answers[ledger], func(answer reclaim.Progress) bool { return !answer.Seals[retired].IsEmpty() }) <= proof.MaxFaultyReplicas {
			unsealed.Add(ledger)
		}
	}
	return unsealed
}

// checkEntriesAreLocated fails while issuer awaits reports of old states, because a seal ends those of the retired ledger.
func (d *drain) checkEntriesAreLocated(ctx context.Context, issuer label.LedgerID) error {
	if len(d.answers[issuer]) < proof.QuorumSize {
		return nil // It may have to be retired next.
	}
	entries, err := d.listUnlocated(ctx, issuer)
	if err == nil && entries.Count > 0 {
		return fmt.Errorf("%w: it has %d receipts from before rules version 3 that no ledger has reported to it yet; repeat the command once all ledgers have upgraded",
			ErrUnsafeSeal, entries.Count)
	}
	return err
}

func (d *drain) drainLedger(ctx context.Context, ledger label.LedgerID) error {
	retirement := d.Keyring.GetRetirement(ledger)
	startTime, receivers, isNotified := d.network.Now(), d.listUnsealed(ledger), false
	for pollCount := 0; ; pollCount++ {
		replicaCount := len(d.network.QueryReplicas(ctx, ledger, api.QueryStatus, nil))
		if replicaCount == 0 && pollCount == 0 {
			d.ReportProgress("Ledger %d does not answer, so it is not drained.", ledger)
			return ctx.Err()
		}
		isNotified = isNotified || d.network.NotifyRetiredLedger(ctx, ledger, retirement)
		if isNotified {
			receivers = receivers.Subtract(d.listDrainedReceivers(ctx, ledger))
		}
		err := d.callLedgers(ctx, receivers, d.pollProgress)
		receivers = receivers.Intersect(d.listUnsealed(ledger))
		switch elapsed := d.network.Now().Sub(startTime); {
		case err != nil || receivers.IsEmpty():
			return err
		case elapsed > unverifiedDrainTime && d.isDrainUnverifiable(ctx, ledger, isNotified || replicaCount >= proof.QuorumSize, receivers):
			d.ReportProgress("Ledger %d has no quorum or is proven dishonest, so it is not drained.", ledger)
			return nil
		case elapsed > drainTimeout:
			return fmt.Errorf("%w: %s answered, but after %v has not shown that ledgers %v have applied all its messages; repeat the command once they all run",
				ErrUnsafeSeal, d.Keyring.Manifest().DescribeLedger(ledger), drainTimeout, receivers)
		case pollCount%pollsPerReport == 0:
			d.ReportProgress("Waiting until ledgers %v have applied the last messages of ledger %d.", receivers, ledger)
		}
		err = d.network.WaitForPoll(ctx)
		if err != nil {
			return err
		}
	}
}

// isDrainUnverifiable reports whether all receivers run, and ledger cannot commit their acknowledgements or is known to lie.
func (d *drain) isDrainUnverifiable(ctx context.Context, ledger label.LedgerID, hasQuorum bool, receivers label.Set) bool {
	members := receivers.Members()
	if slices.ContainsFunc(members, func(receiver label.LedgerID) bool { return len(d.answers[receiver]) < proof.QuorumSize }) {
		return false
	}
	return !hasQuorum || d.network.IsProvenDishonest(ctx, members[0], ledger)
}

// listDrainedReceivers returns the ledgers that have acknowledged all messages of ledger, at a time when it could settle nothing more.
func (d *drain) listDrainedReceivers(ctx context.Context, ledger label.LedgerID) (drained label.Set) {
	backlogs := slices.DeleteFunc(queryReplicas[api.BacklogResult](ctx, d.network, ledger, api.QueryBacklog, nil), func(backlog api.BacklogResult) bool {
		// A ledger refuses its waiting orders within a budget per block.
		isWaiting := func(order api.OpenOrder) bool { return order.WaitsFor != api.WaitDecision }
		return !backlog.FaultyLedgers.Contains(ledger) || slices.ContainsFunc(backlog.OpenOrders, isWaiting)
	})
	for receiver := range d.remaining.All() {
		isAcknowledged := func(backlog api.BacklogResult) bool {
			return !slices.ContainsFunc(backlog.Channels, func(channel api.ChannelBacklog) bool { return channel.Peer == receiver })
		}
		if countMatches(backlogs, isAcknowledged) >= proof.QuorumSize {
			drained.Add(receiver)
		}
	}
	return drained
}
