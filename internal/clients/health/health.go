// Package health collects what the replicas of a network claim about their
// readiness and their unfinished work. Nothing in it is certified.
package health

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/boundedjson"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

const queryTimeout = 3 * time.Second

// Replica is one replica's status. An unreachable one is not ready.
type Replica struct {
	Index     uint8 `json:"replica"`
	Reachable bool  `json:"reachable"`
	api.StatusResult

	err error // why the replica is not reachable
}

// Ledger is one ledger's health.
type Ledger struct {
	Ledger   label.LedgerID `json:"ledger"`
	Operator string         `json:"operator"`
	// Ready reports that a quorum of Replicas is ready.
	Ready    bool                        `json:"ready"`
	Replicas [proof.ReplicaCount]Replica `json:"replicas"`
	// Faulty reports verified evidence or a declaration against the ledger. NewReport sets it.
	Faulty bool `json:"faulty"`
	// Policy is nil unless a quorum has reported it.
	Policy *message.Policy `json:"policies"`
	// DisputedLedgers holds those that, according to this ledger, have left a challenge unanswered.
	DisputedLedgers label.Set `json:"disputed_ledgers,omitzero"`

	// BacklogError says why the fields below it are unknown. Only the ledger's
	// operator and auditors may see them.
	BacklogError     string               `json:"backlog_error,omitempty"`
	BacklogErrorCode client.FailureCode   `json:"backlog_error_code,omitempty"`
	Channels         []api.ChannelBacklog `json:"channels"`
	OpenOrderCount   int                  `json:"open_order_count"`
	StuckOrders      []api.OpenOrder      `json:"stuck_orders"`
	ParkedStepCount  int                  `json:"parked_step_count"`
	FaultyLedgers    label.Set            `json:"faulty_ledgers"`
}

// Collect runs CollectLedger for each of ledgers at once. Nil selects all.
func Collect(ctx context.Context, connection *client.Client, ledgers []label.LedgerID, minAge time.Duration) []Ledger {
	if ledgers == nil {
		ledgers = connection.ListLedgers(ctx).Members()
	}
	results := make([]Ledger, len(ledgers))
	var group sync.WaitGroup
	for index, ledger := range ledgers {
		group.Go(func() { results[index] = CollectLedger(ctx, connection, ledger, minAge) })
	}
	group.Wait()
	return results
}

// CollectLedger returns the health of ledger. An order is stuck if it waits for
// the same thing in two samples minAge apart; a ledger without open orders is
// sampled once.
func CollectLedger(ctx context.Context, connection *client.Client, ledger label.LedgerID, minAge time.Duration) Ledger {
	result := Ledger{
		Ledger: ledger, Operator: connection.Manifest().Ledgers[ledger].Operator, Replicas: CollectReplicas(ctx, connection, ledger),
		Channels: []api.ChannelBacklog{}, StuckOrders: []api.OpenOrder{},
	}
	result.Ready = result.CountReadyReplicas() >= proof.QuorumSize
	if result.Ready {
		result.Policy = CollectPolicy(ctx, connection, ledger, queryTimeout)
		result.DisputedLedgers = collectDisputedLedgers(ctx, connection, ledger)
	}
	if err := result.collectBacklog(ctx, connection, minAge); err != nil {
		result.BacklogError, result.BacklogErrorCode = err.Error(), client.ClassifyFailure(err)
	}
	return result
}

// CollectPolicy returns the policy of ledger, or nil if no quorum reports it within timeout.
func CollectPolicy(ctx context.Context, connection *client.Client, ledger label.LedgerID, timeout time.Duration) *message.Policy {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	policy, err := connection.GetPolicy(ctx, ledger)
	if err != nil {
		return nil
	}
	return &policy
}

func collectDisputedLedgers(ctx context.Context, connection *client.Client, ledger label.LedgerID) label.Set {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	disputed, _ := connection.ListDisputedLedgers(ctx, ledger) // Like the policy, they are omitted if unknown.
	return disputed
}

// CollectReplicas asks each replica of ledger for its status.
func CollectReplicas(ctx context.Context, connection *client.Client, ledger label.LedgerID) (replicas [proof.ReplicaCount]Replica) {
	var group sync.WaitGroup
	for index := range uint8(proof.ReplicaCount) {
		group.Go(func() {
			status, err := queryReplica[api.StatusResult](ctx, connection, proof.ReplicaID{Ledger: ledger, Index: index}, api.QueryStatus)
			if err != nil {
				status = api.StatusResult{Cause: err.Error()}
			}
			replicas[index] = Replica{Index: index, Reachable: err == nil, StatusResult: status, err: err}
		})
	}
	group.Wait()
	return replicas
}

// CountReadyReplicas returns how many replicas say that they are ready.
func (l *Ledger) CountReadyReplicas() (count int) {
	for _, replica := range l.Replicas {
		if replica.Ready {
			count++
		}
	}
	return count
}

// FindLatestReplica returns the reachable replica with the greatest height that a second one has reached too, or the only one.
func (l *Ledger) FindLatestReplica() (latest Replica, found bool) {
	reachable := l.listReachableReplicas()
	if len(reachable) == 0 {
		return Replica{}, false
	}
	return reachable[min(proof.MaxFaultyReplicas, len(reachable)-1)], true
}

// listReachableReplicas orders them by descending height.
func (l *Ledger) listReachableReplicas() []Replica {
	reachable := slices.DeleteFunc(slices.Clone(l.Replicas[:]), func(replica Replica) bool { return !replica.Reachable })
	slices.SortStableFunc(reachable, func(a, b Replica) int { return cmp.Compare(b.Height, a.Height) })
	return reachable
}

// DescribeWait says in words what order waits for.
func DescribeWait(manifest *proof.Manifest, order api.OpenOrder) string {
	if order.WaitsFor == api.WaitOtherOrder {
		return "the outcome of another order for the same receipt"
	}
	var names []string
	for ledger := range order.Ledgers.All() {
		names = append(names, manifest.DescribeLedger(ledger))
	}
	return fmt.Sprintf("the %s of %s", order.WaitsFor, strings.Join(names, ", "))
}

func queryReplica[Result any](ctx context.Context, connection *client.Client, replica proof.ReplicaID, kind string) (result Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	answer, err := connection.QueryReplica(ctx, replica, kind, nil)
	if err == nil {
		err = boundedjson.Unmarshal(answer, &result)
	}
	return result, err
}
