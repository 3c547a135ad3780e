package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// recoveryTimeout is how long a replica may take to become ready.
	recoveryTimeout      = 2 * time.Minute
	recoveryPollInterval = 200 * time.Millisecond
	// filePollInterval is the period at which a Cluster reads the files that its replicas write.
	filePollInterval = 10 * time.Millisecond
)

// executor runs a schedule against a cluster.
type executor struct {
	cluster  *Cluster
	client   *client.Client
	history  *calllog.Writer
	progress io.Writer
	start    time.Time
	// A ledger's lock is held from the start of a fault that loses data
	// until the target has recovered, because two recovering replicas halt the ledger.
	dataLossLocks [label.MaxLedgers]sync.Mutex
}

func (e *executor) runSchedule(ctx context.Context, faults []Fault) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, fault := range faults {
		group.Go(func() error {
			if err := e.runFault(ctx, fault); err != nil {
				return fmt.Errorf("fault %v: %w", fault, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (e *executor) runFault(ctx context.Context, fault Fault) error {
	if err := sleepUntil(ctx, e.start.Add(fault.At.Duration)); err != nil {
		return err
	}
	resolved, err := e.cluster.resolveFault(ctx, fault)
	if err != nil {
		return err
	}
	affected := collectLedgers(resolved.targets)
	if fault.Kind == DishonestLedger {
		return e.runLie(ctx, fault, affected.Members())
	}
	unlockLedgers := func() {}
	if fault.Kind.losesData() || fault.Kind == LyingReplica { // A replica on a stale disk counts as the ledger's one liar until it has recovered.
		unlockLedgers = sync.OnceFunc(e.lockLedgers(affected))
	}
	defer unlockLedgers()
	end := e.start.Add(fault.At.Duration + fault.Duration.Duration)
	if time.Until(end) < fault.Duration.Duration/2 {
		// A late fault would otherwise be recorded with little or no effect. It keeps the lock, since it may overlap the next one.
		end = time.Now().Add(fault.Duration.Duration)
	} else if fault.Kind == LyingReplica {
		unlockLedgers()
	}
	if fault.Peers != "" {
		affected = affected.Union(collectLedgers(resolved.peers))
	}
	record := &calllog.Record{Type: calllog.TypeFault, Start: receipt.NewTimestamp(time.Now()), AffectedLedgers: affected}
	record.Reason = fmt.Sprint(fault.Kind, " ", resolved.targets)
	e.printProgress("begin %s: %v", record.Reason, fault)
	if err := e.cluster.beginFault(resolved); err != nil {
		return err
	}
	if err := sleepUntil(ctx, end); err != nil {
		return errors.Join(err, e.cluster.endFault(resolved)) // The caller may continue with the cluster.
	}
	record.End = receipt.NewTimestamp(time.Now())
	e.history.WriteRecord(record)
	e.printProgress("end %s", record.Reason)
	if err := e.cluster.endFault(resolved); err != nil || !fault.Kind.losesData() {
		return err
	}
	return e.cluster.waitForReplicas(ctx, resolved.targets)
}

func (e *executor) printProgress(format string, arguments ...any) {
	fmt.Fprintf(e.progress, "%.1fs: %s\n", time.Since(e.start).Seconds(), fmt.Sprintf(format, arguments...))
}

func (e *executor) lockLedgers(ledgers label.Set) (unlockLedgers func()) {
	for ledger := range ledgers.All() {
		e.dataLossLocks[ledger].Lock()
	}
	return func() {
		for ledger := range ledgers.All() {
			e.dataLossLocks[ledger].Unlock()
		}
	}
}

func (c *Cluster) waitForReplicas(ctx context.Context, ids []proof.ReplicaID) error {
	for deadline := time.Now().Add(recoveryTimeout); len(ids) > 0; {
		if status := c.GetReplicaStatus(ctx, ids[0]); status.Ready {
			ids = ids[1:]
		} else if time.Now().After(deadline) {
			return fmt.Errorf("replica %v is not ready after %v: %s", ids[0], recoveryTimeout, status.Cause)
		} else if err := sleepFor(ctx, recoveryPollInterval); err != nil {
			return err
		}
	}
	return nil
}

func collectLedgers(ids []proof.ReplicaID) label.Set {
	var ledgers label.Set
	for _, id := range ids {
		ledgers.Add(id.Ledger)
	}
	return ledgers
}
