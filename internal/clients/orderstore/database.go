package orderstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tevora-clearing/tessera/internal/common/heapsize"
	"github.com/tevora-clearing/tessera/receipt"
)

// The database has these entries. An order ID starts with its deadline, so the large
// values arrive almost in key order, and compactions seldom rewrite old ones. Orders sort
// first, so that a new file with both kinds of entry does not span the old orders.
//
//	prefixKey, idempotency key            order ID and fingerprint of each binding
//	prefixOrder, order ID, suffixRequest  request
//	prefixOrder, order ID, suffixOutcome  outcome
//	prefixOrder, order ID, suffixPadding  one byte, if the record has MatchesAllPaddings
//	prefixCommitSummary                   commitSummary
const (
	prefixOrder, prefixKey       = 1, 2
	prefixCommitSummary          = 3
	suffixRequest, suffixOutcome = 'r', 's'
	suffixPadding                = 'p'
	bindingBytes                 = len(receipt.OrderID{}) + len(receipt.Digest{})
	// maxLiteralKeyBytes of a key are stored as they are, so that consecutive trade numbers share blocks.
	maxLiteralKeyBytes = 64
)

const (
	maxCacheBytes = 512 << 20
	// maxMemTableBytes bounds the log that a start replays. baseLevelMemTables of them are compacted together.
	maxMemTableBytes, baseLevelMemTables = 16 << 20, 16
	// With little memory, the cache and each memtable get these fractions of it.
	cacheMemoryDivisor, memTableMemoryDivisor = 16, 128
	fileBytes                                 = 64 << 20
	// frozenCacheDivisor gives a frozen generation this fraction of the cache's size.
	frozenCacheDivisor = 8
	// maxLevel0Depth stops writes so late that a database with a damaged table opens, and can be frozen.
	maxLevel0Depth = 1000
	// minSyncInterval lets a sync cover more writes on a fast disk.
	minSyncInterval = time.Millisecond
	// keyLockCount is far above the number of writes that wait for one sync.
	keyLockCount = 1 << 16
)

type commandKind uint8

// The values are sent between processes.
const (
	commandFindByKey commandKind = iota + 1
	commandFindByOrder
	commandBindKey
	commandSaveOrder
	commandSaveFirstOutcome
	commandDeleteBefore
	commandCheckHealth
	commandFindByKeys
)

// Command holds the arguments of a method of Store. It is exported for net/rpc.
type Command struct {
	Kind     commandKind
	Key      string
	Keys     []string
	OrderID  receipt.OrderID
	Record   Record
	Cutoff   receipt.Timestamp
	Paddings []KeyState
}

type database struct {
	directory string
	options   *pebble.Options
	monitor   *monitor
	// usage is held for reading by each command, because Pebble panics once it is closed. It guards the next five fields.
	usage sync.RWMutex
	// db is the generation that takes the writes. frozen has the earlier ones, the latest first.
	db              *pebble.DB
	committer       *committer
	generationIndex int
	frozen          []generation
	filter          *keyFilter

	isClosed atomic.Bool
	closing  chan struct{}
	// A lock is held until a write under it is synced, because Pebble shows that to readers earlier.
	keyLocks, orderLocks [keyLockCount]sync.Mutex
}

// openDatabase may block for as long as background writes fail, as on a full disk. It passes their errors to reportError.
func openDatabase(fileSystem vfs.FS, directory string, reportError func(error)) (*database, error) {
	d := &database{directory: directory, monitor: newMonitor(reportError), closing: make(chan struct{}), filter: newKeyFilter(minFilterBytes)}
	d.options = newOptions(fileSystem, d.monitor)
	err := d.openFrozenGenerations()
	if err == nil {
		d.db, d.committer, err = d.openWritableGeneration(d.generationIndex)
	}
	if err != nil {
		return nil, errors.Join(err, d.closeFrozenGenerations())
	}
	go d.freezeDamagedGenerations()
	go d.maintainFilter(d.filter)
	return d, nil
}

func newOptions(fileSystem vfs.FS, monitor *monitor) *pebble.Options {
	memoryBytes := heapsize.ReadUsableBytes()
	memTableBytes := min(memoryBytes/memTableMemoryDivisor, maxMemTableBytes)
	options := &pebble.Options{
		FS: retryDelayFS{fileSystem, monitor}, Logger: monitor.logger, Merger: commitSummaryMerger,
		FormatMajorVersion: pebble.FormatTableFormatV6, // It adds a checksum to the footer of a table.
		CacheSize:          min(memoryBytes/cacheMemoryDivisor, maxCacheBytes), MemTableSize: uint64(memTableBytes), MemTableStopWritesThreshold: 8,
		LBaseMaxBytes: baseLevelMemTables * memTableBytes, L0CompactionThreshold: baseLevelMemTables,
		L0StopWritesThreshold:      maxLevel0Depth,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 3 },
		WALMinSyncInterval:         func() time.Duration { return minSyncInterval },
		EventListener:              monitor.newEventListener(),
	}
	// A file of orders usually keeps the size that its first compaction gave it, and start time and memory grow with the file count.
	options.Experimental.SpanPolicyFunc = separateOrdersFromKeys
	for index := range options.Levels {
		options.TargetFileSizes[index] = fileBytes
		options.Levels[index].FilterPolicy = bloom.FilterPolicy(10)
	}
	return options
}

// separateOrdersFromKeys ends each file after its last order, so that compactions of keys rewrite no orders.
// The commit summary has its own file, because every flush changes it.
func separateOrdersFromKeys(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	if bytes.Compare(startKey, []byte{prefixKey}) < 0 {
		endKey = []byte{prefixKey}
	} else if startKey[0] == prefixKey {
		endKey = []byte{prefixCommitSummary}
	}
	return pebble.SpanPolicy{}, endKey, nil
}

func (d *database) Close() error {
	if !d.isClosed.Swap(true) {
		close(d.closing)
	}
	d.usage.Lock()
	defer d.usage.Unlock()
	return errors.Join(d.db.Close(), d.committer.marker.Close(), d.closeFrozenGenerations())
}

func (d *database) executeCommand(ctx context.Context, command *Command) ([]Record, error) {
	if command.Kind == commandDeleteBefore {
		if err := d.deleteFrozenBefore(command.Cutoff); err != nil {
			return nil, err
		}
	}
	return d.executeInGenerations(ctx, command)
}

func (d *database) executeInGenerations(ctx context.Context, command *Command) ([]Record, error) {
	d.usage.RLock()
	defer d.usage.RUnlock()
	if d.isClosed.Load() {
		return nil, errClosed
	}
	if err := cmp.Or(ctx.Err(), d.committer.checkProgress()); err != nil {
		return nil, err
	}
	switch command.Kind {
	case commandFindByKey, commandBindKey:
		return d.executeKeyCommand(command)
	case commandFindByKeys:
		return d.findByKeys(command.Keys)
	case commandFindByOrder:
		record, err := d.readOrder(command.OrderID)
		return []Record{record}, err
	case commandSaveOrder, commandSaveFirstOutcome:
		return nil, d.executeSaveCommand(command)
	case commandCheckHealth:
		return nil, d.committer.commitEntries(d.db, nil)
	case commandDeleteBefore:
		return nil, d.deleteBefore(ctx, command.Cutoff)
	}
	return nil, fmt.Errorf("command kind is %d, expected at most %d", command.Kind, commandFindByKeys)
}

func (d *database) executeSaveCommand(command *Command) error {
	defer acquireLock(d.getOrderLock(command.Record.OrderID)).Unlock()
	if command.Kind == commandSaveFirstOutcome {
		current, err := d.readOrder(command.Record.OrderID)
		if err != nil || current.Outcome != nil {
			return err
		}
	}
	return d.committer.commitEntries(d.db, d.prepareEntries(nil, &command.Record))
}

func encodeOrderKey(id receipt.OrderID, suffix byte) []byte {
	return append(append(append(make([]byte, 0, len(id)+2), prefixOrder), id[:]...), suffix)
}

// encodeOrderBound returns the least key of the orders whose deadlines do not precede cutoff.
func encodeOrderBound(cutoff receipt.Timestamp) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixOrder}, uint64(max(cutoff, 0)))
}

// readValue returns nil for a missing key.
func readValue(db *pebble.DB, key []byte) ([]byte, error) {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

func (d *database) readOrder(id receipt.OrderID) (Record, error) {
	request, err := d.readLatestValue(encodeOrderKey(id, suffixRequest))
	if request == nil {
		return Record{}, err
	}
	outcome, err := d.readLatestValue(encodeOrderKey(id, suffixOutcome))
	return Record{OrderID: id, Request: request, Outcome: outcome}, err
}

// prepareEntries appends those of Request, Outcome and MatchesAllPaddings that record has, and adds all entries to the filter.
func (d *database) prepareEntries(entries []entry, record *Record) []entry {
	if record.Request != nil {
		entries = append(entries, entry{encodeOrderKey(record.OrderID, suffixRequest), record.Request})
	}
	if record.MatchesAllPaddings {
		entries = append(entries, entry{encodeOrderKey(record.OrderID, suffixPadding), []byte{1}})
	}
	if record.Outcome != nil {
		entries = append(entries, entry{encodeOrderKey(record.OrderID, suffixOutcome), record.Outcome})
	}
	for _, written := range entries {
		d.filter.addKey(written.key)
	}
	return entries
}

// deleteBefore deletes the keys first, so that an interruption leaves no key without its request.
func (d *database) deleteBefore(ctx context.Context, cutoff receipt.Timestamp) error {
	if err := d.checkNoFrozenOrdersBefore(cutoff); err != nil {
		return err
	}
	err := d.deleteKeysBefore(ctx, cutoff)
	if err != nil {
		return err
	}
	err = d.db.DeleteRange([]byte{prefixOrder}, encodeOrderBound(cutoff), pebble.Sync)
	if err != nil {
		return err
	}
	return d.db.Flush() // Pebble drops files only for a deletion that has been flushed.
}

func (d *database) deleteKeysBefore(ctx context.Context, cutoff receipt.Timestamp) error {
	iterator, err := d.db.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixKey}, UpperBound: []byte{prefixKey + 1}})
	if err != nil {
		return err
	}
	defer iterator.Close()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if ctx.Err() != nil || d.isClosed.Load() {
			return errors.New("the deletion was interrupted; repeat it")
		}
		bindings := iterator.Value()
		if len(removeBindingsBefore(bindings, cutoff)) < len(bindings) {
			err = d.pruneKey(iterator.Key(), cutoff)
			if err != nil {
				return err
			}
		}
	}
	return iterator.Error()
}
