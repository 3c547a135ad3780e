package legacy

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// defaultHotRecordBytes is the size at which a checkpoint moves a table of permanent records to cold files.
	defaultHotRecordBytes = 3 << 20
	// defaultTombstoneMemoryBytes applies before the first checkpoint.
	defaultTombstoneMemoryBytes  = 256 << 20
	defaultParkedStepMemoryBytes = 64 << 20
	// decisionMemoryFactor scales ParkedStepMemoryBytes for the tables that every order
	// uses. The default holds 8 million grouped decisions: 30 s of 280,000 orders per second.
	decisionMemoryFactor = 8

	idSize      = len(receipt.ID{})
	digestSize  = len(receipt.Digest{})
	orderIDSize = len(receipt.OrderID{})
	timeSize    = 8
	heightSize  = 8
)

// Keys of the settings table.
const (
	settingFaulty byte = iota
	settingManifest
	settingKeyEpoch
	settingRulesVersion
	settingProbes
	settingInformedPeers
	settingPendingSweep
	settingRetired
	settingFaultyBytes
	settingVersion1PeersUntil
	settingDeferredStatements
	settingVersion3Times
	settingContradicted
	settingEarlierSeals
	// settingReportedSlots holds each issuer's cursor of state reports. The holder keeps it, so that no issuer can cause a second scan.
	settingReportedSlots
	settingReturnCounts // see countReturn
	settingCopyHeights  // see pinAncestorCopy
	settingLateAnswers  // see maybeRecordLateAnswer
)

// tables is the replicated state. Each comment gives the key and the value.
type tables struct {
	store    *table.Store
	settings *table.Table // setting -> its encoding
	channels *table.Table // peer ledger -> channelState

	receipts     *table.Table // receipt ID -> the start of its record
	receiptTails *table.Table // receipt ID -> the rest of a long record
	tombstones   *table.Table // receipt ID -> tombstone

	largeVersions        *table.Table // key of a tombstone -> its version, if that is largeVersion or more
	secondaryIssuers     *table.Table // receipt ID -> the first issuers of its secondary records
	primarySlots         *table.Table // primary slot key of such an ID -> the ID
	minSecondaryVersions *table.Table // receipt ID -> slotAssignment.replacedMinVersion

	requestDecisions decisionStore // by request ID, or order ID at a source
	openExports      *table.Table  // order ID -> openExportRecord

	orderDecisions decisionStore // by order ID at its destination
	waitingOrders  *table.Table  // order ID -> waitingOrder
	heldExports    *table.Table  // order ID, source -> source height, encoded Export; see also deferReturn
	unsentReturns  *table.Table  // key in heldExports -> heldReturn
	earlyConfirms  *table.Table  // earlyConfirmKey -> the ledgers that confirmed it
	blockedOrders  multimap      // open order ID -> waiting orders that need one of its receipt IDs

	pendingOrders   *table.Table // order ID -> pendingOrder
	pendingConfirms *table.Table // ID of a pending order -> the awaited issuers that have confirmed
	preparedSettles *table.Table // order ID at an issuer -> see preparedPrefixSize

	registry           *table.Table // unconsumed digest; the digest itself commits to its holder
	preimages          *table.Table // such a digest, or a prepared one -> see preimagePrefixSize
	totals             *table.Table // hash of a kind -> issuerTotal
	parkedSteps        *table.Table // stepKey -> registryStep
	stepWaiters        multimap     // missing digest -> keys of the parked steps
	pendingDigests     *table.Table // digest that a parked, undisputed step produces
	relayedSteps       *table.Table // stepKey of a step applied by relay before rulesVersion2
	relayedStepAuthors *table.Table // stepKey of a later one -> its author

	warrants warrantTables

	unconfirmedLabels *table.Table // transit digest of an input that was exported unconfirmed -> its destination, the ledgers of its label
	missedDisputes    *table.Table // issuer -> missedDispute

	faults            *table.Table // faulty ledger -> Fault
	forwardedFaults   *table.Table // accused ledger, sender -> Fault
	invalidStatements *table.Table // author -> height of its first invalid statement
	challenges        *table.Table // exporter, auditor's key -> openChallenge
	answeredGaps      *table.Table // hash of a gap -> latest deadline of its Answer requests

	retirements *table.Table // retired ledger -> proof.Retirement
	sealSenders *table.Table // ledger -> the ledgers that have sent Sealed for it

	sealedExports *table.Table // order ID -> reclaim.SealedExport

	ancestors    *table.Table // origin -> ancestor
	exportedPins *table.Table // start of a transit digest -> its pending issuers, a pinned height

	archivePins *table.Table // first height of a bucket -> how many records need one of its blocks

	deadlines timerQueue // timers that need a block when they are due
	retention timerQueue // pruning, which can wait for a block

	announcements *table.Table // ledger -> announcement
}

func declareTables(config *Config, store *table.Store) tables {
	parkedBytes := cmp.Or(config.ParkedStepMemoryBytes, defaultParkedStepMemoryBytes)
	decisionBytes := decisionMemoryFactor * parkedBytes
	hotBytes := cmp.Or(config.TombstoneMemoryBytes, defaultHotRecordBytes)
	return tables{
		store:    store,
		settings: store.NewBlobTable("settings", 1),
		channels: store.NewTable("channel_clocks", 1, channelStateSize),

		receipts:     store.NewTable("receipts", idSize, recordHeadSize),
		receiptTails: store.NewBlobTable("receipt_tails", idSize),
		tombstones: store.NewTable("tombstones", idSize, tombstoneSize).
			SpillAbove(cmp.Or(config.TombstoneMemoryBytes, defaultTombstoneMemoryBytes)).MoveToColdFilesAbove(hotBytes),

		requestDecisions: declareDecisionStore(store, "request_decisions", decisionBytes, 0),
		openExports:      store.NewBlobTable("open_exports", orderIDSize),

		orderDecisions: declareDecisionStore(store, "order_decisions", decisionBytes, decisionBytes),
		waitingOrders:  store.NewBlobTable("waiting_orders", orderIDSize).SpillAbove(decisionBytes),
		heldExports:    store.NewBlobTable("held_exports", orderIDSize+1).SpillAbove(parkedBytes),
		unsentReturns:  store.NewBlobTable("unsent_returns", orderIDSize+1).SpillAbove(parkedBytes),
		earlyConfirms:  store.NewBlobTable("early_confirms", timeSize+digestSize).SpillAbove(parkedBytes),
		blockedOrders:  declareMultimap(store, "blocked_orders", orderIDSize, parkedBytes),

		registry:       store.NewTable("registry", digestSize, 0),
		preimages:      store.NewBlobTable("preimages", digestSize).SpillAbove(decisionBytes),
		warrants:       declareWarrantTables(store, hotBytes),
		totals:         store.NewBlobTable("totals", digestSize),
		parkedSteps:    store.NewBlobTable("parked_steps", len(stepKey{})).SpillAbove(parkedBytes),
		stepWaiters:    declareMultimap(store, "step_waiters", len(stepKey{}), parkedBytes),
		pendingDigests: store.NewTable("pending_digests", digestSize, 0).SpillAbove(parkedBytes),
		relayedSteps:   store.NewTable("relayed_steps", len(stepKey{}), 0).SpillAbove(parkedBytes),

		unconfirmedLabels: store.NewBlobTable("unconfirmed_labels", digestSize).SpillAbove(parkedBytes),
		missedDisputes:    store.NewBlobTable("missed_disputes", 1),

		faults:            store.NewBlobTable("faults", 1),
		forwardedFaults:   store.NewBlobTable("forwarded_faults", 2),
		invalidStatements: store.NewTable("invalid_statements", 1, 8),

		retirements:        store.NewBlobTable("retirements", 1),
		sealSenders:        store.NewBlobTable("seal_senders", 1),
		sealedExports:      store.NewBlobTable("sealed_exports", orderIDSize),
		relayedStepAuthors: store.NewTable("relayed_step_authors", len(stepKey{}), 1).SpillAbove(parkedBytes),

		ancestors:    store.NewBlobTable("ancestors", originSize).SpillAbove(parkedBytes),
		exportedPins: store.NewBlobTable("exported_pins", originSize).SpillAbove(parkedBytes),

		archivePins: store.NewTable("archive_pins", 8, 8),

		deadlines: declareTimerQueue(store, "deadlines", deadlineResolution, decisionBytes, parkedBytes),
		retention: declareTimerQueue(store, "retention", retentionResolution, decisionBytes, parkedBytes),

		largeVersions:        store.NewTable("large_versions", idSize, 8).SpillAbove(parkedBytes),
		secondaryIssuers:     store.NewBlobTable("secondary_issuers", idSize).SpillAbove(parkedBytes),
		primarySlots:         store.NewTable("primary_slots", idSize, idSize).SpillAbove(parkedBytes),
		minSecondaryVersions: store.NewTable("min_secondary_versions", idSize, 8).SpillAbove(parkedBytes),

		pendingOrders:   store.NewBlobTable("pending_orders", orderIDSize),
		pendingConfirms: store.NewBlobTable("pending_confirms", orderIDSize),
		preparedSettles: store.NewBlobTable("prepared_settles", orderIDSize).SpillAbove(parkedBytes),

		announcements: store.NewBlobTable("announcements", 1),
		challenges:    store.NewBlobTable("challenges", 1+len(receipt.PublicKey{})),
		answeredGaps:  store.NewTable("answered_gaps", sha256.Size, 8).SpillAbove(parkedBytes),
	}
}

func (l *Ledger) getSetting(key byte) []byte {
	value, _ := l.settings.Get([]byte{key})
	return value
}

// decodeSet decodes a stored set. An absent value is the empty set.
func decodeSet(value []byte) label.Set {
	var set label.Set
	if len(value) > 0 {
		reader := codec.NewReader(value)
		reader.Advance(set.DecodeAt(reader.Position()))
		checkStoredValue("ledger set", reader.Finish())
	}
	return set
}

// checkStoredValue stops the replica if a value that it wrote itself does not
// decode, because its memory is then corrupt.
func checkStoredValue(name string, err error) {
	if err != nil {
		panic(fmt.Sprintf("ledger: stored %s is corrupt: %v", name, err))
	}
}

func appendTime(buffer []byte, value receipt.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(value))
}

func readTime(reader *codec.Reader) receipt.Timestamp { return receipt.Timestamp(reader.ReadUint64()) }

// getUint64 returns the value of key, or 0 if it is absent.
func getUint64(source *table.Table, key []byte) uint64 {
	if value, found := source.Get(key); found {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func hasKey(source *table.Table, key []byte) bool {
	_, found := source.Get(key)
	return found
}
