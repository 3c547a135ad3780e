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

// ErrUnsafeSeal matches the errors of PrepareSeal that DrainConfig.IsForced overrides.
var ErrUnsafeSeal = errors.New("sealing now could lose saved orders or receipts")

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

// DrainConfig describes a call of PrepareSeal.
type DrainConfig struct {
	Network DrainNetwork
	// IsForced skips the drain, so that a dishonest ledger cannot prevent its own seal. It also accepts a pruned source on rules version 2.
	IsForced bool
	// SaveRetirement, unless nil, durably keeps the retirement once the ledger is drained. If a remaining ledger then
	// prevents the seal, the run that retires that one must not count this one as remaining.
	SaveRetirement func() error
	// SaveExports durably keeps the open exports of a source on rules version 2, for Config.SavedExports. Calls can be concurrent.
	SaveExports func(source, destination label.LedgerID, exports []reclaim.SealedExport) error
}

type drain struct {
	*run
	network     DrainNetwork
	saveExports func(source, destination label.LedgerID, exports []reclaim.SealedExport) error
	// answers holds each remaining ledger's progress according to its replicas.
	answers [label.MaxLedgers][]reclaim.Progress
}

// PrepareSeal must precede RetireLedger, since a seal discards the messages in transit. It makes each retired ledger
// that still answers refuse further orders, and waits until the remaining ledgers have applied all that it has sent.
// Then it copies the exports that a seal would delete.
func PrepareSeal(ctx context.Context, config Config, drainConfig DrainConfig, retirement *proof.Retirement) error {
	config.Network = drainConfig.Network
	d := &drain{run: newRun(config, config.Keyring.RetiredLedgers().Union(label.NewSet(retirement.Declaration.Ledger))), network: drainConfig.Network}
	d.saveExports = drainConfig.SaveExports
	var err error
	if drainConfig.IsForced {
		d.network.NotifyRetiredLedger(ctx, retirement.Declaration.Ledger, retirement.AppendTo(nil))
		err = config.Keyring.AddRetirement(retirement.AppendTo(nil))
	} else {
		err = d.drainLedgers(ctx, retirement)
	}
	if err == nil && drainConfig.SaveRetirement != nil {
		err = drainConfig.SaveRetirement()
	}
	if err != nil {
		return err
	}
	// Sealed messages spread a seal to every ledger, so one failure must prevent all seals.
	return d.callLedgers(ctx, d.remaining, d.copyOpenExports)
}

func (d *drain) drainLedgers(ctx context.Context, retirement *proof.Retirement) error {
	err := d.callLedgers(ctx, d.remaining, d.checkExportsAreKept)
	if err == nil {
		err = d.Keyring.AddRetirement(retirement.AppendTo(nil))
	}
	for ledger := range d.retired.All() {
		if err == nil && (ledger == retirement.Declaration.Ledger || !d.listUnsealed(ledger).IsEmpty()) {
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

// checkExportsAreKept fails if, after a seal, only the profile might have the states that are OUTGOING at source.
func (d *drain) checkExportsAreKept(ctx context.Context, source label.LedgerID) error {
	err := d.pollProgress(ctx, source)
	wouldDelete := func(answer reclaim.Progress) bool { return !answer.KeepsExports && len(answer.Seals) < d.retired.Len() }
	if err != nil || countMatches(d.answers[source], wouldDelete) <= proof.MaxFaultyReplicas {
		return err
	}
	heights, err := d.network.GetArchivedHeights(ctx, source)
	if err == nil && heights.After > 0 {
		return fmt.Errorf("%w: it has pruned its archive and is not on rules version 3; upgrade it first", ErrUnsafeSeal)
	}
	return err
}

func (d *drain) drainLedger(ctx context.Context, ledger label.LedgerID) error {
	retirement := d.Keyring.GetRetirement(ledger)
	startTime, receivers, isNotified := d.network.Now(), d.listUnsealed(ledger), false
	for pollCount := 0; ; pollCount++ {
		replicaCount := len(d.network.QueryReplicas(ctx, ledger, reclaim.QueryFirstHeight, nil))
		if replicaCount == 0 && pollCount == 0 {
			d.ReportProgress("Ledger %d does not answer, so its last orders need claims.", ledger)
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
			d.ReportProgress("Ledger %d has no quorum or is proven dishonest, so its last orders need claims.", ledger)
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
		// Before rules version 3, a ledger keeps its waiting orders after its retirement.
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
