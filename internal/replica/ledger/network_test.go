package ledger_test

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/legacy"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/internal/testkit/threads"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var (
	alice, bob = receipt.PublicKey{1}, receipt.PublicKey{2}
	startTime  = receipt.NewTimestamp(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	authority  = symbolic.NewSigner("authority")
	networkID  = receipt.NetworkID{1}
)

func newOperator(id label.LedgerID) symbolic.Signer {
	return symbolic.NewSigner(fmt.Sprint("operator", id))
}

func newManifest(policies []proof.Policies) *proof.Manifest {
	manifest := &proof.Manifest{Network: networkID, Version: uint64(len(policies)), Ledgers: make([]proof.LedgerInfo, len(policies))}
	for index := range policies {
		info := &manifest.Ledgers[index]
		info.Operator, info.OperatorKey, info.Policies = fmt.Sprint("operator", index), newOperator(label.LedgerID(index)).PublicKey(), policies[index]
		for replica := range info.Replicas {
			address := fmt.Sprintf("ledger%d.invalid:%d", index, replica+1)
			info.Replicas[replica] = proof.ReplicaInfo{Key: symbolic.NewSigner(address).PublicKey(), Address: address}
		}
	}
	manifest.Sign(authority)
	return manifest
}

type sentMessage struct {
	to       label.LedgerID
	encoded  []byte
	urgent   bool
	sendTime receipt.Timestamp
}

// blockOutput records the effects of one block.
type blockOutput struct {
	messages    []sentMessage
	events      [][]byte
	indexKeys   []uint64
	ownerKeys   []uint64
	writeDigest [32]byte
}

func (o *blockOutput) SendMessage(to label.LedgerID, encoded []byte, urgent bool) {
	o.messages = append(o.messages, sentMessage{to: to, encoded: bytes.Clone(encoded), urgent: urgent})
}
func (o *blockOutput) EmitEvent(encoded []byte) { o.events = append(o.events, bytes.Clone(encoded)) }
func (o *blockOutput) AddIndexKey(key uint64)   { o.indexKeys = append(o.indexKeys, key) }

type node struct {
	*ledger.Ledger
	*threads.Runner
	// earlier executes the blocks before and including the upgrade block, if a test has lowered rulesVersion.
	earlier      *legacy.Ledger
	store        *table.Store
	height       uint64
	clockOffset  time.Duration
	blockTime    receipt.Timestamp
	unresponsive label.Set
	rulesVersion uint8
	recorded     *recordedLedger
	// lastEvents are those of the last committed block.
	lastEvents []message.Event
}

func newNode(id label.LedgerID, genesis *proof.Manifest, memoryBytes, phaseWorkBytes int, options table.Options) *node {
	store, runner := table.NewStore(options), new(threads.Runner)
	created := ledger.New(ledger.Config{
		ID: id, Genesis: genesis, Keyring: proof.NewKeyring(genesis, symbolic.Verifier{}),
		TombstoneMemoryBytes: memoryBytes, ParkedStepMemoryBytes: memoryBytes, PhaseWorkBytes: phaseWorkBytes, RunParallel: runner.RunParallel,
	}, store, symbolic.Verifier{})
	earlier := legacy.New(legacy.Config{
		ID: id, Genesis: genesis, TombstoneMemoryBytes: memoryBytes, ParkedStepMemoryBytes: memoryBytes,
		RunParallel: runner.RunParallel,
	}, store, symbolic.Verifier{})
	return &node{Ledger: created, Runner: runner, earlier: earlier, store: store, rulesVersion: ledger.LatestRulesVersion}
}

func (n *node) runsEarlierRules() bool { return n.rulesVersion < ledger.LatestRulesVersion }

// executeUncommitted leaves the block's transaction open.
func (n *node) executeUncommitted(block ledger.BlockContext, requests []ledger.PreparedRequest, batches []ledger.PreparedBatch) (_ *blockOutput, err error) {
	output := new(blockOutput)
	n.store.Begin()
	if isUpgrade := block.Height > 1 && n.RulesVersion() < ledger.LatestRulesVersion; isUpgrade || block.RulesVersion < ledger.LatestRulesVersion {
		output.ownerKeys = n.earlier.ExecuteBlock(newEarlierBlock(block, requests, batches), output)
		n.store.InvalidateCaches()
	} else {
		n.ExecuteBlock(block, requests, batches, output)
		output.ownerKeys = n.CopyOwnerKeys()
	}
	output.writeDigest, err = n.store.WriteDigest()
	return output, err
}

func newEarlierBlock(block ledger.BlockContext, requests []ledger.PreparedRequest, batches []ledger.PreparedBatch) legacy.Block {
	converted := legacy.Block{Height: block.Height, Time: block.Time, Unresponsive: block.Unresponsive, RulesVersion: block.RulesVersion}
	for index := range requests {
		if requests[index].Err == nil {
			converted.Requests = append(converted.Requests, requests[index].Encoded)
		}
	}
	for _, batch := range batches {
		converted.Batches = append(converted.Batches, legacy.Batch{Sender: batch.Sender, SendTime: batch.SendTime, SenderHeight: batch.SenderHeight, Encoded: batch.Encoded})
	}
	return converted
}

type route struct{ from, to label.LedgerID }

// network joins ledgers by FIFO queues, without consensus. It executes every
// block twice, with a rollback in between, and checks soundness after each.
type network struct {
	t         testing.TB
	now       receipt.Timestamp
	nodes     []*node
	queues    map[route][]sentMessage
	blocked   map[route]bool
	honest    soundness.Ledgers
	checker   *soundness.Checker
	onEvent   func(at label.LedgerID, event *message.Event)
	onMessage func(from label.LedgerID, sent sentMessage)
	onBlock   func(output *blockOutput)
}

func newNetwork(t testing.TB, policies []proof.Policies, dishonest label.Set, memoryBytes int) *network {
	n := &network{
		t: t, now: startTime, queues: map[route][]sentMessage{}, blocked: map[route]bool{},
		honest: soundness.Ledgers{}, checker: soundness.NewChecker(),
		onEvent: func(label.LedgerID, *message.Event) {}, onMessage: func(label.LedgerID, sentMessage) {}, onBlock: func(*blockOutput) {},
	}
	manifest := newManifest(policies)
	n.checker.RecordManifest(manifest)
	for index := range policies {
		n.addLedger(manifest, !dishonest.Contains(label.LedgerID(index)), memoryBytes)
	}
	return n
}

func (n *network) addLedger(genesis *proof.Manifest, isHonest bool, memoryBytes int) {
	id := label.LedgerID(len(n.nodes))
	created := newNode(id, genesis, memoryBytes, 0, table.Options{})
	created.recorded = maybeStartRecording(n.t.Name(), id, genesis, memoryBytes)
	n.t.Cleanup(created.store.Close)
	n.nodes = append(n.nodes, created)
	if isHonest {
		n.honest[id] = created.Ledger
	}
}

// replaceNode gives an honest ledger that has executed no block another configuration.
func (n *network) replaceNode(id label.LedgerID, memoryBytes, phaseWorkBytes int, options table.Options) {
	n.nodes[id] = newNode(id, n.nodes[id].Manifest(), memoryBytes, phaseWorkBytes, options)
	n.honest[id] = n.nodes[id].Ledger
	n.t.Cleanup(n.nodes[id].store.Close)
}

// usePartitions makes the partitions execute even the smallest blocks.
func (n *network) usePartitions() {
	for _, target := range n.nodes {
		target.SetMinParallelBytes(1)
	}
}

// disableSoundnessChecks is for a test whose duration they would dominate.
func (n *network) disableSoundnessChecks() { clear(n.honest) }

func (n *network) requireNoError(err error) {
	if err != nil {
		n.t.Helper()
		n.t.Fatal(err)
	}
}

func (n *network) getBlockTime(id label.LedgerID) receipt.Timestamp {
	return max(n.nodes[id].blockTime, n.now.Add(n.nodes[id].clockOffset))
}

func (n *network) executeBlock(id label.LedgerID, requests []ledger.PreparedRequest, batches []ledger.PreparedBatch) {
	target := n.nodes[id]
	target.height, target.blockTime = target.height+1, n.getBlockTime(id)
	block := ledger.BlockContext{Height: target.height, Time: target.blockTime, Unresponsive: target.unresponsive, RulesVersion: target.rulesVersion}
	execute := func() *blockOutput {
		output, err := target.executeUncommitted(block, requests, batches)
		n.requireNoError(err)
		return output
	}
	target.ThreadCount = ledger.PartitionCount
	reverted := execute()
	target.store.Rollback()
	target.ThreadCount = 1
	output := execute()
	n.requireNoError(target.store.Commit())
	if !reflect.DeepEqual(reverted, output) {
		n.t.Errorf("ledger %d, height %d: the block has different effects after a rollback, on one thread", id, target.height)
	}
	n.onBlock(output)
	target.recorded.addBlock(block, requests, batches, output)
	for _, sent := range output.messages {
		sent.sendTime = block.Time
		n.enqueueMessage(id, sent)
	}
	target.lastEvents = nil
	for _, encoded := range output.events {
		event, err := message.ParseEvent(encoded)
		n.requireNoError(err)
		if event.Kind == message.EventSettled {
			n.checker.RecordSettlement(event.ID)
		}
		if event.Kind == message.EventReclaimed {
			n.checker.RecordReclaim(&event)
		}
		target.lastEvents = append(target.lastEvents, event)
		n.onEvent(id, &event)
	}
	n.checkOwnerKeys(target, requests, output)
	n.requireNoError(n.checker.CheckSafety(n.honest))
}

// checkOwnerKeys compares the owner keys of the last block with those that a rebuilt index derives from its decided requests and its events.
func (n *network) checkOwnerKeys(target *node, requests []ledger.PreparedRequest, output *blockOutput) {
	var decided [][]byte
	for index := range requests {
		if target.FindRequestHeight(requests[index].ID) == target.height {
			decided = append(decided, requests[index].Encoded)
		}
	}
	var events []byte
	for _, event := range output.events {
		events = codec.AppendBytes(events, event)
	}
	actual, expected := slices.Clone(output.ownerKeys), archive.AppendOwnerKeys(nil, decided, events)
	slices.Sort(actual)
	slices.Sort(expected)
	if !slices.Equal(slices.Compact(actual), slices.Compact(expected)) {
		n.t.Errorf("height %d: owner keys are %x, expected %x", target.height, actual, expected)
	}
}

// upgradeLedger executes the upgrade block of a ledger with earlier rules, and its first block under the latest ones.
func (n *network) upgradeLedger(id label.LedgerID) {
	n.nodes[id].rulesVersion = ledger.LatestRulesVersion
	n.executeBlock(id, nil, nil)
	n.executeBlock(id, nil, nil)
}

func (n *network) enqueueMessage(from label.LedgerID, sent sentMessage) {
	n.queues[route{from, sent.to}] = append(n.queues[route{from, sent.to}], sent)
}

// submitRequest executes request in a block of its own, even if CheckRequest fails, and returns that error.
func (n *network) submitRequest(id label.LedgerID, request *message.Request, verify bool) error {
	prepared := n.nodes[id].PrepareRequests([][]byte{request.AppendTo(nil)}, verify)
	err := n.nodes[id].CheckRequest(&prepared[0], n.getBlockTime(id))
	n.executeBlock(id, prepared, nil)
	return err
}

// addressRequest completes a request that is not an order, signs it as the operator and returns its ID.
func (n *network) addressRequest(id label.LedgerID, request *message.Request) receipt.OrderID {
	request.Ledger, request.Deadline, request.Reference = id, n.getBlockTime(id).Add(30*time.Second), fmt.Sprint(n.nodes[id].height)
	requestID := request.ComputeID(networkID)
	request.OperatorSignature = newOperator(id).Sign(requestID)
	return requestID
}

// deliverRoute applies the first count messages of a channel in one block.
func (n *network) deliverRoute(channel route, count int) {
	batches := make([]ledger.PreparedBatch, count)
	for index, sent := range n.queues[channel][:count] {
		batches[index] = ledger.PreparedBatch{
			Sender: channel.from, SendTime: sent.sendTime, SenderHeight: n.nodes[channel.from].height, Encoded: [][]byte{sent.encoded},
		}
		n.onMessage(channel.from, sent)
	}
	n.queues[channel] = n.queues[channel][count:]
	n.nodes[channel.to].PrepareBatches(batches)
	n.executeBlock(channel.to, nil, batches)
	for index := range batches {
		batches[index].Release()
	}
}

// deliverMessages empties every channel that is not blocked.
func (n *network) deliverMessages() {
	ledgers := label.NewRangeSet(len(n.nodes))
	for isActive := true; isActive; {
		isActive = false
		for from := range ledgers.All() {
			for to := range ledgers.All() {
				if channel := (route{from, to}); len(n.queues[channel]) > 0 && !n.blocked[channel] {
					n.deliverRoute(channel, len(n.queues[channel]))
					isActive = true
				}
			}
		}
	}
}

// advanceTime fires each timer of the ledgers that are not stalled when it is
// due, and calls afterBlock after each resulting block.
func (n *network) advanceTime(duration time.Duration, stalled label.Set, afterBlock func()) {
	for end := n.now.Add(duration); ; afterBlock() {
		due, next := end+1, label.LedgerID(0)
		for id := range label.NewRangeSet(len(n.nodes)).Subtract(stalled).All() {
			if timer := n.nodes[id].NextTimer(); timer != receipt.Never && timer.Add(-n.nodes[id].clockOffset) < due {
				due, next = timer.Add(-n.nodes[id].clockOffset), id
			}
		}
		n.now = min(max(n.now, due), end)
		if due > end {
			return
		}
		n.executeBlock(next, nil, nil)
	}
}
