package replica

import (
	"cmp"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// Counters count a replica's activity since its start.
type Counters struct {
	RequestsCommitted          uint64 `json:"requests_committed"`
	DeliveriesCommitted        uint64 `json:"deliveries_committed"`
	PayloadBytesCommitted      uint64 `json:"payload_bytes_committed"`
	RequestsInvalid            uint64 `json:"requests_invalid"`
	EntriesOverloaded          uint64 `json:"entries_overloaded"`
	ReceiptsRead               uint64 `json:"receipts_read"`
	DisputesSent               uint64 `json:"disputes_sent"`
	StatementCheckpointsStored uint64 `json:"statement_checkpoints_stored"`
	StatementCheckpointsFailed uint64 `json:"statement_checkpoints_failed"`
	// InputsPartitioned were executed in partitions, and InputsDiscarded again in the serial phase.
	InputsPartitioned uint64 `json:"inputs_partitioned"`
	InputsDiscarded   uint64 `json:"inputs_discarded"`
}

// Status describes a replica at one moment.
type Status struct {
	// Ready is false if the replica cannot take part in a commit, and Cause says why.
	Ready      bool   `json:"ready"`
	Cause      string `json:"cause,omitempty"`
	Leader     bool   `json:"leader"`
	Recovering bool   `json:"recovering"`
	View       uint64 `json:"view"`
	// Height and BlockTime are those of the last committed block.
	Height          uint64            `json:"height"`
	BlockTime       receipt.Timestamp `json:"block_time"`
	PendingRequests int               `json:"pending_requests"`
	PendingBytes    int               `json:"pending_bytes"`
	StateBytes      int64             `json:"state_bytes"`
	BinaryVersion   string            `json:"binary_version"`
	// SheddingCause is why the replica admits no new orders, or empty.
	SheddingCause string `json:"shedding_cause,omitempty"`
	// OversizedIssuers have used up their memory quota, so the replica drops their deliveries.
	OversizedIssuers label.Set `json:"oversized_issuers,omitzero"`
	// LimitedIssuers are those of which the replica has no memory for more receipts.
	LimitedIssuers label.Set `json:"limited_issuers,omitzero"`
	// MissingHeight is the highest block that the archive lacks, or 0. CopyingHistory is false if the peers cannot supply it.
	MissingHeight  uint64 `json:"missing_height,omitempty"`
	CopyingHistory bool   `json:"copying_history,omitempty"`
	// RulesVersion is that of the execution rules in effect.
	RulesVersion uint8 `json:"rules_version"`
	Counters
	Consensus consensus.Counters `json:"-"`
	Channel   channel.Counters   `json:"-"`
}

// Status returns the current status in constant time.
func (r *Replica) Status() Status {
	status := Status{
		Ready: true, Leader: r.core.IsLeader(), Recovering: r.core.IsRecovering(), View: r.core.View(),
		Height: r.engine.CommittedHeight(), BlockTime: r.engine.CommittedTime(),
		PendingRequests: r.pool.Len(), PendingBytes: r.sessions.PendingBytes(),
		StateBytes: r.engine.CommittedSummary().StateBytes, BinaryVersion: r.config.BinaryVersion, RulesVersion: r.engine.RulesVersion(),
		Counters: r.counters, Consensus: r.core.Counters(), Channel: r.endpoint.Counters, OversizedIssuers: r.detector.OversizedIssuers(),
		LimitedIssuers: r.memoryGuard.LimitedIssuers(),
	}
	status.Consensus.SnapshotsInstalled += r.repairSnapshotCount
	status.RequestsInvalid, status.EntriesOverloaded, status.ReceiptsRead = r.pool.InvalidCount(), r.sessions.OverloadedCount(), r.queries.ReceiptsRead()
	status.StatementCheckpointsStored, status.StatementCheckpointsFailed = r.queries.CountCheckpoints()
	summary := r.engine.CommittedSummary()
	status.InputsPartitioned, status.InputsDiscarded = summary.ParallelInputCount, summary.DiscardedInputCount
	status.MissingHeight, status.CopyingHistory = r.loader.GetMissingHistory()
	_, shortage := r.diskGuard.CheckAdmission()
	if shortage != nil {
		status.SheddingCause = shortage.Error()
	}
	err := cmp.Or(r.loop.Err(), r.repair.CheckReady(), r.upgrader.CheckReady(), r.core.CheckReady(), r.detector.CheckReady(), r.checkBlockTime())
	if err != nil {
		status.Ready, status.Cause = false, strings.TrimPrefix(err.Error(), consensus.ErrNotReady.Error()+": ")
		if height, storedChunks, totalChunks := r.loader.Progress(); height > 0 {
			status.Cause += fmt.Sprintf("; has %d of %d chunks of the snapshot at height %d", storedChunks, totalChunks, height)
		}
	}
	return status
}

func (r *Replica) getStatusResult() api.StatusResult {
	status := r.Status()
	return api.StatusResult{
		Ready: status.Ready, Cause: status.Cause, Leader: status.Leader, View: status.View,
		Height: status.Height, BlockTime: status.BlockTime, RequestsCommitted: status.RequestsCommitted,
		BinaryVersion: status.BinaryVersion, RulesVersion: &status.RulesVersion, SheddingCause: status.SheddingCause,
		MissingHeight: status.MissingHeight, CopyingHistory: status.CopyingHistory, OversizedIssuers: status.OversizedIssuers,
		LimitedIssuers:  status.LimitedIssuers,
		ManifestVersion: r.config.Keyring.Manifest().Version, KeyEpoch: r.config.Keyring.CurrentEpoch(r.config.ID.Ledger),
	}
}

// maxBlockTimeLead is above the clock difference that consensus tolerates, and below an order's default lifetime.
const maxBlockTimeLead = 20 * time.Second

func (r *Replica) checkBlockTime() error {
	blockTime := r.engine.CommittedTime()
	if lead := blockTime.Sub(r.loop.WallTime()); lead > maxBlockTimeLead {
		return fmt.Errorf("the ledger's block time is %v ahead of this replica's clock; if the clock is right, orders expire until %v",
			lead.Round(time.Second), blockTime)
	}
	return nil
}

// Committed returns the certified header of the last committed block, or the zero value at genesis.
func (r *Replica) Committed() proof.CertifiedHeader { return r.engine.Committed() }

// Statistics are the sizes of the committed state that metrics export.
type Statistics struct {
	Records           ledger.RecordCounts
	Channels          []api.ChannelBacklog
	FaultyLedgerCount int
	SnapshotHeight    uint64
	RequireConfirmed  bool
	// SuspicionCounts is by consensus.OwnSuspicion.Reason.
	SuspicionCounts map[string]uint64
}

// Statistics returns the current sizes, in time linear in the number of ledgers.
func (r *Replica) Statistics() Statistics {
	summary := r.engine.CommittedSummary()
	return Statistics{
		Records: summary.Records, Channels: r.queries.ListChannelBacklogs(),
		FaultyLedgerCount: summary.Faulty.Len(), SnapshotHeight: r.store.SnapshotHeight(),
		RequireConfirmed: summary.Policy.RequireConfirmed, SuspicionCounts: maps.Clone(r.suspicionCounts),
	}
}

// GenesisState returns the durable state of a replica of a newly created ledger.
func GenesisState() []byte { return consensus.GenesisState() }
