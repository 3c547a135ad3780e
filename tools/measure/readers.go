package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// The feeds share feedCertificateCount certificates. Scans, key queries and baskets have one each.
	feedCertificateCount = 8
	// pollInterval separates two pages of a feed, or two scans. burstInterval separates two bursts.
	pollInterval  = time.Second
	burstInterval = 5 * time.Second
	// feedWait is how long a feed waits for an event before it returns an empty page.
	feedWait = 5 * time.Second
)

// readers is the work of other participants beside the standard workload.
type readers struct {
	ledgers label.Set
	tasks   sync.WaitGroup

	mutex sync.Mutex
	// counts is by kind of call and of failure.
	counts map[string]int
}

func (r *readers) addCount(name string, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[name] += count
}

// repeatCall makes call after firstDelay and then once per interval, until ctx ends.
func (r *readers) repeatCall(ctx context.Context, name string, firstDelay, interval time.Duration, call func() error) {
	r.tasks.Go(func() {
		for delay := firstDelay; timing.Sleep(ctx, delay); {
			start := time.Now()
			err := call()
			switch {
			case err == nil:
				r.addCount(name, 1)
			case ctx.Err() != nil:
			case errors.Is(err, client.ErrOverloaded):
				r.addCount(name+"_overloaded", 1)
			default:
				r.addCount(fmt.Sprint(name, "_", client.ClassifyFailure(err)), 1)
			}
			delay = interval - time.Since(start)
		}
	})
}

func newOwner(signer client.Signer) client.Owner {
	return client.Owner{PublicKey: signer.PublicKey(), Signer: signer}
}

// followFeed waits for the events of owner on all ledgers, from cursor on.
func (r *readers) followFeed(ctx context.Context, sdk *client.Client, owner client.Owner, cursor client.FeedCursor, firstDelay time.Duration) {
	position := &client.FeedPosition{Heights: cursor}
	r.repeatCall(ctx, "feed_pages", firstDelay, pollInterval, func() error {
		page, err := sdk.WaitForFeed(ctx, owner, r.ledgers, position, math.MaxInt, feedWait)
		if err != nil {
			return err
		}
		r.addCount("feed_events", len(page.Events))
		if !page.Unavailable.IsEmpty() {
			return client.ErrUnavailable
		}
		return nil
	})
}

func (r *readers) repeatScan(ctx context.Context, scanner *driver.Driver) {
	r.repeatCall(ctx, "scans", 0, pollInterval, func() error {
		_, unavailable, err := scanner.Client.ListHoldings(ctx, newOwner(scanner.Owner), r.ledgers)
		if err == nil && !unavailable.IsEmpty() {
			return client.ErrUnavailable
		}
		return err
	})
}

func (r *readers) repeatKeyQuery(ctx context.Context, sdk *client.Client, target proof.ReplicaID) {
	r.repeatCall(ctx, "key_queries", burstInterval/2, burstInterval, func() error {
		_, err := sdk.QueryReplica(ctx, target, api.QueryKeys, []byte("{}"))
		return err
	})
}

// repeatBasketTransfer moves states between the two busiest ledgers.
func (r *readers) repeatBasketTransfer(ctx context.Context, trader *driver.Driver, states []receipt.State) {
	r.repeatCall(ctx, "baskets", 0, burstInterval, func() error {
		moved, err := trader.TransferReceipts(ctx, states, busiestLedger+secondLedger-states[0].Controller, client.Options{})
		if err == nil {
			states = driver.ListStates(moved)
		}
		return err
	})
}

// runReaders treats feeds, scans, key queries and maximum baskets as the fault. The
// first feed is that of the baskets' owner, and the other owners are idle.
func runReaders(ctx context.Context, n *network, p parameters, result *summary) error {
	r := &readers{ledgers: label.NewRangeSet(*ledgerCount), counts: map[string]int{}}
	result.Readers = r.counts
	var participants []*driver.Driver
	for index := range 3 + feedCertificateCount {
		participant, err := n.newParticipant(fmt.Sprint("reader-", index))
		if err != nil {
			return err
		}
		defer participant.Client.Close()
		// This call opens the connections, so that no handshake is timed.
		if _, err := participant.Client.GetFeedEnd(ctx, r.ledgers); err != nil {
			return err
		}
		participants = append(participants, participant)
	}
	trader, scanner, keyReader, followers := participants[0], participants[1], participants[2], participants[3:]
	baskets, err := issueBaskets(ctx, trader, p.basketCount)
	if err != nil {
		return err
	}
	owners := []client.Owner{newOwner(trader.Owner)}
	for len(owners) < p.feedCount {
		owners = append(owners, newOwner(client.NewSigner(identity.GenerateKey())))
	}
	return n.runWithFault(ctx, p, result, func() (func() error, error) {
		leader, leaderErr := n.FindLeader(ctx, busiestLedger)
		cursor, err := trader.Client.GetFeedEnd(ctx, r.ledgers)
		if err != nil || leaderErr != nil {
			return nil, errors.Join(err, leaderErr)
		}
		ctx, cancel := context.WithCancel(ctx)
		for index, owner := range owners[:p.feedCount] {
			r.followFeed(ctx, followers[index%len(followers)].Client, owner, cursor, pollInterval*time.Duration(index)/time.Duration(p.feedCount))
		}
		for range p.scanCount {
			r.repeatScan(ctx, scanner)
		}
		for range p.keyQueryCount {
			r.repeatKeyQuery(ctx, keyReader.Client, leader)
		}
		for _, basket := range baskets {
			r.repeatBasketTransfer(ctx, trader, basket)
		}
		return func() error {
			cancel()
			r.tasks.Wait()
			return nil
		}, nil
	})
}

func issueBaskets(ctx context.Context, trader *driver.Driver, count int) (baskets [][]receipt.State, err error) {
	for range count {
		issued, err := trader.IssueReceipts(ctx, busiestLedger, receipt.MaxInputs, client.Options{})
		if err != nil {
			return nil, err
		}
		baskets = append(baskets, driver.ListStates(issued))
	}
	return baskets, nil
}
