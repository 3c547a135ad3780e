package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// outageLeadTime lets an outage take effect in all four replicas before the lie.
const outageLeadTime = time.Second

// outageFaults maps each value of --outage to its fault.
var outageFaults = map[string]Kind{"partition": Partition, "restart": Kill}

// demoOutage isolates or stops one honest ledger while the others learn of the lie.
type demoOutage struct {
	cluster  *Cluster
	kind     Kind
	ledger   label.LedgerID
	duration time.Duration

	// descendants are those that ledger controls.
	descendants []receipt.State
	endTime     time.Time
	endFault    func() error
}

// outageReport is what client reads showed at the ledger of an outage.
type outageReport struct {
	Ledger          label.LedgerID `json:"ledger"`
	DescendantCount int            `json:"descendant_count"`
	TaintedCount    int            `json:"tainted_count"`
	// TaintLatencyMs runs from before the partition ends or the processes start.
	TaintLatencyMs int64 `json:"taint_latency_ms"`
}

// beginOutage returns the descendants that the other ledgers control.
func (o *demoOutage) beginOutage(ctx context.Context, descendants []receipt.State) (others []receipt.State, err error) {
	for _, state := range descendants {
		if state.Controller == o.ledger {
			o.descendants = append(o.descendants, state)
		} else {
			others = append(others, state)
		}
	}
	o.endTime = time.Now().Add(o.duration)
	if o.endFault, err = o.cluster.InjectFault(ctx, Fault{Kind: o.kind, Target: Selector(fmt.Sprint(o.ledger))}); err != nil {
		return nil, err
	}
	return others, sleepUntil(ctx, time.Now().Add(outageLeadTime))
}

// measureRecovery ends the outage after its duration and times the taint of its descendants.
func (o *demoOutage) measureRecovery(ctx context.Context, trader *demoTrader) (*outageReport, error) {
	if err := sleepUntil(ctx, o.endTime); err != nil {
		return nil, err
	}
	// A partition does not affect clients, so a read shows whether it was effective.
	if o.kind == Partition {
		if count, err := trader.countTainted(ctx, o.descendants, 0); err != nil || count > 0 {
			return nil, errors.Join(fmt.Errorf("%d descendants at ledger %d are tainted during its partition", count, o.ledger), err)
		}
	}
	start := time.Now()
	if err := o.endFault(); err != nil {
		return nil, err
	}
	count, err := trader.countTainted(ctx, o.descendants, taintWaitTimeout)
	return &outageReport{Ledger: o.ledger, DescendantCount: len(o.descendants), TaintedCount: count, TaintLatencyMs: time.Since(start).Milliseconds()}, err
}
