package workload

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
)

// Parameters of the standard workload.
const (
	ownerCount             = 10_000
	holderNumber           = ownerCount // of every lock
	ledgerExponent         = 1.1
	ownerExponent          = 1.2
	defaultHotPercent      = 2
	hotOperationFraction   = 0.75
	transfersPerRead       = 2
	transfersPerMerge      = 200
	defaultMergeInputCount = 10
	mergedHopCount         = 3
	followUpMicroseconds   = 500_000 // between the operations on a merged receipt
	lotGrams               = 25_000_000
	minBasketCount         = 4
	maxGeneratedCount      = 1 << 31
)

var kinds = [...]string{
	`,"commodity":"copper","grade":"A"`, `,"commodity":"aluminium","grade":"P1020"`,
	`,"commodity":"zinc","grade":"SHG"`, `,"commodity":"nickel","grade":"Class1"`,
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

// receiptPool lists the first receipt number of each basket by controller.
type receiptPool [][]uint32

// followUp is the next operation on a merged receipt.
type followUp struct {
	atMicroseconds int64
	receipt        int
	ledger         int
	hopCount       int
	firstInput     int // of the merge
}

type generator struct {
	Parameters
	output         *bufio.Writer
	err            error
	random         *rand.Rand
	ledgers        zipfDistribution
	owners         zipfDistribution
	hot, cold      receiptPool
	issuers        []int
	nextMergeInput int
	// firstHotOutput is the output of the first merge of the set-up. All later numbers in the pools are such outputs.
	firstHotOutput int
	// isSkipping is set while the lines belong to another part.
	isSkipping  bool
	nextReceipt int
	followUps   []followUp // in time order, because all have the same delay
	// splitInputs has the unused merged receipts of the set-up.
	splitInputs []followUp
	hasColdSet  bool
}

// Generate writes the standard workload to output. Equal workloads give equal traces.
func Generate(output io.Writer, workload Parameters) error {
	if err := workload.Validate(); err != nil {
		return err
	}
	workload.BasketSize, workload.MergeInputCount = max(workload.BasketSize, 1), workload.countMergeInputs()
	g := &generator{
		Parameters: workload,
		output:     bufio.NewWriterSize(output, 1<<16),
		random:     rand.New(rand.NewPCG(workload.Seed, 0)),
		ledgers:    newZipfDistribution(workload.LedgerCount, workload.selectExponent(ledgerExponent)),
		owners:     newZipfDistribution(ownerCount, workload.selectExponent(ownerExponent)),
		hot:        make(receiptPool, workload.LedgerCount),
		cold:       make(receiptPool, workload.LedgerCount),
	}
	g.writeSetup()
	g.writeTimedOperations()
	return g.output.Flush()
}

// selectGroup applies to the following lines, whose receipts all descend from the issues that start at firstIssued.
func (g *generator) selectGroup(firstIssued int) {
	g.isSkipping = g.PartCount > 1 && selectPart(int64(firstIssued), g.PartCount) != g.Part
}

// selectBasket is selectGroup for a number of a receiptPool.
func (g *generator) selectBasket(first int) {
	if first >= g.firstHotOutput {
		first = (first - g.firstHotOutput) * g.IssuerCount
	}
	g.selectGroup(first)
}

func (g *generator) printf(format string, arguments ...any) {
	if !g.isSkipping {
		_, g.err = fmt.Fprintf(g.output, format, arguments...)
	}
}

// writeSetup numbers the hot receipts first, then the cold ones, and then the inputs of merges.
func (g *generator) writeSetup() {
	basketCount, hotBasketCount := g.countBaskets()
	hotDestinations := make([]int, hotBasketCount)
	issuerCount := max(g.IssuerCount, 1)
	for index := range hotDestinations {
		issuers := g.writeIssues(g.BasketSize*issuerCount, issuerCount)
		hotDestinations[index] = g.drawLedgerExcept(issuers[:len(issuers)%g.LedgerCount]...)
	}
	for index := len(hotDestinations); index < basketCount && g.err == nil; index++ {
		first := uint32(g.nextReceipt)
		issuer := g.writeIssues(g.BasketSize, 1)[0]
		g.cold[issuer] = append(g.cold[issuer], first)
	}
	g.nextMergeInput, g.hasColdSet = g.nextReceipt, basketCount > hotBasketCount
	for range g.countMerges() {
		g.writeIssues(g.MergeInputCount, min(g.MergeInputCount, g.LedgerCount))
	}
	g.firstHotOutput = g.nextReceipt
	for index, destination := range hotDestinations {
		first := index * g.BasketSize
		g.selectGroup(first * issuerCount)
		if issuerCount == 1 {
			g.writeTransfer(Absent, first, g.BasketSize, destination)
		} else {
			for offset := range g.BasketSize {
				g.writeMerge(Absent, (first+offset)*issuerCount, issuerCount, destination)
			}
			first = g.nextReceipt - g.BasketSize
		}
		g.hot[destination] = append(g.hot[destination], uint32(first))
	}
	_, splitCount := g.countReplacements(g.countTransfers())
	for range splitCount {
		g.splitInputs = append(g.splitInputs, g.writeNextMerge(Absent))
	}
	if g.IsLocked {
		for _, first := range slices.Concat(slices.Concat(g.cold, g.hot)...) {
			g.selectBasket(int(first))
			g.writeLock(Absent, int(first))
		}
	}
}

// writeIssues deals count receipts of one owner and kind to issuerCount distinct
// issuers. The returned issuers are valid until the next call.
func (g *generator) writeIssues(count, issuerCount int) []int {
	for g.issuers = g.issuers[:0]; len(g.issuers) < issuerCount; {
		g.issuers = append(g.issuers, g.drawLedgerExcept(g.issuers...))
	}
	owner, kind := g.owners.drawRank(g.random), kinds[g.random.IntN(len(kinds))]
	g.selectGroup(g.nextReceipt)
	for index := 0; index < count && !g.isSkipping; index++ {
		// Most lines are issues, and fmt is several times slower.
		line := appendField(g.output.AvailableBuffer(), `{"op":"issue","receipt":`, g.nextReceipt+index)
		line = appendField(appendField(line, `,"ledger":`, g.issuers[index%issuerCount]), `,"owner":`, owner)
		line = appendField(append(line, kind...), `,"quantity_g":`, lotGrams)
		_, g.err = g.output.Write(append(line, "}\n"...))
	}
	g.nextReceipt += count
	return g.issuers
}

func appendField(line []byte, prefix string, value int) []byte {
	return strconv.AppendInt(append(line, prefix...), int64(value), 10)
}

// writeOrder writes a transfer or merge of count consecutive receipts, whose last field is lastField.
func (g *generator) writeOrder(now int64, operationType string, first, count, destination int, lastField string, lastValue int) {
	if !g.isSkipping {
		_, g.err = g.output.Write(fmt.Appendf(g.startLine(now, operationType, first, count), `],"to_ledger":%d,"%s":%d}`+"\n", destination, lastField, lastValue))
	}
}

func (g *generator) writeLock(now int64, first int) {
	if !g.isSkipping {
		_, g.err = g.output.Write(fmt.Appendf(g.startLine(now, Lock, first, g.BasketSize), `],"holder":%d}`+"\n", holderNumber))
	}
}

// startLine returns a line up to the last of count consecutive receipts.
func (g *generator) startLine(now int64, operationType string, first, count int) []byte {
	line := append(g.output.AvailableBuffer(), '{')
	if now != Absent {
		line = append(appendField(line, `"at_us":`, int(now)), ',')
	}
	line = fmt.Appendf(line, `"op":"%s","receipts":[%d`, operationType, first)
	for offset := 1; offset < count; offset++ {
		line = appendField(line, ",", first+offset)
	}
	return line
}

func (g *generator) writeTransfer(now int64, first, count, destination int) {
	g.writeOrder(now, Transfer, first, count, destination, "to_owner", g.owners.drawRank(g.random))
}

func (g *generator) writeMerge(now int64, first, count, destination int) {
	g.writeOrder(now, Merge, first, count, destination, "output", g.nextReceipt)
	g.nextReceipt++
}

// writeTimedOperations draws the times within each second uniformly, which is a Poisson process conditioned on
// the exact rate. It uses a counting sort, because a pause for a comparison sort would delay the reader of a pipe.
func (g *generator) writeTimedOperations() {
	countByOffset := make([]uint32, 1e6)
	transferCount := 0
	for second := 0; second < g.Seconds && g.err == nil; second++ {
		rate := g.computeRate(second)
		for range rate {
			countByOffset[g.random.Int64N(1e6)]++
		}
		for offset, lastCount := 0, transferCount+rate; transferCount < lastCount; offset++ {
			for ; countByOffset[offset] > 0; countByOffset[offset]-- {
				transferCount++
				g.writeOperations(int64(second)*1e6+int64(offset), transferCount)
			}
		}
	}
}

// writeOperations writes the transfer with number transferCount, and the other operations that are due with it.
func (g *generator) writeOperations(now int64, transferCount int) {
	g.writeFollowUps(now)
	previousMergeCount, previousSplitCount := g.countReplacements(transferCount - 1)
	switch mergeCount, splitCount := g.countReplacements(transferCount); {
	case mergeCount > previousMergeCount:
		g.writeNextMerge(now)
	case splitCount > previousSplitCount:
		g.selectGroup(g.splitInputs[0].firstInput)
		g.writeSplit(now, g.splitInputs[0].receipt)
		g.splitInputs = g.splitInputs[1:]
	default:
		g.writePooledTransfer(now)
	}
	if transferCount%transfersPerRead == 0 && !g.HasOnlyOrders {
		g.writeRead(now)
	}
	if transferCount%transfersPerMerge == 0 && !g.HasOnlyOrders {
		g.followUps = append(g.followUps, g.writeNextMerge(now))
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
	pool = g.cold
	if g.random.Float64() < hotOperationFraction || !g.hasColdSet {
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
	g.selectBasket(int(number))
	g.writeTransfer(now, int(number), g.BasketSize, destination)
	if g.IsLocked {
		g.writeLock(now, int(number))
	}
}

func (g *generator) writeRead(now int64) {
	pool, source, index, _ := g.drawMove()
	g.selectBasket(int(pool[source][index]))
	g.printf(`{"at_us":%d,"op":"read","receipt":%d}`+"\n", now, pool[source][index])
}

// writeNextMerge merges the next unused inputs, and returns the first operation on the output.
func (g *generator) writeNextMerge(now int64) followUp {
	first := followUp{atMicroseconds: now + followUpMicroseconds, receipt: g.nextReceipt, ledger: g.ledgers.drawRank(g.random), firstInput: g.nextMergeInput}
	g.selectGroup(g.nextMergeInput)
	g.writeMerge(now, g.nextMergeInput, g.MergeInputCount, first.ledger)
	g.nextMergeInput += g.MergeInputCount
	return first
}

func (g *generator) writeFollowUps(now int64) {
	for len(g.followUps) > 0 && g.followUps[0].atMicroseconds <= now {
		next := g.followUps[0]
		g.followUps = g.followUps[1:]
		g.selectGroup(next.firstInput)
		if next.hopCount == mergedHopCount {
			g.writeSplit(next.atMicroseconds, next.receipt)
			continue
		}
		next.ledger = g.drawLedgerExcept(next.ledger)
		g.writeTransfer(next.atMicroseconds, next.receipt, 1, next.ledger)
		next.hopCount++
		next.atMicroseconds += followUpMicroseconds
		g.followUps = append(g.followUps, next)
	}
}

func (g *generator) writeSplit(now int64, number int) {
	g.printf(`{"at_us":%d,"op":"split","receipt":%d,"outputs":`, now, number)
	separator := '['
	for range g.MergeInputCount {
		g.printf(`%c{"receipt":%d,"quantity_g":%d}`, separator, g.nextReceipt, lotGrams)
		separator = ','
		g.nextReceipt++
	}
	g.printf("]}\n")
}
