// Package gossip exchanges, outside consensus, what replicas know about other
// ledgers: their latest headers, which exposes forks; their key epochs; the
// manifest; and their clocks. It does no I/O.
//
// A replica talks to the replica with its own index in every other ledger, and
// to its own ledger's replicas. The four alternate round-robin, so two ledgers compare
// heads once per Interval, and one lying replica in each suppresses at most two of
// four rounds. Replicas whose knowledge has been acknowledged send nothing.
package gossip

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxEpochChainBytes is the size at which a summary takes no further ledger's missing epochs.
const maxEpochChainBytes = 1 << 20

// Host is what a Node needs from its replica.
type Host interface {
	// SendGossip queues a message for another replica's Node, and may drop it. It must copy encoded.
	SendGossip(to proof.ReplicaID, encoded []byte)
	// SubmitAccusation gets verified evidence committed.
	SubmitAccusation(accusation proof.Accusation)
	// IsAccused reports whether ledger is faulty or SubmitAccusation has evidence against it.
	IsAccused(ledger label.LedgerID) bool
	// HandleOwnCertificate takes an unverified certificate of this replica's own ledger.
	HandleOwnCertificate(certified proof.CertifiedHeader)
	// GetReceivedHeight returns the height of the highest header of ledger that has delivered messages to this ledger.
	GetReceivedHeight(ledger label.LedgerID) uint64
	// GetHead returns the highest header that ledger has delivered, also with only an acknowledgement, or the zero value.
	GetHead(ledger label.LedgerID) proof.CertifiedHeader
	// FindSegment searches the archive for a received segment that covers the
	// height of ledger, and later calls done, on the Node's thread, with it or nil.
	FindSegment(ledger label.LedgerID, height uint64, done func(*Segment))
}

// Options holds a Node's timers.
type Options struct {
	// Interval is the time between two comparisons of a pair of ledgers.
	Interval time.Duration
	// PollTimeout is how long a replica waits for other ledgers after a start or a clock step.
	PollTimeout time.Duration
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options { return Options{Interval: time.Second, PollTimeout: 2 * time.Second} }

// peer is the state of the exchange with one replica.
type peer struct {
	id proof.ReplicaID
	// acknowledged is the last Node.version that the peer has received.
	acknowledged uint64
	// version, manifestVersion and epochs are from its last summary, if hasReplied.
	hasReplied, isAcknowledgementPending bool
	version, manifestVersion             uint64
	epochs                               []uint64
	// hasAnswered is set once it has acknowledged a summary of this process. Until then
	// each one is a poll, so the answer has its latest certificate of this ledger.
	hasAnswered bool
	// heads holds its heads by ledger. Those in unchecked have not matched this replica's chain.
	heads       []head
	unchecked   label.Set
	isSearching bool
}

// Node is one replica's gossip state. It is not safe for concurrent use.
type Node struct {
	id      proof.ReplicaID
	keyring *proof.Keyring
	host    Host
	options Options
	random  *rand.ChaCha8

	now, nextRound clock.Instant
	wallTime       receipt.Timestamp
	chains         []chain // By ledger.
	// peers holds this ledger's replicas by index, then the other ledgers by ID.
	peers []*peer
	// version increases with each change of a chain or of keyringVersion. It starts
	// at the clock's value, so that it differs from the versions before a restart.
	version, startVersion, keyringVersion uint64
	// epochs is by ledger, as of keyringVersion, and immutable. keysVersion is the highest of the chains.
	epochs      []uint64
	keysVersion uint64
	own         ownHeads
	// These are reused for each summary.
	received    summary
	headBuffer  []head
	frameBuffer []byte
	// searchedLedgers are those whose old header is being compared with the archive.
	searchedLedgers label.Set
	// lastTrustedTime is the last result of RenewConfirmedTime.
	lastTrustedTime receipt.Timestamp
	adoption        adoptionPolls
	readiness
}

// NewNode returns the Node of a starting replica. The first Advance polls all peers. seed must be unpredictable.
func NewNode(id proof.ReplicaID, keyring *proof.Keyring, host Host, options Options, seed [32]byte, now clock.Reading) *Node {
	n := &Node{
		id: id, keyring: keyring, host: host, options: options, random: rand.NewChaCha8(seed),
		version: uint64(now.Wall), startVersion: uint64(now.Wall),
	}
	for index := range uint8(proof.ReplicaCount) {
		n.peers = append(n.peers, &peer{id: proof.ReplicaID{Ledger: id.Ledger, Index: index}})
	}
	n.syncWithKeyring()
	n.silentLedgers = n.listOtherLedgers()
	return n
}

func (n *Node) listOtherLedgers() label.Set {
	return n.keyring.RemainingLedgers().Subtract(label.NewSet(n.id.Ledger))
}

// syncWithKeyring adds admitted ledgers and notices new keys.
func (n *Node) syncWithKeyring() {
	version := n.keyring.Revision()
	for len(n.chains) < n.keyring.LedgerCount() {
		n.peers = append(n.peers, &peer{id: proof.ReplicaID{Ledger: label.LedgerID(len(n.chains)), Index: n.id.Index}})
		n.chains = append(n.chains, chain{})
	}
	if version == n.keyringVersion {
		return
	}
	n.keyringVersion, n.epochs = version, make([]uint64, len(n.chains))
	n.version++
	for index := range n.chains {
		chain, count := &n.chains[index], n.keyring.CountKeyChanges(label.LedgerID(index))
		if count != chain.keyChangeCount {
			chain.keyChangeCount, chain.keysVersion, n.keysVersion = count, n.version, n.version
		}
		n.epochs[index] = uint64(n.keyring.CurrentEpoch(label.LedgerID(index)))
	}
}

func (n *Node) findPeer(id proof.ReplicaID) *peer {
	switch {
	case id.Ledger == n.id.Ledger:
		return n.peers[id.Index]
	case id.Index == n.id.Index && int(id.Ledger) < len(n.chains):
		return n.peers[proof.ReplicaCount+int(id.Ledger)]
	default:
		return nil
	}
}

// Advance runs a round if one is due, and returns the time of the next.
func (n *Node) Advance(now clock.Reading) clock.Instant {
	n.setTime(now)
	if n.now < n.nextRound {
		return n.nextRound
	}
	// The wall clock numbers the rounds, so that replicas agree on whose turn it is.
	// Each ledger has its own phase, so that the network's rounds are spread over the interval.
	interval := n.options.Interval.Microseconds()
	phase := interval * int64(n.id.Ledger) / int64(len(n.chains))
	round := (int64(now.Wall) - phase) / interval
	n.nextRound = now.ToInstant(receipt.Timestamp((round+1)*interval + phase))
	n.syncWithKeyring()
	for index, peer := range n.peers {
		if peer.id == n.id || n.keyring.RetiredLedgers().Contains(peer.id.Ledger) {
			continue
		}
		isScheduled := index < proof.ReplicaCount || (round+int64(index))%proof.ReplicaCount == int64(n.id.Index)
		n.checkHeads(peer, isScheduled)
		if isPoll := n.needsPoll(peer); isPoll || (isScheduled && (peer.isAcknowledgementPending || n.hasUpdatesFor(peer))) {
			n.sendSummary(peer, isPoll, nil)
		}
	}
	n.sendReplacedHead(round)
	if round%retainedRounds == 0 {
		for index := range n.chains {
			n.chains[index].dropOldHeaders()
		}
	}
	return n.nextRound
}

func (n *Node) hasUpdatesFor(peer *peer) bool {
	return peer.acknowledged != n.version ||
		peer.manifestVersion < n.keyring.Manifest().Version || len(n.encodeKeyChanges(peer)) > 0
}

// encodeKeyChanges returns the epochs that peer lacks. Until peer acknowledges them, it also gets
// each key conflict and, if it is of this ledger, each new epoch, to compare it with its own.
func (n *Node) encodeKeyChanges(peer *peer) (chain []byte) {
	if n.keysVersion <= peer.acknowledged && slices.Equal(peer.epochs, n.epochs) {
		return nil
	}
	for index := range n.chains {
		ledger := label.LedgerID(index)
		hasConflict := n.keyring.CheckKeyConflict(ledger) != nil
		needsComparison := n.chains[index].keysVersion > peer.acknowledged && (hasConflict || peer.id.Ledger == n.id.Ledger)
		isMissing := !hasConflict && index < len(peer.epochs) && peer.epochs[index] < uint64(n.keyring.CurrentEpoch(ledger))
		if needsComparison || isMissing && len(chain) < maxEpochChainBytes {
			chain = append(chain, n.keyring.EncodeKeyChanges(ledger)...)
		}
	}
	return chain
}

// sendSummary sends peer what it has not acknowledged, and segment unless it is nil.
func (n *Node) sendSummary(peer *peer, isPoll bool, segment *Segment) {
	manifest := n.keyring.Manifest()
	n.headBuffer = n.appendHeads(n.headBuffer[:0], peer)
	outgoing := summary{
		isPoll: isPoll || !peer.hasAnswered, time: n.wallTime, version: n.version, acknowledged: peer.version, manifestVersion: manifest.Version,
		epochChain: n.encodeKeyChanges(peer), segment: segment, needsAcknowledgement: n.hasUpdatesFor(peer),
		isClockTrusted: n.isClockTrusted(), epochs: n.epochs, heads: n.headBuffer, salt: n.own.salt,
	}
	if certificate := n.findUnsentCertificate(peer); segment == nil {
		outgoing.segment = certificate
	} else if certificate != nil {
		// Without its own certificate, peer must neither acknowledge this version nor take the summary for an answer.
		outgoing.version, outgoing.acknowledged = peer.acknowledged, 0
	}
	if segment != nil {
		outgoing.segmentEpochs = n.keyring.EncodeEpochChain(segment.Certified.Header.Ledger)
	}
	if peer.hasReplied && peer.manifestVersion < manifest.Version {
		outgoing.manifest = manifest.Encode()
	}
	peer.isAcknowledgementPending = false
	n.frameBuffer = outgoing.appendTo(n.frameBuffer[:0])
	n.host.SendGossip(peer.id, n.frameBuffer)
}

// findUnsentCertificate returns the head of the ledger of peer, or nil if peer has acknowledged it. A head
// that delivered no batch changes no version, so only a peer that has polled gets it.
func (n *Node) findUnsentCertificate(peer *peer) *Segment {
	ledger := peer.id.Ledger
	if ledger == n.id.Ledger || peer.acknowledged != 0 && n.chains[ledger].version <= peer.acknowledged {
		return nil
	}
	if head := n.host.GetHead(ledger); head.Header.Height > 0 {
		return &Segment{Certified: head}
	}
	return nil
}

// HandleMessage applies a message from another replica's Node. An error only
// explains which part of it was ignored.
func (n *Node) HandleMessage(now clock.Reading, from proof.ReplicaID, encoded []byte) error {
	n.setTime(now)
	n.syncWithKeyring()
	peer, received := n.findPeer(from), &n.received
	if err := received.decode(encoded); err != nil {
		return err
	}
	if peer == nil {
		return n.handleAdoptionMessage(from, received)
	}
	err := n.learnKeys(received)
	peer.isAcknowledgementPending = peer.isAcknowledgementPending || received.needsAcknowledgement
	if n.isAnswer(received) {
		peer.hasAnswered = true
		n.recordAnswer(from, received)
	}
	peer.hasReplied, peer.version, peer.manifestVersion, peer.epochs = true, received.version, received.manifestVersion, n.epochs
	if !slices.Equal(received.epochs, n.epochs) {
		peer.epochs = slices.Clone(received.epochs)
	}
	peer.acknowledged = received.acknowledged
	if received.isPoll || received.acknowledged > n.version {
		peer.acknowledged = 0
	}
	if received.segment != nil {
		err = errors.Join(err, n.handleSegment(received.segment, received.segmentEpochs))
	}
	if from.Ledger != n.id.Ledger {
		n.recordReply(peer, received.time)
		n.recordHeads(peer, received.heads)
	} else {
		n.recordReplicaTime(from.Index, received)
	}
	if received.isPoll {
		n.sendSummary(peer, false, nil)
	}
	return err
}

func (n *Node) learnKeys(received *summary) error {
	defer n.syncWithKeyring()
	if len(received.manifest) > 0 && received.manifestVersion > n.keyring.Manifest().Version {
		manifest, err := proof.ParseManifest(received.manifest)
		if err != nil {
			return err
		}
		if err := n.keyring.UpdateManifest(manifest); err != nil {
			return err
		}
	}
	return n.keyring.CompareAndAddEpochChain(slices.Concat(received.epochChain, received.segmentEpochs))
}
