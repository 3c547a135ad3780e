package auditor

import (
	"context"
	"encoding/json"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	fakeBlockInterval = 100 * time.Millisecond
	fakeCacheBlocks   = 200
	fakeLeader        = 1
)

// fakeFeeds is a ledger with one Export in each block. Its replicas read their archives at half the rate at which it grows.
type fakeFeeds struct {
	startTime time.Time
	// downReplicas is a bit mask.
	downReplicas     atomic.Uint32
	leaderQueryCount atomic.Int64
	// editPage, unless nil, falsifies the answers of replica 0.
	editPage func(*auditquery.Page)
	// prunedReplicas and slowReplicas are bit masks of those whose archive reads fail for lack of the block, and with a timeout.
	prunedReplicas, slowReplicas atomic.Uint32
}

func (*fakeFeeds) GetLeaderIndex(label.LedgerID) uint8 { return fakeLeader }

func (*fakeFeeds) NewReplicaContext(ctx context.Context, _ proof.ReplicaID, _ time.Duration) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}

func (f *fakeFeeds) getHeight() uint64 { return uint64(time.Since(f.startTime) / fakeBlockInterval) }

func (f *fakeFeeds) QueryReplica(ctx context.Context, replica proof.ReplicaID, kind string, body []byte) ([]byte, error) {
	if replica.Index == fakeLeader {
		f.leaderQueryCount.Add(1)
	}
	timing.Sleep(ctx, time.Millisecond)
	if f.downReplicas.Load()&(1<<replica.Index) != 0 {
		return nil, client.ErrUnavailable
	}
	if kind == auditquery.QueryObservations && f.prunedReplicas.Load()&(1<<replica.Index) != 0 {
		return nil, client.ErrPruned
	}
	if kind == auditquery.QueryObservations && f.slowReplicas.Load()&(1<<replica.Index) != 0 {
		return nil, context.DeadlineExceeded
	}
	page := auditquery.Page{Height: f.getHeight()}
	page.Cursor = page.Height - min(page.Height, fakeCacheBlocks)
	heights := auditquery.HeightRange{Through: page.Height}
	if err := json.Unmarshal(body, &heights); err != nil {
		return nil, err
	}
	if heights.After < page.Cursor && kind == auditquery.QueryRecentObservations {
		heights.Through = heights.After
	}
	for height := heights.After; height < heights.Through && ctx.Err() == nil; height++ {
		if height < page.Cursor {
			timing.Sleep(ctx, 2*fakeBlockInterval)
		}
		page.Items = append(page.Items, encodeExportObservation(height, 1, height))
	}
	if replica.Index == 0 && f.editPage != nil {
		f.editPage(&page)
	}
	return page.Encode(), ctx.Err()
}

// checkFeed compares the follower's progress with the ledger, up to the last two seconds.
func checkFeed(t *testing.T, f *follower, feeds *fakeFeeds, expectsAllBlocks bool) {
	t.Helper()
	const maxLag = 2 * time.Second
	height := feeds.getHeight() - uint64(maxLag/fakeBlockInterval)
	missing, _ := f.progress.listUnaudited(f.ledger, auditquery.HeightRange{Through: height})
	if len(missing) > 0 && missing[len(missing)-1].Through == height || (len(missing) == 0) != expectsAllBlocks {
		t.Fatalf("unaudited heights through %d are %v, expected none of the latest, and expectsAllBlocks is %t", height, missing, expectsAllBlocks)
	}
	if lag := time.Since(time.Unix(0, f.caughtUpAt[f.ledger].Load())); (lag <= maxLag) != expectsAllBlocks {
		t.Fatalf("lag is %v with the unaudited heights %v, expected at most %v only without any", lag, missing, maxLag)
	}
}

func runWithFollower(t *testing.T, editPage func(*auditquery.Page), test func(*testing.T, *follower, *fakeFeeds)) {
	synctest.Test(t, func(t *testing.T) {
		factory, feeds := promauto.With(nil), &fakeFeeds{startTime: time.Now(), editPage: editPage}
		f := newFollower(newAuditor(nil, DefaultOptions(), slog.New(slog.DiscardHandler), factory), 1, factory)
		f.feeds = feeds
		go func() { _ = f.followLedger(t.Context()) }()
		time.Sleep(10 * time.Second)
		test(t, f, feeds)
	})
}

func TestFeedOmitsLeader(t *testing.T) {
	runWithFollower(t, nil, func(t *testing.T, f *follower, feeds *fakeFeeds) {
		for _, down := range []uint32{0, 1 << 0, 1 << 2, 1 << 3} {
			feeds.downReplicas.Store(down)
			time.Sleep(5 * time.Second)
			feeds.leaderQueryCount.Store(0)
			time.Sleep(5 * time.Second)
			checkFeed(t, f, feeds, true)
			if count := feeds.leaderQueryCount.Load(); count != 0 {
				t.Fatalf("the leader got %d queries while replicas %04b were down, expected none", count, down)
			}
		}
		feeds.downReplicas.Store(1<<0 | 1<<3)
		time.Sleep(10 * time.Second)
		checkFeed(t, f, feeds, true)
	})
}

func TestFeedCatchesUpAlthoughArchivesAreSlowerThanLedger(t *testing.T) {
	runWithFollower(t, nil, func(t *testing.T, f *follower, feeds *fakeFeeds) {
		feeds.downReplicas.Store(1<<proof.ReplicaCount - 1)
		time.Sleep(time.Minute)
		feeds.downReplicas.Store(0)
		time.Sleep(5 * time.Second)
		checkFeed(t, f, feeds, false)
		time.Sleep(5 * time.Minute)
		checkFeed(t, f, feeds, true)
		f.tracker.paths.mutex.Lock()
		defer f.tracker.paths.mutex.Unlock()
		if count := len(f.tracker.paths.oldPaths); count != 0 {
			t.Errorf("old path count is %d, expected the skipped blocks to count as new", count)
		}
	})
}

func TestLyingReplicaCannotHideBlocksAsEvicted(t *testing.T) {
	evictAll := func(page *auditquery.Page) { page.Cursor, page.Items = 1<<40, nil }
	runWithFollower(t, evictAll, func(t *testing.T, f *follower, feeds *fakeFeeds) { checkFeed(t, f, feeds, true) })
}

// causeSkip makes the feed fall behind the caches once.
func (f *fakeFeeds) causeSkip() {
	f.downReplicas.Store(1<<proof.ReplicaCount - 1)
	time.Sleep(fakeCacheBlocks*fakeBlockInterval + 2*time.Second)
	f.downReplicas.Store(0)
	time.Sleep(3 * time.Second)
}

func TestSkippedBlocksAreReadFromAnyTwoReplicas(t *testing.T) {
	for _, pruned := range []uint32{0b0011, 0b0110, 0b1100, 0b1001, 0b0101, 0b1010} {
		runWithFollower(t, nil, func(t *testing.T, f *follower, feeds *fakeFeeds) {
			time.Sleep(time.Minute)
			feeds.prunedReplicas.Store(pruned)
			feeds.causeSkip()
			time.Sleep(time.Minute)
			checkFeed(t, f, feeds, true)
		})
	}
}

func TestManySkipsDuringOneBackfillLoseNoBlock(t *testing.T) {
	runWithFollower(t, nil, func(t *testing.T, f *follower, feeds *fakeFeeds) {
		time.Sleep(time.Minute)
		feeds.slowReplicas.Store(1<<proof.ReplicaCount - 1)
		firstHeight := feeds.getHeight()
		feeds.causeSkip()
		bounds := auditquery.HeightRange{After: firstHeight, Through: feeds.getHeight()}
		expected, _ := f.progress.listUnaudited(f.ledger, bounds)
		for range maxHeightRanges + 1 {
			feeds.causeSkip()
		}
		if missing, _ := f.progress.listUnaudited(f.ledger, bounds); len(missing) == 0 || missing[0] != expected[0] {
			t.Fatalf("unaudited heights are %v, expected %v, which no replica has sent", missing, expected[0])
		}
	})
}
