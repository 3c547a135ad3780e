package consensus

// Counters counts how often a Core has taken each branch since it started.
// Metrics export them, and the simulator requires each to be reached.
type Counters struct {
	BlocksProposed  uint64
	BlocksCommitted uint64
	// BlocksCommittedWithoutVote were certified before the replica voted.
	BlocksCommittedWithoutVote uint64
	BlocksReverted             uint64
	BlocksReproposed           uint64
	// BlocksPipelined were proposed, and BlocksExecutedAhead executed, before their parents had committed.
	BlocksPipelined     uint64
	BlocksExecutedAhead uint64
	// DeepLocks covered at least three uncommitted blocks.
	DeepLocks uint64
	// ChainsReproposed were first proposals of a view with several locked blocks.
	ChainsReproposed uint64
	// VotesWithoutPrepare followed a lock on a block that the replica had not prepared.
	VotesWithoutPrepare uint64
	Resends             uint64

	VotesWithPartialLock uint64
	// PartialPrepareTimeouts made a follower check the rest of a block, because no lock had arrived.
	PartialPrepareTimeouts uint64

	ProposalsUnjustified     uint64
	ProposalsWithInvalidTime uint64
	ProposalsWithInvalidData uint64
	InvalidSignatures        uint64
	MalformedMessages        uint64

	ProgressTimeouts   uint64
	CensorshipTimeouts uint64
	// RestartTimeouts were sent because the prepare limit covered the next height.
	RestartTimeouts uint64
	// JoinedTimeouts followed the timeouts of two peers.
	JoinedTimeouts uint64
	// LeaderUnavailableTimeouts are timeouts sent because the leader timed out or is recovering.
	LeaderUnavailableTimeouts uint64
	// SuspicionTimeouts followed a suspicion that another follower shared.
	SuspicionTimeouts      uint64
	SilentLeaderSuspicions uint64
	SlowLeaderSuspicions   uint64
	// LeaderDisconnects are timeouts sent because the leader closed its connection.
	LeaderDisconnects         uint64
	ViewsEnteredByTimeouts    uint64
	ViewsEnteredByCertificate uint64
	ReportsSigned             uint64
	ReportsWithLock           uint64
	LockedBlocksFetched       uint64
	// CertificatesUpgraded replaced the committed block's by one of a later view.
	CertificatesUpgraded uint64

	FetchesSent   uint64
	FetchesFailed uint64
	FetchesPruned uint64

	// LateJoins are first starts after the ledger's first certificate.
	LateJoins           uint64
	StartsWithLock      uint64
	StartsRecovering    uint64
	RollbacksDetected   uint64
	RecoveriesCompleted uint64
	SnapshotsInstalled  uint64
}
