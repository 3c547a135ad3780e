// Command sdkoverload offers transfers to a devnet through the public SDK calls, without the load
// generator's shortcuts, and prints one line per interval (journal/admission-control.md).
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	issueBatchSize = 1000
	tickInterval   = 10 * time.Millisecond
	reportInterval = 3 * time.Second
	recoveryTime   = 3 * reportInterval
	recoveryRate   = 100
)

var (
	directory    = flag.String("directory", "", "the devnet's directory")
	receiptCount = flag.Int("receipts", 100_000, "receipts, which also bounds the unfinished transfers")
	burstRate    = flag.Float64("rate", 10_000, "transfers per second")
	burstTime    = flag.Duration("duration", 30*time.Second, "duration of the burst")
	retryDelay   = flag.Duration("retry-delay", 0, "a goroutine per transfer retries ErrOverloaded after this delay; with 0, SubmitAsync drops the transfer")
)

type load struct {
	*driver.Driver
	ledgerCount int
	idle        chan receipt.State

	mutex     sync.Mutex
	counts    map[string]int
	latencies []time.Duration
}

func (l *load) addCount(name string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.counts[name]++
}

func (l *load) recordOutcome(state receipt.State, start time.Time, outcome client.Outcome, err error) {
	switch {
	case errors.Is(err, client.ErrOverloaded):
		l.addCount("shed")
	case outcome.Status != client.Saved:
		l.addCount(fmt.Sprint(outcome.Status, " ", outcome.Reason))
	default:
		state = outcome.Receipts[0].State
		l.mutex.Lock()
		l.latencies = append(l.latencies, time.Since(start))
		l.mutex.Unlock()
	}
	l.idle <- state
}

func (l *load) startTransfer(state receipt.State) {
	destination := label.LedgerID((int(state.Controller) + 1 + rand.IntN(l.ledgerCount-1)) % l.ledgerCount)
	request, err := l.SignTransfer([]receipt.State{state}, destination, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	l.addCount("offered")
	start := time.Now()
	if *retryDelay == 0 {
		l.Client.SubmitAsync(context.Background(), request, func(outcome client.Outcome, err error) { l.recordOutcome(state, start, outcome, err) })
		return
	}
	go func() {
		outcome, err := l.Client.Submit(context.Background(), request)
		for errors.Is(err, client.ErrOverloaded) {
			l.addCount("shed")
			time.Sleep(*retryDelay)
			start = time.Now()
			outcome, err = l.Client.Submit(context.Background(), request)
		}
		l.recordOutcome(state, start, outcome, err)
	}()
}

func (l *load) offerTransfers(rate float64, duration time.Duration) {
	for start, count := time.Now(), 0.0; time.Since(start) < duration; time.Sleep(tickInterval) {
		for dueCount := rate * time.Since(start).Seconds(); count < dueCount; count++ {
			select {
			case state := <-l.idle:
				l.startTransfer(state)
			default:
			}
		}
	}
}

func (l *load) printReports() {
	for range time.Tick(reportInterval) {
		l.mutex.Lock()
		latencies, counts := append(l.latencies, 0), l.counts
		l.latencies, l.counts = nil, map[string]int{}
		l.mutex.Unlock()
		slices.Sort(latencies)
		fmt.Printf("saved %.0f/s, p50 %d ms, p99 %d ms, unfinished %d, %v\n", float64(len(latencies)-1)/reportInterval.Seconds(),
			latencies[len(latencies)/2].Milliseconds(), latencies[len(latencies)*99/100].Milliseconds(), cap(l.idle)-len(l.idle), counts)
	}
}

func main() {
	flag.Parse()
	sdk, err := client.Open(*directory)
	if err != nil {
		log.Fatal(err)
	}
	batchCount := *receiptCount / issueBatchSize
	l := &load{
		Driver: driver.New(sdk, *directory), ledgerCount: len(sdk.Manifest().Ledgers),
		idle: make(chan receipt.State, batchCount*issueBatchSize), counts: map[string]int{},
	}
	for index := range batchCount {
		views, err := l.IssueReceipts(context.Background(), label.LedgerID(index%l.ledgerCount), issueBatchSize, client.Options{})
		if err != nil {
			log.Fatal(err)
		}
		for _, state := range driver.ListStates(views) {
			l.idle <- state
		}
	}
	go l.printReports()
	l.offerTransfers(*burstRate, *burstTime)
	l.offerTransfers(recoveryRate, recoveryTime)
}
