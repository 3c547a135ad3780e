package trace

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/tevora-clearing/tessera/label"
)

// Parameters of the standard workload.
const (
	ownerCount         = 10_000
	ledgerExponent     = 1.1
	ownerExponent      = 1.2
	hotReceiptDivisor  = 50 // 2% of the receipts are hot
	hotOperationShare  = 0.75
	transfersPerRead   = 2
	transfersPerMerge  = 200
	mergeInputCount    = 10
	mergedHopCount     = 3
	followUpIntervalUS = 500_000 // between the operations on a merged receipt
	lotGrams           = 25_000_000
	maxGeneratedCount  = 1 << 31
)

var kinds = [...]struct{ commodity, grade string }{
	{"copper", "A"}, {"aluminium", "P1020"}, {"zinc", "SHG"}, {"nickel", "Class1"},
}

// ErrInvalidWorkload matches the errors of Workload.Validate.
var ErrInvalidWorkload = errors.New("invalid workload")

// Workload sets the size of the standard workload.
type Workload struct {
	LedgerCount int
	// ReceiptCount is the number of issued receipts. If the merges consume more
	// than half of them, the excess is issued in addition.
	ReceiptCount int
	// Rate is the number of transfers per second, without those of merged receipts.
	Rate    int
	Seconds int
	Seed    uint64
}

// Validate checks the ranges of w's fields.
func (w Workload) Validate() error {
	switch {
	case w.LedgerCount < 2 || w.LedgerCount > label.MaxLedgers:
		return fmt.Errorf("%w: ledgers is %d, expected 2 to %d", ErrInvalidWorkload, w.LedgerCount, label.MaxLedgers)
	case w.ReceiptCount < 4 || w.ReceiptCount > maxGeneratedCount:
		return fmt.Errorf("%w: receipts is %d, expected 4 to %d", ErrInvalidWorkload, w.ReceiptCount, maxGeneratedCount)
	case w.Rate < 0 || w.Seconds < 0 || float64(w.Rate)*float64(w.Seconds) > maxGeneratedCount:
		return fmt.Errorf("%w: rate is %d and seconds is %d, expected non-negative values with a product of at most %d",
			ErrInvalidWorkload, w.Rate, w.Seconds, maxGeneratedCount)
	}
	return nil
}

// zipfDistribution holds the cumulative weights of the ranks.
type zipfDistribution []float64

func newZipfDistribution(count int, exponent float64) zipfDistribution {
	cumulative, total := make(zipfDistribution, count), 0.0
	for rank := range cumulative {
		total += math.Pow(float64(rank+1), -exponent)
		cumulative[rank] = total
	}
	return cumulative
}

func (z zipfDistribution) drawRank(random *rand.Rand) int {
	return sort.SearchFloat64s(z, random.Float64()*z[len(z)-1])
}

// receiptPool lists receipt numbers by controller.
type receiptPool [][]uint32

// followUp is the next operation on a merged receipt.
type followUp struct {
	atMicroseconds int64
	receipt        int
	ledger         int
	hopCount       int
}

type generator struct {
	Workload
	output         *bufio.Writer
	err            error
	random         *rand.Rand
	ledgers        zipfDistribution
	owners         zipfDistribution
	hot, cold      receiptPool
	nextMergeInput int
	nextReceipt    int
	followUps      []followUp // in time order, because all have the same delay
}

// Generate writes the standard workload to output. Equal workloads give equal traces.
func Generate(output io.Writer, workload Workload) error {
	if err := workload.Validate(); err != nil {
		return err
	}
	g := &generator{
		Workload: workload,
		output:   bufio.NewWriterSize(output, 1<<18),
		random:   rand.New(rand.NewPCG(workload.Seed, 0)),
		ledgers:  newZipfDistribution(workload.LedgerCount, ledgerExponent),
		owners:   newZipfDistribution(ownerCount, ownerExponent),
		hot:      make(receiptPool, workload.LedgerCount),
		cold:     make(receiptPool, workload.LedgerCount),
	}
	g.writeSetup()
	g.writeTimedOperations()
	return g.output.Flush()
}

func (g *generator) printf(format string, arguments ...any) {
	_, g.err = fmt.Fprintf(g.output, format, arguments...)
}

func (g *generator) writeSetup() {
	mergeCount := g.Rate * g.Seconds / transfersPerMerge
	pooledCount := g.ReceiptCount - min(mergeCount*mergeInputCount, g.ReceiptCount/2)
	hotIssuers := make([]int, max(g.ReceiptCount/hotReceiptDivisor, 1))
	for number := 0; number < pooledCount && g.err == nil; number++ {
		issuer := g.ledgers.drawRank(g.random)
		g.writeIssue(issuer, g.owners.drawRank(g.random), g.random.IntN(len(kinds)))
		if number < len(hotIssuers) {
			hotIssuers[number] = issuer
		} else {
			g.cold[issuer] = append(g.cold[issuer], uint32(number))
		}
	}
	g.nextMergeInput = g.nextReceipt
	for range mergeCount {
		owner, kind := g.owners.drawRank(g.random), g.random.IntN(len(kinds))
		var issuers []int
		for index := range mergeInputCount {
			if index < g.LedgerCount {
				issuers = append(issuers, g.drawLedgerExcept(issuers...))
			}
			g.writeIssue(issuers[index%g.LedgerCount], owner, kind)
		}
	}
	for number, issuer := range hotIssuers {
		destination := g.drawLedgerExcept(issuer)
		g.hot[destination] = append(g.hot[destination], uint32(number))
		g.printf(`{"op":"transfer","receipts":[%d],"to_ledger":%d,"to_owner":%d}`+"\n", number, destination, g.owners.drawRank(g.random))
	}
}

func (g *generator) writeIssue(issuer, owner, kind int) {
	g.printf(`{"op":"issue","receipt":%d,"ledger":%d,"owner":%d,"commodity":"%s","grade":"%s","quantity_g":%d}`+"\n",
		g.nextReceipt, issuer, owner, kinds[kind].commodity, kinds[kind].grade, lotGrams)
	g.nextReceipt++
}

// writeTimedOperations draws the times within each second uniformly, which is a
// Poisson process conditioned on the exact rate.
func (g *generator) writeTimedOperations() {
	offsets := make([]int64, g.Rate)
	transferCount := 0
	for second := 0; second < g.Seconds && g.err == nil; second++ {
		for index := range offsets {
			offsets[index] = g.random.Int64N(1e6)
		}
		slices.Sort(offsets)
		for _, offset := range offsets {
			now := int64(second)*1e6 + offset
			g.writeFollowUps(now)
			g.writePooledTransfer(now)
			if transferCount++; transferCount%transfersPerRead == 0 {
				g.writeRead(now)
			}
			if transferCount%transfersPerMerge == 0 {
				g.writeMerge(now)
			}
		}
	}
}

func (g *generator) drawLedgerExcept(excluded ...int) int {
	for {
		if ledger := g.ledgers.drawRank(g.random); !slices.Contains(excluded, ledger) {
			return ledger
		}
	}
}

// drawMove redraws both ledgers when they are equal. The flow between two
// ledgers is then symmetric, so that no ledger's pool drains during a run.
func (g *generator) drawMove() (pool receiptPool, source, index, destination int) {
	if pool = g.cold; g.random.Float64() < hotOperationShare {
		pool = g.hot
	}
	for source == destination || len(pool[source]) == 0 {
		source, destination = g.ledgers.drawRank(g.random), g.ledgers.drawRank(g.random)
	}
	return pool, source, g.random.IntN(len(pool[source])), destination
}

func (g *generator) writePooledTransfer(now int64) {
	pool, source, index, destination := g.drawMove()
	number, lastIndex := pool[source][index], len(pool[source])-1
	pool[source][index] = pool[source][lastIndex]
	pool[source] = pool[source][:lastIndex]
	pool[destination] = append(pool[destination], number)
	g.writeTransfer(now, int(number), destination)
}

func (g *generator) writeTransfer(now int64, number, destination int) {
	g.printf(`{"at_us":%d,"op":"transfer","receipts":[%d],"to_ledger":%d,"to_owner":%d}`+"\n",
		now, number, destination, g.owners.drawRank(g.random))
}

func (g *generator) writeRead(now int64) {
	pool, source, index, _ := g.drawMove()
	g.printf(`{"at_us":%d,"op":"read","receipt":%d}`+"\n", now, pool[source][index])
}

func (g *generator) writeMerge(now int64) {
	g.printf(`{"at_us":%d,"op":"merge","receipts":[%d`, now, g.nextMergeInput)
	for index := 1; index < mergeInputCount; index++ {
		g.printf(",%d", g.nextMergeInput+index)
	}
	destination := g.ledgers.drawRank(g.random)
	g.printf(`],"to_ledger":%d,"output":%d}`+"\n", destination, g.nextReceipt)
	g.followUps = append(g.followUps, followUp{atMicroseconds: now + followUpIntervalUS, receipt: g.nextReceipt, ledger: destination})
	g.nextMergeInput += mergeInputCount
	g.nextReceipt++
}

func (g *generator) writeFollowUps(now int64) {
	for len(g.followUps) > 0 && g.followUps[0].atMicroseconds <= now {
		next := g.followUps[0]
		g.followUps = g.followUps[1:]
		if next.hopCount == mergedHopCount {
			g.writeSplit(next.atMicroseconds, next.receipt)
			continue
		}
		next.ledger = g.drawLedgerExcept(next.ledger)
		g.writeTransfer(next.atMicroseconds, next.receipt, next.ledger)
		next.hopCount++
		next.atMicroseconds += followUpIntervalUS
		g.followUps = append(g.followUps, next)
	}
}

func (g *generator) writeSplit(now int64, number int) {
	g.printf(`{"at_us":%d,"op":"split","receipt":%d,"outputs":`, now, number)
	separator := '['
	for range mergeInputCount {
		g.printf(`%c{"receipt":%d,"quantity_g":%d}`, separator, g.nextReceipt, lotGrams)
		separator = ','
		g.nextReceipt++
	}
	g.printf("]}\n")
}
