package chaos

import (
	"context"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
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
	startHeight uint64
	endTime     time.Time
	endFaults   []func() error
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
	for _, fault := range o.listFaults() {
		endFault, err := o.cluster.InjectFault(ctx, fault)
		if err != nil {
			return nil, err
		}
		o.endFaults = append(o.endFaults, endFault)
	}
	err = sleepFor(ctx, outageLeadTime)
	o.startHeight = o.findHeight(ctx)
	return others, err
}

// findHeight returns the highest committed height among the ledger's running replicas.
func (o *demoOutage) findHeight(ctx context.Context) (height uint64) {
	for index := range uint8(proof.ReplicaCount) {
		height = max(height, o.cluster.GetReplicaStatus(ctx, proof.ReplicaID{Ledger: o.ledger, Index: index}).Height)
	}
	return height
}

// listFaults also splits a partitioned ledger in half. A Partition does not
// affect clients, so with a quorum the ledger would commit an auditor's evidence.
func (o *demoOutage) listFaults() []Fault {
	faults := []Fault{{Kind: o.kind, Target: selectLedger(o.ledger)}}
	if o.kind == Partition {
		faults = append(faults, Fault{Kind: Partition, Target: Selector(fmt.Sprintf("%[1]d/0,%[1]d/1", o.ledger))})
	}
	return faults
}

// measureRecovery ends the outage after its duration and times the taint of its descendants.
func (o *demoOutage) measureRecovery(ctx context.Context, trader *demoTrader) (*outageReport, error) {
	if err := sleepUntil(ctx, o.endTime); err != nil {
		return nil, err
	}
	if height := o.findHeight(ctx); height != o.startHeight {
		return nil, fmt.Errorf("ledger %d went from height %d to %d during its outage", o.ledger, o.startHeight, height)
	}
	start := time.Now()
	for _, endFault := range o.endFaults {
		if err := endFault(); err != nil {
			return nil, err
		}
	}
	count, err := trader.countTainted(ctx, o.descendants, taintWaitTimeout)
	return &outageReport{Ledger: o.ledger, DescendantCount: len(o.descendants), TaintedCount: count, TaintLatencyMs: time.Since(start).Milliseconds()}, err
}
