package consensus

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

var errNoRecord = errors.New("no such record")

type logRecord struct {
	height                 uint64
	state, lock, certified []byte
	// blocks start at height, and lock is that of the last.
	blocks [][]byte
}

// memoryLog implements Log. Records from syncedCount on are lost with the power.
type memoryLog struct {
	records     []logRecord
	syncedCount int
	syncCount   int
	firstHeight uint64
	syncErr     error
}

func (l *memoryLog) clone() *memoryLog {
	return &memoryLog{records: slices.Clone(l.records), syncedCount: l.syncedCount, firstHeight: l.firstHeight}
}

func (l *memoryLog) findLast(matches func(logRecord) bool) (logRecord, error) {
	for _, record := range slices.Backward(l.records) {
		if matches(record) {
			return record, nil
		}
	}
	return logRecord{}, errNoRecord
}

func (l *memoryLog) State() []byte {
	record, _ := l.findLast(func(r logRecord) bool { return r.state != nil })
	return record.state
}

func (l *memoryLog) AppendState(state []byte) { l.records = append(l.records, logRecord{state: state}) }

func (l *memoryLog) AppendBlock(height uint64, block, _ []byte) {
	l.AppendLockedBlocks(height, [][]byte{block}, nil)
}

func (l *memoryLog) AppendLockedBlocks(firstHeight uint64, blocks [][]byte, lock []byte) {
	l.records = append(l.records, logRecord{height: firstHeight, blocks: blocks, lock: lock})
}

// listBlocks returns one record per height. A block without a lock counts only with its commit.
func (l *memoryLog) listBlocks() (blocks []logRecord) {
	for index, record := range l.records {
		if record.blocks == nil || record.lock == nil && (index+1 == len(l.records) || l.records[index+1].certified == nil) {
			continue
		}
		blocks = blocks[:record.height-1]
		for offset := range record.blocks {
			blocks = append(blocks, logRecord{blocks: record.blocks[offset:]})
		}
		blocks[len(blocks)-1].lock = record.lock
	}
	return blocks
}

// dropBlockWithoutCommit removes a last block that has no lock.
func (l *memoryLog) dropBlockWithoutCommit() {
	if last := len(l.records) - 1; last >= 0 && l.records[last].blocks != nil && l.records[last].lock == nil {
		l.records = l.records[:last]
	}
}

func (l *memoryLog) getSynced() *memoryLog { return &memoryLog{records: l.records[:l.syncedCount]} }

// getCommitted returns the zero value at genesis.
func (l *memoryLog) getCommitted() proof.CertifiedHeader {
	record, _ := l.findLast(func(r logRecord) bool { return r.certified != nil })
	certified, _ := proof.ParseCertifiedHeader(record.certified)
	return certified
}

func (l *memoryLog) Sync() error {
	if l.syncErr == nil {
		l.syncedCount = len(l.records)
		l.syncCount++
	}
	return l.syncErr
}

func (l *memoryLog) HighestHeight() uint64 { return uint64(len(l.listBlocks())) }

func (l *memoryLog) FirstHeight() (uint64, int64) { return max(l.firstHeight, 1), 0 }

func (l *memoryLog) ReadBlock(height uint64) (block, lock []byte, err error) {
	blocks := l.listBlocks()
	if height-1 >= uint64(len(blocks)) {
		return nil, nil, errNoRecord
	}
	return blocks[height-1].blocks[0], blocks[height-1].lock, nil
}

func (l *memoryLog) ReadCommit(height uint64) (certified, events []byte, err error) {
	record, err := l.findLast(func(r logRecord) bool { return r.certified != nil && r.height == height })
	return record.certified, nil, err
}

type pendingInput struct {
	name       string
	since      clock.Instant
	isProposed bool
}

// backlogInputCount pending inputs are a backlog, and each is one quota.
const backlogInputCount = 3

// listApplication implements Application. A payload is a list of input names.
type listApplication struct {
	log      *memoryLog
	pending  []pendingInput
	payloads []string
	// headers are those of the committed block and of the executed ones.
	headers     []proof.Header
	hasIdleCPU  bool
	isCorrupt   bool
	skipsChecks bool
	// checkedParts is the union of the arguments of CheckParts.
	checkedParts PartSet
	onCommit     func(*Block, *proof.CertifiedHeader)
	// delayTask, unless nil, gets each background task. Otherwise it runs at once.
	delayTask func(task func())
	// stageTasks have been started, and the test has not ended them.
	stageTasks []*eventloop.Task
}

func (a *listApplication) hasCommitted(name string) bool {
	return slices.ContainsFunc(a.payloads, func(payload string) bool { return hasInput(payload, name) })
}

func hasInput(payload, name string) bool {
	return strings.Contains(payload, name) && slices.Contains(strings.Fields(payload), name)
}

func (a *listApplication) addInput(name string, now clock.Reading) {
	if !a.hasCommitted(name) {
		a.pending = append(a.pending, pendingInput{name: name, since: now.Monotonic})
	}
}

func (a *listApplication) BuildPayload(receipt.Timestamp) ([]byte, any) {
	var names []string
	for index, input := range a.pending {
		if !input.isProposed {
			names, a.pending[index].isProposed = append(names, input.name), true
		}
	}
	return []byte(strings.Join(names, " ")), nil
}

func (a *listApplication) hasUnproposedInput() bool {
	return slices.ContainsFunc(a.pending, func(input pendingInput) bool { return !input.isProposed })
}

func (a *listApplication) DiscardProposals() {
	for index := range a.pending {
		a.pending[index].isProposed = false
	}
}

func (*listApplication) IsBarrier(block *Block) bool {
	return bytes.Contains(block.Payload, []byte("barrier"))
}

func (a *listApplication) HasIdleCPU() bool { return a.hasIdleCPU }

func (*listApplication) CanExecuteBlock() bool { return true }

func (a *listApplication) countUncommittedBlocks() int { return len(a.headers) - 1 }

func (a *listApplication) CheckBlock(block *Block) error {
	if string(block.Payload) == "invalid" || findParts(block, forgedInput) != 0 {
		return errors.New("payload is invalid")
	}
	return nil
}

// These input names are followed by the index of their request part or message part. A forged input makes its block
// invalid. An unsigned one, like a message of another ledger, only changes the header.
const (
	forgedInput   = "forged"
	unsignedInput = "unsigned"
)

func findParts(block *Block, prefix string) (parts PartSet) {
	if !bytes.Contains(block.Payload, []byte(prefix)) {
		return 0
	}
	for index := range FollowerCount {
		if hasInput(string(block.Payload), prefix+strconv.Itoa(index)) {
			parts |= 1 << index
		}
	}
	return parts
}

func (a *listApplication) CheckParts(block *Block, parts PartSet) bool {
	a.checkedParts |= parts
	block.Decoded = "all signatures are assumed to be valid"
	return a.skipsChecks || (findParts(block, forgedInput)|findParts(block, unsignedInput)<<FollowerCount)&parts == 0
}

func (a *listApplication) ExecuteBlock(block *Block) proof.Header {
	header := proof.Header{Height: block.Height, Time: block.Time, InputsDigest: block.Hash()}
	parent := a.headers[len(a.headers)-1]
	if block.Height != parent.Height+1 || block.Parent != parent.InputsDigest && a.countUncommittedBlocks() > 0 {
		panic("ExecuteBlock got a block that is not a child of the last one")
	}
	if block.Height > 1 {
		header.Parent = parent.Hash()
	}
	if block.Decoded == nil {
		header.EventsRoot[0] = byte(findParts(block, unsignedInput))
	}
	if a.isCorrupt {
		header.WritesDigest[0] = 1
	}
	a.headers = append(a.headers, header)
	return header
}

func (a *listApplication) DecodeAhead(blocks []*Block, commitNext func() bool) {
	for range blocks {
		if !commitNext() {
			return
		}
	}
}

func (a *listApplication) RevertBlock() { a.headers = a.headers[:len(a.headers)-1] }

func (a *listApplication) CommitBlock(block *Block, certified *proof.CertifiedHeader) Progress {
	a.headers = a.headers[1:]
	if a.headers[0].InputsDigest != certified.Header.InputsDigest {
		panic("CommitBlock got a block that is not the oldest executed one")
	}
	a.log.records = append(a.log.records, logRecord{height: block.Height, certified: certified.AppendTo(nil)})
	a.payloads = append(a.payloads, string(block.Payload))
	names, pendingCount := strings.Fields(string(block.Payload)), len(a.pending)
	a.pending = slices.DeleteFunc(a.pending, func(input pendingInput) bool { return slices.Contains(names, input.name) })
	a.onCommit(block, certified)
	return Progress{QuotaCount: float64(pendingCount - len(a.pending)), HasBacklog: len(a.pending) >= backlogInputCount}
}

func (*listApplication) CreditProgress(time.Duration) {}

func (a *listApplication) OldestPendingTime() (clock.Instant, bool) {
	if len(a.pending) == 0 {
		return 0, false
	}
	return a.pending[0].since, true
}

func (a *listApplication) RunInBackground(work, done func()) {
	if a.delayTask != nil {
		a.delayTask(func() { work(); done() })
		return
	}
	work()
	done()
}

func (a *listApplication) StartTask(task *eventloop.Task) { a.stageTasks = append(a.stageTasks, task) }
