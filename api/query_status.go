package api

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// Query kinds for monitoring. They take no body, and return JSON.
const (
	// QueryStatus returns a StatusResult.
	QueryStatus = "status"
	// QueryBacklog returns a BacklogResult to the ledger's operator and to auditors.
	QueryBacklog = "backlog"
)

// MaxOpenOrders bounds BacklogResult.OpenOrders.
const MaxOpenOrders = 1024

// StatusResult is one replica's claim about itself.
type StatusResult struct {
	// Ready is false if the replica cannot take part in a commit, and Cause says why.
	Ready           bool              `json:"ready"`
	Cause           string            `json:"cause,omitempty"`
	Leader          bool              `json:"leader"`
	View            uint64            `json:"view"`
	Height          uint64            `json:"height"`
	BlockTime       receipt.Timestamp `json:"block_time"`
	ManifestVersion uint64            `json:"manifest_version"`
	KeyEpoch        uint32            `json:"key_epoch"`
	BinaryVersion   string            `json:"binary_version,omitempty"`
	// RulesVersion is that of the execution rules in effect.
	RulesVersion *uint8 `json:"rules_version,omitempty"`
	// SheddingCause is why the replica admits no new orders, or empty.
	SheddingCause string `json:"shedding_cause,omitempty"`
	// OversizedIssuers have used up their memory quota, so the replica drops their deliveries.
	OversizedIssuers label.Set `json:"oversized_issuers,omitzero"`
	// LimitedIssuers are those of which the replica has no memory for more receipts.
	LimitedIssuers label.Set `json:"limited_issuers,omitzero"`
	// MissingHeight is the highest block that the archive lacks, or 0. CopyingHistory is false if the peers cannot supply it.
	MissingHeight  uint64 `json:"missing_height,omitempty"`
	CopyingHistory bool   `json:"copying_history,omitempty"`
	// RequestsCommitted counts from the replica's start.
	RequestsCommitted uint64 `json:"requests_committed"`
}

// BacklogResult is a ledger's unfinished work.
type BacklogResult struct {
	Channels       []ChannelBacklog `json:"channels"`
	OpenOrderCount int              `json:"open_order_count"`
	// OpenOrders is a sample that prefers the earliest deadlines.
	OpenOrders      []OpenOrder `json:"open_orders"`
	ParkedStepCount int         `json:"parked_step_count"`
	FaultyLedgers   label.Set   `json:"faulty_ledgers"`
}

// ChannelBacklog is what Peer has not acknowledged.
type ChannelBacklog struct {
	Peer       label.LedgerID `json:"peer"`
	BatchCount uint64         `json:"batch_count"`
	Bytes      uint64         `json:"bytes"`
	// StalledSeconds is the time since the backlog last shrank or began.
	StalledSeconds float64 `json:"stalled_seconds"`
}

// WaitReason says what an open order waits for.
type WaitReason string

// The reasons, each with the meaning of OpenOrder.Ledgers.
const (
	// WaitDecision is at a source: Ledgers is the destination.
	WaitDecision WaitReason = "decision"
	// WaitExport is at the destination: Ledgers are sources that have not exported.
	WaitExport WaitReason = "export"
	// WaitConfirmation is at the destination: Ledgers are issuers that have not confirmed.
	WaitConfirmation WaitReason = "confirmation"
	// WaitOtherOrder is at the destination, where an input is OUTGOING under another order.
	WaitOtherOrder WaitReason = "other_order"
)

// OpenOrder is an order that a ledger has begun and not finished.
type OpenOrder struct {
	OrderID  receipt.OrderID `json:"order_id"`
	WaitsFor WaitReason      `json:"waits_for"`
	Ledgers  label.Set       `json:"ledgers"`
}
