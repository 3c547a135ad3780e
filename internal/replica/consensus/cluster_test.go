package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

const testStartTime = receipt.Timestamp(1_800_000_000_000_000)

type envelope struct {
	from    *node
	to      *node
	message Message
	frame   []byte
}

// node is one process. Two nodes with one index are a lying replica.
type node struct {
	marks       memoryMarks
	cluster     *cluster
	index       uint8
	log         *memoryLog
	application *listApplication
	core        *Core // nil while stopped
	clockOffset time.Duration
	isLiar      bool
	err         error
	// holdsStageTasks keeps endStageTasks from ending them.
	holdsStageTasks bool
}

// cluster runs the Cores of one ledger and checks agreement and signatures.
type cluster struct {
	t             testing.TB
	now           clock.Reading
	options       Options
	nodes         []*node
	keyring       *proof.Keyring
	queue         []envelope
	onSend        func(envelope)
	startCount    uint64
	verifiedCount int
	headers       map[uint64]proof.Header
	signatures    map[signaturePosition][64]byte
}

type signaturePosition struct {
	kind, index  uint8
	view, height uint64
}

func newReplicaSigner(index uint8) symbolic.Signer { return symbolic.NewSigner(fmt.Sprint(index)) }

func newCluster(t testing.TB) *cluster { return newClusterWithOptions(t, Options{}) }

func newClusterWithOptions(t testing.TB, options Options) *cluster {
	c := &cluster{
		t: t, options: options, now: clock.Reading{Wall: testStartTime, Monotonic: clock.Start},
		headers: map[uint64]proof.Header{}, signatures: map[signaturePosition][64]byte{},
	}
	manifest := &proof.Manifest{Ledgers: make([]proof.LedgerInfo, 1)}
	for index := range uint8(proof.ReplicaCount) {
		manifest.Ledgers[0].Replicas[index].Key = newReplicaSigner(index).PublicKey()
		c.nodes = append(c.nodes, &node{cluster: c, index: index, log: &memoryLog{records: []logRecord{{state: GenesisState()}}}})
	}
	c.keyring = proof.NewKeyring(manifest, c)
	for _, n := range c.nodes {
		n.start()
	}
	return c
}

func (c *cluster) VerifyBatch(items []signing.Item, valid []bool) {
	c.verifiedCount += len(items)
	symbolic.Verifier{}.VerifyBatch(items, valid)
}

func (c *cluster) checkAgreement(block *Block, certified *proof.CertifiedHeader) {
	height := certified.Header.Height
	if findParts(block, forgedInput) != 0 || certified.Header.EventsRoot[0] != byte(findParts(block, unsignedInput)) {
		c.t.Fatalf("block %q at height %d was certified as if its signatures were valid", block.Payload, height)
	}
	if known, found := c.headers[height]; found && known != certified.Header {
		c.t.Fatalf("fork at height %d", height)
	}
	if certified.Header.Time < c.headers[height-1].Time {
		c.t.Fatalf("block time decreases at height %d", height)
	}
	c.headers[height] = certified.Header
}

func (n *node) readClock() clock.Reading {
	return clock.Reading{Wall: n.cluster.now.Wall.Add(n.clockOffset), Monotonic: n.cluster.now.Monotonic}
}

// start replays the log, which it syncs first, as storage.Open does.
func (n *node) start() {
	c := n.cluster
	c.startCount++
	n.log.dropBlockWithoutCommit()
	n.log.syncedCount = len(n.log.records)
	n.application = &listApplication{log: n.log, onCommit: c.checkAgreement, skipsChecks: n.isLiar}
	config := Config{
		ID: proof.ReplicaID{Index: n.index}, Keyring: c.keyring, Signer: newReplicaSigner(n.index),
		Log: n.log, Marks: &n.marks, Network: n, Application: n.application, Options: c.options,
	}
	binary.BigEndian.PutUint64(config.Seed[:], c.startCount)
	config.Committed = n.log.getCommitted()
	n.application.headers = []proof.Header{config.Committed.Header}
	for _, record := range n.log.listBlocks()[:config.Committed.Header.Height] {
		block, _ := ParseBlock(record.blocks[0])
		n.application.payloads = append(n.application.payloads, string(block.Payload))
	}
	n.core, n.err = New(config, n.readClock())
	if n.err != nil {
		c.t.Fatal(n.err)
	}
	if n.isLiar {
		n.core.start.prepareLimit = 0
	}
	n.tick()
}

// cutPower stops the node and keeps keptCount of its unsynced records.
func (n *node) cutPower(keptCount int) {
	n.core = nil
	n.log.records = n.log.records[:min(n.log.syncedCount+keptCount, len(n.log.records))]
}

func (n *node) tick() {
	if n.core == nil {
		return
	}
	n.err = n.core.Tick(n.readClock())
	if n.application.hasUnproposedInput() && n.core.CanPropose() {
		n.core.Propose(n.readClock())
	}
}

// endStageTask ends the started task at index, unless the node is stopped.
func (n *node) endStageTask(index int) {
	task := n.application.stageTasks[index]
	n.application.stageTasks = slices.Delete(n.application.stageTasks, index, index+1)
	if n.core != nil {
		task.Wait()
		n.tick()
	}
}

func (c *cluster) endStageTasks() {
	for _, n := range c.nodes {
		for len(n.application.stageTasks) > 0 && !n.holdsStageTasks {
			n.endStageTask(0)
		}
	}
}

func (n *node) Send(to uint8, frame []byte) {
	message, err := ParseMessage(frame[1:])
	if err != nil {
		n.cluster.t.Fatal(err)
	}
	if !n.isLiar {
		n.checkSignature(message)
	}
	for _, receiver := range n.cluster.nodes {
		if receiver.index == to {
			sent := envelope{n, receiver, message, frame}
			n.cluster.queue = append(n.cluster.queue, sent)
			if n.cluster.onSend != nil {
				n.cluster.onSend(sent)
			}
		}
	}
}

// checkSignature fails if an honest node signs twice in one round.
func (n *node) checkSignature(message Message) {
	var signed RoundSignature
	switch message := message.(type) {
	case *Prepare:
		signed = message.RoundSignature
		if height := n.log.getSynced().getCommitted().Header.Height; signed.Height > height+MaxWindowBlocks {
			n.cluster.t.Fatalf("replica %d prepared height %d with synced height %d, which a restart would forget", n.index, signed.Height, height)
		}
	case *Vote:
		signed = message.RoundSignature
		n.checkVoteIsDurable(signed)
	case *Proposal:
		signed = RoundSignature{message.View, message.Block.Height, newReplicaSigner(n.index).Sign(message.Block.Hash())}
	default:
		return
	}
	position := signaturePosition{message.kind(), n.index, signed.View, signed.Height}
	if known, found := n.cluster.signatures[position]; found && known != signed.Signature {
		n.cluster.t.Fatalf("replica %d signed two %T messages in view %d at height %d", n.index, message, signed.View, signed.Height)
	}
	n.cluster.signatures[position] = signed.Signature
}

// checkVoteIsDurable fails unless the synced log and the mark have the lock of vote.
func (n *node) checkVoteIsDurable(vote RoundSignature) {
	synced := n.log.getSynced()
	disk, err := ReadDisk(synced, synced.getCommitted())
	mark, _ := ReadMark(&n.marks)
	if err != nil || disk.Lock == nil || disk.Lock.View() != vote.View || disk.Lock.Height < vote.Height || mark.VotedHeight() < vote.Height || mark.LockRank != vote.View+1 {
		n.cluster.t.Fatalf("replica %d voted in view %d at height %d with synced lock %v and mark %v: %v", n.index, vote.View, vote.Height, disk.Lock, mark, err)
	}
}

func (e envelope) deliver() {
	if e.to.core != nil {
		e.to.core.HandleMessage(e.to.readClock(), e.from.index, e.frame[1:])
	}
}

// advanceTime moves the clock and ticks the nodes whose timers are due.
func (c *cluster) advanceTime(step time.Duration) {
	c.now = c.now.Add(step)
	for _, n := range c.nodes {
		if n.core != nil && n.core.NextTimer() <= n.readClock().Monotonic {
			n.tick()
		}
	}
}

// runFor delivers, in order and without delay, the messages that isBlocked lets through.
func (c *cluster) runFor(duration time.Duration, isBlocked func(envelope) bool) {
	const step, maxMessagesPerStep = 50 * time.Millisecond, 100_000
	for ; ; duration -= step {
		c.endStageTasks()
		for messageCount := 0; len(c.queue) > 0; messageCount++ {
			if messageCount > maxMessagesPerStep {
				c.t.Fatalf("more than %d messages without a timer, the last is %T", maxMessagesPerStep, c.queue[0].message)
			}
			next := c.queue[0]
			c.queue = c.queue[1:]
			if !isBlocked(next) {
				next.deliver()
				next.to.tick()
				c.endStageTasks()
			}
		}
		if duration <= 0 {
			return
		}
		c.advanceTime(step)
	}
}
