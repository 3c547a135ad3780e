package byzantine

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// withholdPeriod is how long a replica withholds the same kinds from the same peers.
	withholdPeriod = 1500 * time.Millisecond
	// emptyBlockInterval keeps a censoring leader within the view timeout.
	emptyBlockInterval = 300 * time.Millisecond
	// emptyBlockDuration is how long after a dropped input it proposes empty blocks.
	emptyBlockDuration = 2 * time.Minute
)

// Replica is a production replica whose inputs and outputs are altered.
type Replica struct {
	*replica.Replica
	config   replica.Config
	host     replica.Host
	behavior Behavior
	random   *rand.Rand
	now      clock.Reading

	// withheldKinds is a bit set of message kinds for each replica index.
	withheldKinds     [proof.ReplicaCount]uint32
	withheldUntil     clock.Instant
	replayedFrame     []byte
	nextEmptyBlock    clock.Instant
	lastEmptyBlock    clock.Instant
	variant           variant
	reads             staleReads
	crawler           crawler
	lastDecoyDeadline receipt.Timestamp
}

// NewReplica is replica.New for a replica with the given behavior.
func NewReplica(config replica.Config, host replica.Host, store *storage.Store, now clock.Reading, behavior Behavior) (*Replica, error) {
	r := &Replica{config: config, host: host, behavior: behavior, random: rand.New(rand.NewChaCha8(config.Seed)), now: now}
	var err error
	r.Replica, err = replica.New(config, lyingHost{host, r}, store, now)
	return r, err
}

// HandlePeerMessage passes on the frames that the replica does not censor.
func (r *Replica) HandlePeerMessage(now clock.Reading, from proof.ReplicaID, frame []byte) {
	r.now = now
	if message := parseConsensusFrame(frame); message != nil && !r.behavior.has(Silent) {
		r.observeConsensus(from, message)
	}
	if r.behavior.has(Censor|Pad|Crawl) && (hasKind(frame, replica.FrameRequests) || hasKind(frame, replica.FrameDelivery)) {
		r.lastEmptyBlock = now.Monotonic.Add(emptyBlockDuration)
		if r.behavior.has(Crawl) && len(r.crawler.held) < maxHeldFrames {
			r.crawler.held = append(r.crawler.held, heldFrame{from, frame})
		}
		return
	}
	r.Replica.HandlePeerMessage(now, from, frame)
}

// Advance also makes a censoring leader propose empty blocks, which it does by
// handing the replica a nonce in a peer's name.
func (r *Replica) Advance(now clock.Reading) (clock.Instant, error) {
	r.now = now
	if now.Monotonic >= r.lastEmptyBlock || !r.Status().Leader {
		return r.Replica.Advance(now)
	}
	if now.Monotonic >= r.nextEmptyBlock {
		r.nextEmptyBlock = now.Monotonic.Add(emptyBlockInterval)
		if r.behavior.has(Pad) {
			r.submitPadding()
		}
		if r.behavior.has(Decoy) {
			r.sendDecoys()
		}
		r.maybeReleaseFrames()
		request := &consensus.NonceRequest{Origin: (r.config.ID.Index + 1) % proof.ReplicaCount}
		binary.BigEndian.PutUint64(request.Nonce[:], r.random.Uint64())
		r.Replica.HandlePeerMessage(now, r.getPeer(request.Origin), encodeConsensusFrame(request))
	}
	next, err := r.Replica.Advance(now)
	return min(next, r.nextEmptyBlock), err
}

func (r *Replica) getPeer(index uint8) proof.ReplicaID {
	return proof.ReplicaID{Ledger: r.config.ID.Ledger, Index: index}
}

// drawLie reports whether to apply behavior now, which it does once in every period draws.
func (r *Replica) drawLie(behavior Behavior, period int) bool {
	return r.behavior.has(behavior) && r.random.IntN(period) == 0
}

func hasKind(frame []byte, kind byte) bool {
	return len(frame) > 1 && frame[0] == kind
}

// lyingHost alters what the production replica sends.
type lyingHost struct {
	replica.Host
	liar *Replica
}

func (h lyingHost) Send(to proof.ReplicaID, frame []byte) {
	r := h.liar
	if r.behavior.has(Silent) || r.isWithheld(to, frame) {
		return
	}
	if message := parseConsensusFrame(frame); message != nil && r.alterConsensus(to, message) {
		frame = encodeConsensusFrame(message)
	}
	if r.drawLie(Corrupt, 8) {
		if r.replayedFrame != nil {
			h.Host.Send(to, r.replayedFrame)
		}
		r.replayedFrame = frame
	}
	if r.drawLie(Corrupt, 8) || hasKind(frame, replica.FrameSnapshot) && r.drawLie(FalseSnapshots, 2) {
		frame = r.flipBit(frame)
	}
	h.Host.Send(to, frame)
}

func (r *Replica) isWithheld(to proof.ReplicaID, frame []byte) bool {
	if !r.behavior.has(Withhold) {
		return false
	}
	if r.now.Monotonic >= r.withheldUntil {
		r.withheldUntil = r.now.Monotonic.Add(withholdPeriod)
		for index := range r.withheldKinds {
			r.withheldKinds[index] = r.random.Uint32() & r.random.Uint32()
		}
	}
	kind := frame[0]
	if hasKind(frame, replica.FrameConsensus) {
		kind = 31 - frame[1]
	}
	return r.withheldKinds[to.Index]>>kind&1 != 0
}

// flipBit returns a copy of data with one bit inverted. A Lie that the replica forwards
// stays intact, because its ledger would otherwise tell another lie or panic.
func (r *Replica) flipBit(data []byte) []byte {
	if bytes.Contains(data, lieMarker[:]) {
		return data
	}
	altered := bytes.Clone(data)
	altered[r.random.IntN(len(altered))] ^= 1 << r.random.IntN(8)
	return altered
}
