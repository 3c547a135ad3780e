// Package detection finds evidence against other ledgers and gets it committed. It runs
// a replica's gossip node, resolver and challenges, and limits the input from faulty ledgers.
package detection

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/gossip"
	"github.com/tevora-clearing/tessera/internal/replica/heads"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/internal/replica/resolver"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

const (
	// resubmitInterval is the period at which uncommitted evidence and manifests are submitted.
	resubmitInterval = time.Second
	// recentBlockCount is how many of its last blocks a starting replica takes other ledgers' headers from.
	recentBlockCount = 64
)

// The byte after Config.FrameKind selects the component.
const (
	componentGossip byte = iota
	componentResolver
	componentChallenges
	componentRetirement
	componentHeads
)

// Options configures the detection of dishonest ledgers.
type Options struct {
	Gossip   gossip.Options
	Resolver resolver.Options
	// ReceiptMemoryBytes is the memory that the replica has for receipts. It sets the quota of each issuer.
	ReceiptMemoryBytes int64
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{Gossip: gossip.DefaultOptions(), Resolver: resolver.DefaultOptions(), ReceiptMemoryBytes: math.MaxInt64}
}

// Engine tells the Detector which blocks the state reflects.
type Engine interface {
	CommittedHeight() uint64
	CommittedTime() receipt.Timestamp
	NextBlockTime() receipt.Timestamp
	GetReadPoint() *eventloop.ReadPoint
}

// Ledger is the state that the Detector inspects. The manifest and the sets of ledgers are the committed
// ones. The other methods need the tables, which may hold uncommitted blocks.
type Ledger interface {
	resolver.Registry
	Manifest() *proof.Manifest
	FaultyLedgers() label.Set
	DisputedLedgers() label.Set
	RetiredLedgers() label.Set
	CountFaultyBytes(sender label.LedgerID) int
	ListOversizedIssuers(memoryBytes int64, sampleOffset uint64) label.Set
	GetRetirement(retired label.LedgerID) []byte
	ListChallenges() []*faults.OpenChallenge
	ScanForwardedFaults(visit func(sender label.LedgerID, fault faults.Fault) bool)
}

// Channels describes the deliveries from other ledgers.
type Channels interface {
	// ListHeadBlocks returns the heights of the blocks with each sender's latest delivery.
	ListHeadBlocks() []uint64
	// GetLinkedHeight returns the height of the header of that delivery.
	GetLinkedHeight(sender label.LedgerID) uint64
	OldestPending() (since clock.Instant, found bool)
}

// Config is what New needs.
type Config struct {
	Engine        Engine
	Ledger        Ledger
	Channels      Channels
	Store         archive.Store
	Heads         *heads.Set
	Keyring       *proof.Keyring
	Signer        signing.Signer
	VerifyAuditor challenge.AuditorVerifier
	// Seed is replica.Config.Seed.
	Seed [32]byte
	// ConfirmedTime holds the latest receipt.Timestamp at which the clock was trusted.
	ConfirmedTime *atomic.Int64
	// SubmitPayload submits a request to this ledger, and may drop it.
	SubmitPayload func(kind message.RequestKind, payload []byte)
	// HandleOwnCertificate takes a header of this ledger that another ledger has sent.
	HandleOwnCertificate func(certified proof.CertifiedHeader)
	// FrameKind is the first byte of each frame.
	FrameKind byte
	Options   Options
}

// Detector runs the detection of one replica. Unless a method says otherwise, only the event loop calls it.
type Detector struct {
	loop   *eventloop.Loop
	config Config

	gossip     *gossip.Node
	resolver   *resolver.Resolver
	challenges *resolver.Challenges
	archive    resolver.Archive
	quotas     map[label.LedgerID]deliveryQuota
	// oversized holds the issuers that have used up their memory quota.
	oversized label.Set

	// disputed is the last logged set of ledgers with an overdue challenge.
	disputed label.Set
	// keyConflicts holds the ledgers whose conflicting key changes are logged.
	keyConflicts label.Set
	// faulty is the committed set. accusations holds verified evidence against other ledgers.
	faulty      label.Set
	accusations map[label.LedgerID]proof.Accusation
	// discarded holds the ledgers whose oversized evidence is logged.
	discarded label.Set
	// refusedForwards holds the forwarded accusations that are invalid under manifestVersion.
	refusedForwards map[forwardID]bool
	manifestVersion uint64
	submittedAt     clock.Instant
	headExchange    *heads.Exchange
	archivedHeads   archivedHeads
	// readPoint is that of the tables during inspectState, and a committed one otherwise.
	readPoint *eventloop.ReadPoint
}

// New returns a Detector that knows the other ledgers' headers in the latest blocks.
func New(loop *eventloop.Loop, config Config) *Detector {
	d := &Detector{
		loop: loop, config: config, faulty: config.Ledger.FaultyLedgers(), quotas: map[label.LedgerID]deliveryQuota{},
		accusations: map[label.LedgerID]proof.Accusation{}, refusedForwards: map[forwardID]bool{},
		archive: newResolverArchive(config.Keyring, config.Store), readPoint: new(eventloop.ReadPoint),
		headExchange: heads.NewExchange(loop, config.Heads, config.Keyring, []byte{config.FrameKind, componentHeads}),
	}
	d.learnRetirements()
	d.updateQuotas()
	// The salts are public, so their seed must differ from that of the other components.
	seed := hashing.Sum256(append([]byte("tessera/gossip\x00"), config.Seed[:]...))
	d.gossip = gossip.NewNode(loop.ID(), config.Keyring, host{d}, config.Options.Gossip, seed, loop.Reading())
	d.gossip.CheckStartTime(loop.WallTime(), max(config.Engine.CommittedTime(), receipt.Timestamp(config.ConfirmedTime.Load())))
	d.resolver = resolver.New(loop.ID(), d.archive, host{d}, config.Options.Resolver)
	d.challenges = &resolver.Challenges{ID: loop.ID(), Signer: config.Signer, VerifyAuditor: config.VerifyAuditor, Archive: d.archive, Host: host{d}}

	heights, lastHeight := config.Channels.ListHeadBlocks(), config.Engine.CommittedHeight()
	for age := range min(lastHeight, recentBlockCount) {
		heights = append(heights, lastHeight-age)
	}
	slices.Sort(heights)
	d.archivedHeads.unreadHeights, _ = d.partitionHeights(config.Channels.ListHeadBlocks()) // The history copy may be incomplete.
	for _, height := range slices.Compact(heights) {
		deliveries, err := archive.ReadCertifiedDeliveries(config.Store, height) // RestoreChains replaces a pruned block.
		if errors.Is(err, storagetypes.ErrUnavailable) {
			d.archivedHeads.unreadHeights = append(d.archivedHeads.unreadHeights, height)
		}
		d.observeArchivedDeliveries(deliveries)
	}
	d.gossip.RestoreChains()
	return d
}

// FaultyLedgers returns the committed set of faulty ledgers.
func (d *Detector) FaultyLedgers() label.Set { return d.faulty }

// CheckReady returns why the replica must not propose or prepare a new block now.
func (d *Detector) CheckReady() error { return d.gossip.CheckReady(d.loop.Reading()) }

// FindDecisions is resolver.Archive.FindDecisions. It is safe on any thread.
func (d *Detector) FindDecisions(subject proof.Subject, heights []uint64) []proof.StatementProof {
	return d.archive.FindDecisions(subject, heights)
}

// FindMoves is resolver.Archive.FindMoves. It is safe on any thread.
func (d *Detector) FindMoves(scan challenge.MoveScan) (challenge.MovePage, error) {
	return d.archive.FindMoves(scan)
}

// FindAnswer returns the encoded answer to a challenge of gap, or nil. It is safe on any thread.
func (d *Detector) FindAnswer(gap challenge.Gap) []byte {
	answer := d.challenges.FindAnswer(gap)
	if answer == nil {
		return nil
	}
	return answer.AppendTo(nil)
}

// HandleFrame handles a frame without its first byte.
func (d *Detector) HandleFrame(from proof.ReplicaID, body []byte) {
	var err error
	switch {
	case len(body) == 0:
	case body[0] == componentRetirement:
		err = d.handleOwnRetirement(body[1:])
	case body[0] == componentGossip:
		d.maybeSendRetirement(from) // It precedes the answer for which a starting replica waits.
		err = d.gossip.HandleMessage(d.loop.Reading(), from, body[1:])
	case body[0] == componentHeads:
		d.headExchange.HandleMessage(from, body[1:])
	case body[0] == componentChallenges:
		err = d.challenges.HandleMessage(d.loop.Now(), from, body[1:])
	case body[0] == componentResolver:
		err = d.resolver.HandleMessage(from, body[1:])
	}
	if err != nil {
		d.loop.Logger().Debug("dropped a detection message", "from", from, "error", err)
	}
}

// HandleCommit inspects the deliveries of a new block and the state after it.
func (d *Detector) HandleCommit(deliveries []*proof.Delivery) {
	for _, delivery := range deliveries {
		d.gossip.ObserveDelivery(delivery)
	}
	d.resolver.HandleCommit()
	// No execution runs at the commit of a block that changes the faulty or retired ledgers.
	if !d.loop.IsExecuting() {
		d.inspectState()
	}
}

// inspectState needs the tables. It returns when to call it again.
func (d *Detector) inspectState() clock.Instant {
	defer func(committed *eventloop.ReadPoint) { d.readPoint = committed }(d.readPoint)
	d.readPoint = d.config.Engine.GetReadPoint()
	for accused := range d.config.Ledger.FaultyLedgers().Subtract(d.faulty).All() {
		d.faulty.Add(accused)
		delete(d.accusations, accused)
		d.loop.Logger().Warn("a ledger is faulty; receipts whose labels name it are tainted", "faulty_ledger", accused)
	}
	d.learnRetirements()
	disputed := d.config.Ledger.DisputedLedgers()
	if disputed != d.disputed {
		d.disputed = disputed
		d.loop.Logger().Warn("the ledgers with an overdue challenge changed; receipts whose labels name one are disputed", "disputed_ledgers", disputed)
	}
	d.config.Ledger.ScanForwardedFaults(d.handleForwardedFault)
	now := d.loop.Now()
	return min(d.challenges.Advance(now, d.config.Ledger.ListChallenges), d.resolver.Advance(now, d.config.Engine.NextBlockTime(), d.config.Ledger))
}

func (d *Detector) logKeyConflicts() {
	for id := range d.config.Keyring.RemainingLedgers().Subtract(d.keyConflicts).All() {
		err := d.config.Keyring.CheckKeyConflict(id)
		if err != nil {
			d.keyConflicts.Add(id)
			d.loop.Logger().Error("accepting no messages of a ledger; the authority must retire it", "error", err)
		}
	}
}

// learnRetirements copies the committed retirements to the keyring, from which gossip and clients learn them.
func (d *Detector) learnRetirements() {
	for retired := range d.listCommittedRetirements().Subtract(d.config.Keyring.RetiredLedgers()).All() {
		err := d.config.Keyring.AddRetirement(d.config.Ledger.GetRetirement(retired))
		if err == nil { // Otherwise the keyring's manifest is still older than the ledger's.
			d.loop.Logger().Warn("a ledger is retired; its messages are ignored", "retired_ledger", retired)
		}
	}
}

// Advance sends and submits what is due, and returns when to call it again. It needs the tables.
func (d *Detector) Advance() clock.Instant {
	next := min(d.gossip.Advance(d.loop.Reading()), d.inspectState())
	// The gossip timer causes this call often enough.
	if d.loop.Now().Sub(d.submittedAt) < resubmitInterval {
		return next
	}
	d.submittedAt = d.loop.Now()
	d.updateQuotas()
	d.logKeyConflicts()
	d.maybeReadHeads()
	d.headExchange.SendRequests()
	d.repeatRetirements()
	confirmedTime := d.config.ConfirmedTime.Load()
	d.config.ConfirmedTime.CompareAndSwap(confirmedTime, int64(d.gossip.RenewConfirmedTime(d.loop.Reading(), receipt.Timestamp(confirmedTime))))
	d.resubmitAccusations()
	manifest := d.config.Keyring.Manifest()
	if manifest.Version > d.config.Ledger.Manifest().Version {
		d.config.SubmitPayload(message.RequestUpdateManifest, manifest.Encode())
	}
	return next
}
