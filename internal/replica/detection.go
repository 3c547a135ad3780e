package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/internal/replica/gossip"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/resolver"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// resubmitInterval is the period at which uncommitted evidence and manifests are submitted.
	resubmitInterval = time.Second
	// Deadlines of local requests are multiples of deadlineStep, so that the four
	// replicas' copies of one payload have one request ID.
	deadlineStep = 30 * time.Second
	// recentBlockCount is how many of its last blocks a starting replica takes other ledgers' headers from.
	recentBlockCount = 64
)

// The byte after FrameDetection selects the component.
const (
	componentGossip byte = iota
	componentResolver
	componentRulesVersion
	componentChallenges
)

// DetectionOptions configures the detection of dishonest ledgers.
type DetectionOptions struct {
	Gossip   gossip.Options
	Resolver resolver.Options
}

func defaultDetectionOptions() DetectionOptions {
	return DetectionOptions{Gossip: gossip.DefaultOptions(), Resolver: resolver.DefaultOptions()}
}

// detection finds evidence against other ledgers and gets it committed.
type detection struct {
	gossip   *gossip.Node
	resolver *resolver.Resolver
	archive  resolver.Archive
	claims   claimCache
	upgrade  rulesUpgrade

	challenges *resolver.Challenges
	// disputed is the last logged set of ledgers with an overdue challenge.
	disputed label.Set

	backpressure channel.Backpressure
	quotas       deliveryQuotas

	// faulty is the committed set. accusations holds verified evidence against other ledgers.
	faulty      label.Set
	accusations map[label.LedgerID]proof.Accusation
	// refusedForwards holds, by accused ledger, the senders whose forwarded accusation is invalid.
	refusedForwards map[label.LedgerID]label.Set
	submittedAt     receipt.Timestamp
}

func (r *Replica) startDetection() {
	host, options := detectionHost{r}, r.config.Options.Detection
	archive := resolver.Archive{
		Keyring: r.config.Keyring, FindHeights: r.store.FindHeights, ReadBlock: host.readStatements,
		FindHeightsSince: r.store.FindHeightsSince, CoversSince: host.coversSince,
	}
	r.detection = detection{
		gossip:   gossip.NewNode(r.config.ID, r.config.Keyring, host, options.Gossip, r.now),
		resolver: resolver.New(r.config.ID, archive, host, options.Resolver),
		archive:  archive, faulty: r.ledger.FaultyLedgers(), quotas: deliveryQuotas{}, upgrade: rulesUpgrade{startedAt: r.now},
		accusations: map[label.LedgerID]proof.Accusation{}, refusedForwards: map[label.LedgerID]label.Set{},
	}
	r.detection.gossip.CheckStartTime(r.now, max(r.committed.Header.Time, receipt.Timestamp(r.config.ConfirmedTime.Load())))
	r.detection.challenges = &resolver.Challenges{ID: r.config.ID, Signer: r.config.Signer, VerifyAuditor: r.config.VerifyAuditor, Archive: archive, Host: host}
	heights := r.endpoint.ListHeadBlocks()
	for age := range min(r.committed.Header.Height, recentBlockCount) {
		heights = append(heights, r.committed.Header.Height-age)
	}
	slices.Sort(heights)
	for _, height := range slices.Compact(heights) {
		// Without a pruned block, the sender's next delivery starts its chain.
		deliveries, _ := readDeliveries(r.store, height)
		for _, delivery := range deliveries {
			r.detection.gossip.ObserveDelivery(delivery)
		}
	}
}

// checkDetectionReady returns why the replica must not propose or prepare a new block now.
func (r *Replica) checkDetectionReady() error { return r.detection.gossip.CheckReady(r.now) }

func (r *Replica) handleDetectionFrame(from proof.ReplicaID, body []byte) {
	var err error
	switch {
	case len(body) == 0:
	case body[0] == componentGossip:
		err = r.detection.gossip.HandleMessage(r.now, from, body[1:])
	case body[0] == componentChallenges:
		err = r.detection.challenges.HandleMessage(r.now, from, body[1:])
	case body[0] == componentResolver:
		err = r.detection.resolver.HandleMessage(from, body[1:])
	case body[0] == componentRulesVersion && len(body) == 2 && from.Ledger == r.config.ID.Ledger:
		r.detection.upgrade.recordAnnouncement(r.now, from.Index, body[1])
	}
	if err != nil {
		r.logger.Debug("dropped a detection message", "from", from, "error", err)
	}
}

// indexDeliveries runs before the commit of executed is appended to the log.
func (r *Replica) indexDeliveries(height uint64, executed *executedBlock) {
	executed.indexKeys = gossip.AppendIndexKeys(executed.indexKeys, executed.inputs.deliveries)
	r.cacheClaims(height, executed.inputs)
}

func (r *Replica) observeCommit(deliveries []*proof.Delivery) {
	for _, delivery := range deliveries {
		r.detection.gossip.ObserveDelivery(delivery)
	}
	r.detection.resolver.HandleCommit()
	r.inspectCommittedState()
}

// inspectCommittedState needs tables without an executed block. It returns when to call it again.
func (r *Replica) inspectCommittedState() receipt.Timestamp {
	d := &r.detection
	for accused := range r.ledger.FaultyLedgers().Subtract(d.faulty).All() {
		d.faulty.Add(accused)
		delete(d.accusations, accused)
		r.logger.Warn("a ledger is faulty; receipts whose labels name it are tainted", "faulty_ledger", accused)
	}
	disputed := r.ledger.DisputedLedgers()
	if disputed != d.disputed {
		d.disputed = disputed
		r.logger.Warn("the ledgers with an overdue challenge changed; receipts whose labels name one are disputed", "disputed_ledgers", disputed)
	}
	r.ledger.ScanForwardedFaults(r.handleForwardedFault)
	ledgerTime := r.getLedgerTime()
	next := d.challenges.Advance(r.now, r.ledger.ListChallenges)
	nextScan := d.resolver.Advance(ledgerTime, r.ledger)
	if nextScan != receipt.Never {
		next = min(next, r.now+(nextScan-ledgerTime))
	}
	return next
}

func (r *Replica) handleForwardedFault(sender label.LedgerID, fault ledger.Fault) bool {
	host, refused := detectionHost{r}, r.detection.refusedForwards[fault.Accused]
	if host.IsAccused(fault.Accused) || refused.Contains(sender) {
		return true
	}
	accusation, err := proof.ParseAccusation(fault.Kind, slices.Clone(fault.Payload))
	if err == nil {
		_, err = accusation.Explain(r.config.Keyring)
	}
	if err == nil && accusation.Accused() == fault.Accused {
		host.SubmitAccusation(accusation)
		return true
	}
	refused.Add(sender)
	r.detection.refusedForwards[fault.Accused] = refused
	r.logger.Warn("refused a forwarded accusation", "sender", sender, "accused", fault.Accused, "error", err)
	return true
}

func (r *Replica) advanceDetection() receipt.Timestamp {
	d, host := &r.detection, detectionHost{r}
	next := d.gossip.Advance(r.now)
	if r.executed == nil {
		next = min(next, r.inspectCommittedState())
	}
	// The gossip timer causes this call often enough.
	if r.now.Sub(d.submittedAt).Abs() >= resubmitInterval {
		d.submittedAt = r.now
		confirmedTime := r.config.ConfirmedTime.Load()
		r.config.ConfirmedTime.CompareAndSwap(confirmedTime, int64(d.gossip.RenewConfirmedTime(r.now, receipt.Timestamp(confirmedTime))))
		r.advanceRulesUpgrade()
		for _, accused := range slices.Sorted(maps.Keys(d.accusations)) {
			host.SubmitPayload(d.accusations[accused].RequestKind(), proof.EncodeAccusation(d.accusations[accused]))
		}
		if manifest := r.config.Keyring.Manifest(); manifest.Version > r.ledger.Manifest().Version {
			host.SubmitPayload(message.RequestUpdateManifest, manifest.Encode())
		}
	}
	return next
}
