package consensus

import (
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
	height                        uint64
	state, block, lock, certified []byte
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

func (l *memoryLog) AppendBlock(height uint64, block, lock []byte) {
	l.records = append(l.records, logRecord{height: height, block: block, lock: lock})
}

func (l *memoryLog) Sync() error {
	if l.syncErr == nil {
		l.syncedCount = len(l.records)
		l.syncCount++
	}
	return l.syncErr
}

func (l *memoryLog) HighestHeight() uint64 {
	record, _ := l.findLast(func(r logRecord) bool { return r.block != nil })
	return record.height
}

func (l *memoryLog) FirstHeight() (uint64, int64) { return max(l.firstHeight, 1), 0 }

func (l *memoryLog) ReadBlock(height uint64) (block, lock []byte, err error) {
	record, err := l.findLast(func(r logRecord) bool { return r.block != nil && r.height == height })
	return record.block, record.lock, err
}

func (l *memoryLog) ReadCommit(height uint64) (certified, events []byte, err error) {
	record, err := l.findLast(func(r logRecord) bool { return r.certified != nil && r.height == height })
	return record.certified, nil, err
}

type pendingInput struct {
	name  string
	since clock.Instant
}

// backlogInputCount pending inputs are a backlog, and each is one quota.
const backlogInputCount = 3

// listApplication implements Application. A payload is a list of input names.
type listApplication struct {
	log         *memoryLog
	pending     []pendingInput
	payloads    []string
	isOpen      bool
	isCorrupt   bool
	skipsChecks bool
	onCommit    func(*Block, *proof.CertifiedHeader)
	// delayTask, unless nil, gets each background task. Otherwise it runs at once.
	delayTask func(task func())
	// stageTasks have been started, and the test has not ended them.
	stageTasks []*eventloop.Task
}

func (a *listApplication) hasCommitted(name string) bool {
	return slices.ContainsFunc(a.payloads, func(payload string) bool { return slices.Contains(strings.Fields(payload), name) })
}

func (a *listApplication) addInput(name string, now clock.Reading) {
	if !a.hasCommitted(name) {
		a.pending = append(a.pending, pendingInput{name, now.Monotonic})
	}
}

func (a *listApplication) BuildPayload(receipt.Timestamp) ([]byte, any) {
	var names []string
	for _, input := range a.pending {
		names = append(names, input.name)
	}
	return []byte(strings.Join(names, " ")), nil
}

func (a *listApplication) CheckBlock(block *Block) error {
	if string(block.Payload) == "invalid" || findParts(block, forgedInput) != 0 {
		return errors.New("payload is invalid")
	}
	return nil
}

// These input names are followed by the index of their part. A forged input makes its block
// invalid. An unsigned one, like a message of another ledger, only changes the header.
const (
	forgedInput   = "forged"
	unsignedInput = "unsigned"
)

func findParts(block *Block, prefix string) (parts PartSet) {
	for index := range PartCount {
		if slices.Contains(strings.Fields(string(block.Payload)), prefix+strconv.Itoa(index)) {
			parts |= 1 << index
		}
	}
	return parts
}

func (a *listApplication) CheckParts(block *Block, parts PartSet) bool {
	block.Decoded = "all signatures are assumed to be valid"
	return a.skipsChecks || (findParts(block, forgedInput)|findParts(block, unsignedInput))&parts == 0
}

func (a *listApplication) setOpen(isOpen bool) {
	if a.isOpen == isOpen {
		panic("ExecuteBlock does not alternate with CommitBlock or RevertBlock")
	}
	a.isOpen = isOpen
}

func (a *listApplication) ExecuteBlock(block *Block) proof.Header {
	a.setOpen(true)
	header := proof.Header{Height: block.Height, Parent: block.Parent, Time: block.Time, InputsDigest: block.Hash()}
	if block.Decoded == nil {
		header.EventsRoot[0] = byte(findParts(block, unsignedInput))
	}
	if a.isCorrupt {
		header.WritesDigest[0] = 1
	}
	return header
}

func (a *listApplication) DecodeAhead(blocks []*Block, commitNext func() bool) {
	for range blocks {
		if !commitNext() {
			return
		}
	}
}

func (a *listApplication) RevertBlock() { a.setOpen(false) }

func (a *listApplication) CommitBlock(block *Block, certified *proof.CertifiedHeader) Progress {
	a.setOpen(false)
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
