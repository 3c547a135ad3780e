package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/aging"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/internal/testkit/chaos"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	lookupRepeatCount = 9
	startRepeatCount  = 3
	startPollInterval = 5 * time.Millisecond
	// firstOrderLifetime is short, since only an expired order has to be found in the archive.
	firstOrderLifetime = 15 * time.Second
)

type agingFigures struct {
	ConsumedIDs int64   `json:"consumed_ids"`
	Seconds     float64 `json:"seconds"`
}

// runAging uses this program's SDK, so it also ages the replicas of a version without 'bench age'.
func runAging(ctx context.Context, n *network, p parameters, result *summary) error {
	owner, err := n.newParticipant("aging")
	if err != nil {
		return err
	}
	defer owner.Client.Close()
	var consumedCount atomic.Int64
	start := time.Now()
	err = aging.ConsumeIDs(ctx, owner, busiestLedger, int64(p.consumedIDCount), &consumedCount)
	result.Aging = &agingFigures{ConsumedIDs: consumedCount.Load(), Seconds: roundToHundredths(time.Since(start).Seconds())}
	return err
}

// lookupTarget is the network's first transfer, which ends at the busiest ledger.
type lookupTarget struct {
	owner client.Owner
	order *client.Request
}

func (n *network) createLookupTarget(ctx context.Context) (target lookupTarget, err error) {
	owner, err := n.newParticipant("first-owner")
	if err != nil {
		return target, err
	}
	defer owner.Client.Close()
	issued, err := owner.IssueReceipts(ctx, secondLedger, 1, client.Options{})
	if err != nil {
		return target, err
	}
	order, err := owner.SignTransfer(driver.ListStates(issued), busiestLedger, client.Options{Lifetime: firstOrderLifetime})
	if err != nil {
		return target, err
	}
	_, err = owner.RequireSaved(ctx, order)
	return lookupTarget{owner: newOwner(owner.Owner), order: order}, err
}

func (t lookupTarget) readHistory(ctx context.Context, sdk *client.Client) error {
	history, err := sdk.GetHistory(ctx, busiestLedger, t.order.InputStates[0].ID)
	return errors.Join(err, t.checkEvents(history.Events))
}

func (t lookupTarget) readOrderStatus(ctx context.Context, sdk *client.Client) error {
	outcome, err := sdk.GetOutcome(ctx, t.order.ID)
	return errors.Join(err, driver.CheckOutcome(t.order, outcome, client.Saved))
}

// readFeed reads the owner's feed from its start to its end, which is a few events however many pages it takes.
func (t lookupTarget) readFeed(ctx context.Context, sdk *client.Client) (err error) {
	var events []client.Event
	for page := (client.FeedPage{HasMore: true}); page.HasMore || !page.Unavailable.IsEmpty(); {
		page, err = sdk.ReadFeed(ctx, t.owner, label.NewRangeSet(*ledgerCount), page.Next)
		if err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		events = append(events, page.Events...)
	}
	return t.checkEvents(events)
}

func (t lookupTarget) readFeedPage(ctx context.Context, sdk *client.Client) error {
	page, err := sdk.ReadFeed(ctx, t.owner, label.NewRangeSet(*ledgerCount), nil)
	return errors.Join(err, t.checkEvents(page.Events))
}

func (t lookupTarget) checkEvents(events []client.Event) error {
	if !slices.ContainsFunc(events, func(event client.Event) bool { return event.Details.Kind == message.EventSettled }) {
		return fmt.Errorf("none of %d events is the settlement of order %v", len(events), t.order.ID)
	}
	return nil
}

type lookupFigures struct {
	// TransferCount and ReplicaDiskMiB, of one replica of the busiest ledger, give the size of the archive.
	TransferCount  uint64             `json:"transfers_so_far"`
	ReplicaDiskMiB int64              `json:"replica_disk_mib"`
	Milliseconds   map[string]float64 `json:"median_ms"`
	// Ratios compares Milliseconds with those of the run's first lookups.
	Ratios map[string]float64 `json:"ratio_to_first,omitempty"`
}

// addMedian calls measure count times.
func (f *lookupFigures) addMedian(name string, count int, measure func() (time.Duration, error)) (err error) {
	durations := make([]time.Duration, count)
	for index := range durations {
		durations[index], err = measure()
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	slices.Sort(durations)
	f.Milliseconds[name] = roundToHundredths(1000 * durations[count/2].Seconds())
	return nil
}

// runLookups times the lookups of the network's oldest order, and a replica's start, without other load.
func runLookups(ctx context.Context, n *network, _ parameters, result *summary) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	reader, err := n.newParticipant("lookups")
	if err != nil {
		return err
	}
	defer reader.Client.Close()
	figures := n.newLookupFigures(ctx)
	result.Lookups = figures
	timeLookup := func(name string, count int, lookUp func(context.Context, *client.Client) error) error {
		return figures.addMedian(name, count, func() (time.Duration, error) {
			start := time.Now()
			err := lookUp(ctx, reader.Client)
			return time.Since(start), err
		})
	}
	err = errors.Join(
		timeLookup("history", lookupRepeatCount, n.firstOrder.readHistory),
		timeLookup("order_status", lookupRepeatCount, n.firstOrder.readOrderStatus),
		timeLookup("feed_page", lookupRepeatCount, n.firstOrder.readFeedPage),
		timeLookup("whole_feed", 1, n.firstOrder.readFeed),
		figures.addMedian("start", startRepeatCount, func() (time.Duration, error) { return n.timeReplicaStart(ctx) }),
	)
	n.addLookupRatios(figures)
	return err
}

func (n *network) newLookupFigures(ctx context.Context) *lookupFigures {
	figures := &lookupFigures{TransferCount: n.transferCount, Milliseconds: map[string]float64{}, Ratios: map[string]float64{}}
	figures.ReplicaDiskMiB = sumValues(measureDisk(n.GetReplicaStatus(ctx, proof.ReplicaID{Ledger: busiestLedger}).DataDirectory)) >> 20
	return figures
}

func (n *network) addLookupRatios(figures *lookupFigures) {
	for name, first := range n.firstLookups {
		figures.Ratios[name] = computeRatio(figures.Milliseconds[name], first)
	}
	if n.firstLookups == nil {
		n.firstLookups = figures.Milliseconds
	}
}

// timeReplicaStart stops a follower of the busiest ledger, and times its start until it is ready.
func (n *network) timeReplicaStart(ctx context.Context) (time.Duration, error) {
	target, err := n.FindLeader(ctx, busiestLedger)
	if err != nil {
		return 0, err
	}
	target.Index = (target.Index + 1) % proof.ReplicaCount
	endFault, err := n.InjectFault(ctx, chaos.Fault{Kind: chaos.Stop, Target: chaos.Selector(target.String())})
	if err != nil {
		return 0, err
	}
	start := time.Now()
	err = endFault()
	for err == nil && !n.GetReplicaStatus(ctx, target).Ready {
		timing.Sleep(ctx, startPollInterval)
		err = ctx.Err()
	}
	return time.Since(start), err
}
