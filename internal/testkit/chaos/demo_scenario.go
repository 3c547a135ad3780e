package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// demoQuietTime separates the set-up from the lie, so that the taint does not overlap it.
	demoQuietTime    = 2 * time.Second
	taintPollPeriod  = 25 * time.Millisecond
	taintWaitTimeout = 30 * time.Second
)

func runEquivocation(ctx context.Context, cluster *Cluster, options equivocationOptions, progress io.Writer) (report *equivocationReport, err error) {
	trader, err := newDemoTrader(cluster.Directory)
	if err != nil {
		return nil, err
	}
	defer trader.Client.Close()
	var outage *demoOutage
	if kind, found := outageFaults[options.outage]; found {
		outage = &demoOutage{cluster: cluster, kind: kind, ledger: label.LedgerID(options.ledgerCount - 1), duration: options.outageDuration}
		trader.loadLedgers = trader.loadLedgers[:len(trader.loadLedgers)-1]
	}

	fmt.Fprintf(progress, "Moving %d unrelated receipts through ledger %d, and then among the others\n", options.rate, demoLiar)
	unrelated, err := trader.createEndorsedReceipts(ctx, options.rate)
	if err != nil {
		return nil, err
	}
	stopLoad := trader.startLoad(ctx, unrelated)
	report = &equivocationReport{UnrelatedCount: len(unrelated)}
	err = trader.measureTaint(ctx, options, outage, report, progress)
	if err == nil {
		err = sleepFor(ctx, options.loadDuration)
	}
	transfers, loadErr := stopLoad()
	err = errors.Join(err, loadErr)
	if err != nil {
		return nil, err
	}
	report.TransferCount, report.TransferP99Ms = summarizeTransfers(transfers, time.Time{})
	report.IncidentTransferCount, report.IncidentTransferP99Ms = summarizeTransfers(transfers, report.lieTime)
	for _, found := range incident.ListIncidents(ctx, trader.Client).Incidents {
		report.EvidenceKind, report.Evidence = found.Kind, found.Description
		if found.Accused != demoLiar {
			return nil, fmt.Errorf("evidence against an honest ledger: %s", found.Description)
		}
	}
	report.FalselyTaintedCount, err = trader.countTainted(ctx, unrelated, 0)
	return report, err
}

// summarizeTransfers describes the transfers that ended after minEndTime.
func summarizeTransfers(transfers []timedTransfer, minEndTime time.Time) (count int, p99Ms int64) {
	var latencies []time.Duration
	for _, transfer := range transfers {
		if transfer.endTime.After(minEndTime) {
			latencies = append(latencies, transfer.endTime.Sub(transfer.scheduledTime))
		}
	}
	if len(latencies) == 0 {
		return 0, 0
	}
	slices.Sort(latencies)
	return len(latencies), latencies[len(latencies)*99/100].Milliseconds()
}

// measureTaint submits the lie and times the taint. outage may be nil.
func (t *demoTrader) measureTaint(ctx context.Context, options equivocationOptions, outage *demoOutage, report *equivocationReport, progress io.Writer) error {
	fmt.Fprintf(progress, "Ledger %d sells a receipt to ledger %d, which splits it into %d\n", demoLiar, demoFirstBuyer, options.descendantCount)
	original, err := t.giveReceiptToLiar(ctx, options.liar == "issuer")
	if err != nil {
		return err
	}
	descendants, err := t.createDescendants(ctx, original, options.descendantCount)
	if err != nil {
		return err
	}
	time.Sleep(demoQuietTime)
	if count, err := t.countTainted(ctx, descendants, 0); err != nil || count > 0 {
		return errors.Join(fmt.Errorf("%d descendants are tainted before the lie", count), err)
	}
	report.DescendantCount = len(descendants)
	if outage != nil {
		fmt.Fprintf(progress, "Ledger %d has an outage (%s)\n", outage.ledger, options.outage)
		descendants, err = outage.beginOutage(ctx, descendants)
		if err != nil {
			return err
		}
	}

	fmt.Fprintf(progress, "Ledger %d sends a second version to ledger %d (%s)\n", demoLiar, demoSecondBuyer, options.lie)
	lie := t.buildLie(options.lie, original)
	report.lieTime = time.Now()
	if err := t.submitLie(ctx, lie); err != nil {
		return err
	}
	report.TaintedCount, err = t.countTainted(ctx, descendants, taintWaitTimeout)
	report.TaintLatencyMs = time.Since(report.lieTime).Milliseconds()
	if err != nil || outage == nil {
		return err
	}
	report.Outage, err = outage.measureRecovery(ctx, t)
	if err == nil {
		report.TaintedCount += report.Outage.TaintedCount
	}
	return err
}

// buildLie returns the lie that a value of --lie names.
func (t *demoTrader) buildLie(name string, original []receipt.State) byzantine.Lie {
	second, victims := t.buildOrder(original, demoSecondBuyer, t.listTransfers(original)), label.NewSet(demoSecondBuyer)
	switch name {
	case "fork":
		return byzantine.NewFork(&second.Request, original, demoFirstBuyer)
	case "header-fork":
		// Neither branch has a statement, so no issuer or auditor sees a conflict.
		tick := (&message.Message{Kind: message.KindTick}).AppendTo(nil)
		return byzantine.Lie{ForkVictims: victims, Messages: []byzantine.Forgery{{To: label.NewSet(demoFirstBuyer, demoSecondBuyer), Encoded: tick}}}
	default:
		return byzantine.Lie{Messages: []byzantine.Forgery{byzantine.ForgeStatement(message.KindExport, &second.Request, original, victims)}}
	}
}

// giveReceiptToLiar returns one receipt at the liar. An intermediate liar then
// withholds its statements from the issuer. Otherwise the issuer would confirm
// the first version, and its descendants would rightly be endorsed clean.
func (t *demoTrader) giveReceiptToLiar(ctx context.Context, isIssuer bool) ([]receipt.State, error) {
	if isIssuer {
		return t.issueStates(ctx, demoLiar, 1)
	}
	states, err := t.issueStates(ctx, demoIssuer, 1)
	if err == nil {
		err = t.submitLie(ctx, byzantine.Lie{Policy: &byzantine.Policy{WithholdFrom: label.NewSet(demoIssuer)}})
	}
	if err != nil {
		return nil, err
	}
	return t.transferReceipts(ctx, states, demoLiar)
}

func (t *demoTrader) submitLie(ctx context.Context, lie byzantine.Lie) error {
	return commitLie(ctx, t.Client, demoLiar, lie, client.DefaultLifetime)
}

// createDescendants spreads count parts of original over the honest ledgers, in two levels of splits.
func (t *demoTrader) createDescendants(ctx context.Context, original []receipt.State, count int) ([]receipt.State, error) {
	bought, err := t.transferReceipts(ctx, original, demoFirstBuyer)
	if err != nil {
		return nil, err
	}
	// An honest issuer accepts none of its own metal that its registry cannot trace.
	destinations := label.NewSet(t.honestLedgers...).Subtract(original[0].Backing.Issuers()).Members()
	partCount := min(count, max(len(destinations), (count+demoSplitSize-1)/demoSplitSize))
	parts, err := t.splitReceipt(ctx, bought[0], demoFirstBuyer, partCount)
	if err != nil {
		return nil, err
	}
	outputs := make([][]receipt.State, partCount)
	var group errgroup.Group
	for index, part := range parts {
		group.Go(func() (err error) {
			outputs[index], err = t.splitReceipt(ctx, part, destinations[index%len(destinations)], (count+index)/partCount)
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(outputs...), err
}

// countTainted reads all of states at their controllers. At each controller it
// first waits, for at most timeout, until one of them is tainted.
func (t *demoTrader) countTainted(ctx context.Context, states []receipt.State, timeout time.Duration) (int, error) {
	idsByController := map[label.LedgerID][]receipt.ID{}
	for index := range states {
		state := &states[index]
		idsByController[state.Controller] = append(idsByController[state.Controller], state.ID)
	}
	var taintedCount atomic.Int64
	var group errgroup.Group
	for controller, ids := range idsByController {
		group.Go(func() error {
			for start := time.Now(); time.Since(start) < timeout; time.Sleep(taintPollPeriod) {
				if views, err := t.Client.ReadClaims(ctx, controller, ids[0]); err != nil || !views[0].TaintedBy.IsEmpty() {
					break
				}
			}
			views, err := t.Client.ReadClaims(ctx, controller, ids...)
			for index := range views {
				if !views[index].TaintedBy.IsEmpty() {
					taintedCount.Add(1)
				}
			}
			return err
		})
	}
	err := group.Wait()
	return int(taintedCount.Load()), err
}
