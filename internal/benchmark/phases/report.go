package phases

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
	"github.com/tevora-clearing/tessera/label"
)

// listedCauseCount is the length of Tail.Causes.
const listedCauseCount = 3

// Report says where the time of a run's timed part went. Durations are in milliseconds.
type Report struct {
	// SampledOrders includes those that lack a record, and TracedOrders does not.
	SampledOrders int            `json:"sampled_orders"`
	TracedOrders  int            `json:"traced_orders"`
	Phases        []PhaseFigures `json:"phases"`
	Total         PhaseFigures   `json:"total"`
	// FastestSync and FastestMessage are the units of the phases' limits.
	FastestSync    float64 `json:"fastest_sync_ms"`
	FastestMessage float64 `json:"fastest_message_ms"`

	TransfersPerSecond float64 `json:"transfers_per_second"`
	// CPUPerTransfer is that of all processes of all machines, and CPULimit the rate at which it would use all cores.
	CPUPerTransfer float64        `json:"cpu_us_per_transfer"`
	CPULimit       float64        `json:"cpu_limit_transfers_per_second"`
	Machines       []MachineUsage `json:"machines"`
	Replicas       []ReplicaUsage `json:"busiest_replicas"`
	Tail           Tail           `json:"slowest_percent"`
}

// PhaseFigures describe one phase.
type PhaseFigures struct {
	Name string `json:"name"`
	// OrderPercent of the orders had the phase on their path. The quantiles are over those.
	OrderPercent float64 `json:"order_percent"`
	P50          float64 `json:"p50_ms"`
	P90          float64 `json:"p90_ms"`
	P99          float64 `json:"p99_ms"`
	// These are means over all orders, or over the slowest 1%, so they sum to those of the total.
	Mean     float64 `json:"mean_ms"`
	TailMean float64 `json:"slowest_percent_mean_ms"`
	Limit    float64 `json:"limit_ms"`
}

// Tail explains the slowest 1% of the orders.
type Tail struct {
	// Causes are the phases that add most to their mean latency.
	Causes []Cause `json:"causes"`
	// WorstPercent of them were halfway in the sample interval that starts at WorstSecond. Machine is the least idle one then.
	WorstSecond  float64      `json:"worst_second"`
	WorstPercent float64      `json:"worst_percent"`
	Machine      MachineUsage `json:"machine"`
}

// Cause is one phase. Excess is its mean in the slowest 1% less its mean in all orders.
type Cause struct {
	Phase  string  `json:"phase"`
	Excess float64 `json:"excess_ms"`
	// Ledger has the largest part of Excess, which is LedgerExcess.
	Ledger       label.LedgerID `json:"ledger"`
	LedgerExcess float64        `json:"ledger_excess_ms"`
}

// BuildReport joins the measurements of a run's load generators with the samples of its hosts.
func BuildReport(generators []*loadgen.Measurements, samples []Sample) (*Report, error) {
	report, index := new(Report), newRecordIndex(samples)
	var paths []*path
	for generatorIndex, generator := range generators {
		for _, order := range generator.SampledOrders {
			if built := index.buildPath(order); built != nil {
				built.generatorIndex = generatorIndex
				paths = append(paths, built)
			}
		}
		report.SampledOrders += len(generator.SampledOrders)
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("none of %d sampled orders has all its records in %d samples; expected a recording of every replica host during the run, "+
			"and replicas and load generators that trace orders", report.SampledOrders, len(samples))
	}
	slices.SortFunc(paths, func(a, b *path) int { return cmp.Compare(a.getLatency(), b.getLatency()) })
	tail := paths[len(paths)*99/100:]
	report.TracedOrders = len(paths)
	report.addPhases(paths, len(tail), measureLimits(paths, samples))
	start := slices.MinFunc(generators, func(a, b *loadgen.Measurements) int { return a.Start.Compare(b.Start) }).Start
	end := slices.MaxFunc(generators, func(a, b *loadgen.Measurements) int { return a.End.Compare(b.End) }).End
	report.addUsage(buildWindows(samples, start, end), float64(countTransfers(generators))/end.Sub(start).Seconds())
	report.Tail = explainTail(paths, tail, samples, start)
	return report, nil
}

func countTransfers(generators []*loadgen.Measurements) (count uint64) {
	for _, generator := range generators {
		if series := generator.ByType[workload.Transfer]; series != nil {
			count += series.Latency.Count
		}
	}
	return count
}

func convertMilliseconds(duration time.Duration) float64 {
	return math.Round(duration.Seconds()*1e5) / 100
}

// getQuantile returns zero if sorted is empty.
func getQuantile(sorted []time.Duration, fraction float64) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[int(fraction*float64(len(sorted)))]
}

// phaseTotals accumulates one row of the report.
type phaseTotals struct {
	durations              []time.Duration
	sum, tailSum, limitSum time.Duration
}

func (t *phaseTotals) addOrder(duration, limit time.Duration, isInTail bool) {
	t.durations, t.sum, t.limitSum = append(t.durations, duration), t.sum+duration, t.limitSum+limit
	if isInTail {
		t.tailSum += duration
	}
}

func (t *phaseTotals) buildFigures(name string, orderCount, tailCount int) PhaseFigures {
	slices.Sort(t.durations)
	convertQuantile := func(fraction float64) float64 { return convertMilliseconds(getQuantile(t.durations, fraction)) }
	convertMean := func(sum time.Duration, count int) float64 { return convertMilliseconds(sum / time.Duration(count)) }
	return PhaseFigures{
		Name: name, OrderPercent: computeRatio(100*float64(len(t.durations)), float64(orderCount)),
		P50: convertQuantile(0.5), P90: convertQuantile(0.9), P99: convertQuantile(0.99),
		Mean: convertMean(t.sum, orderCount), TailMean: convertMean(t.tailSum, tailCount), Limit: convertMean(t.limitSum, orderCount),
	}
}

// addPhases expects paths in order of latency.
func (r *Report) addPhases(paths []*path, tailCount int, limits hardwareLimits) {
	byPhase, total := map[phase]*phaseTotals{}, new(phaseTotals)
	for index, current := range paths {
		isInTail, pathLimit := index >= len(paths)-tailCount, time.Duration(0)
		for _, span := range current.spans {
			if byPhase[span.phase] == nil {
				byPhase[span.phase] = new(phaseTotals)
			}
			limit := limits.computeLimit(current, span)
			byPhase[span.phase].addOrder(span.duration, limit, isInTail)
			pathLimit += limit
		}
		total.addOrder(current.getLatency(), pathLimit, isInTail)
	}
	for _, key := range slices.SortedFunc(maps.Keys(byPhase), comparePhases) {
		r.Phases = append(r.Phases, byPhase[key].buildFigures(key.String(), len(paths), tailCount))
	}
	r.Total = total.buildFigures("total", len(paths), tailCount)
	r.FastestSync, r.FastestMessage = convertMilliseconds(limits.sync), convertMilliseconds(limits.message)
}

func (r *Report) addUsage(windows []usageWindow, transfersPerSecond float64) {
	r.TransfersPerSecond, r.Machines, r.Replicas = computeRatio(transfersPerSecond, 1), listMachineUsage(windows), listBusiestReplicas(windows)
	var cores, usedCores float64
	for _, machine := range r.Machines {
		cores, usedCores = cores+machine.Cores, usedCores+machine.Cores*(machine.Computing+machine.Kernel)/100
	}
	r.CPUPerTransfer, r.CPULimit = computeRatio(1e6*usedCores, transfersPerSecond), computeRatio(cores*transfersPerSecond, usedCores)
}

func explainTail(paths, tail []*path, samples []Sample, start time.Time) Tail {
	countByInterval := map[time.Duration]int{}
	for _, current := range tail {
		countByInterval[current.order.Ready.Add(current.getLatency()/2).Time().Sub(start).Truncate(sampleInterval)]++
	}
	worst := slices.MaxFunc(slices.Sorted(maps.Keys(countByInterval)), func(a, b time.Duration) int { return countByInterval[a] - countByInterval[b] })
	result := Tail{
		Causes: listCauses(paths, tail), WorstSecond: worst.Seconds(), WorstPercent: computeRatio(100*float64(countByInterval[worst]), float64(len(tail))),
	}
	// An empty range selects the two samples around it.
	middle := start.Add(worst + sampleInterval/2)
	if machines := listMachineUsage(buildWindows(samples, middle, middle)); len(machines) > 0 {
		result.Machine = slices.MinFunc(machines, func(a, b MachineUsage) int { return cmp.Compare(a.Idle, b.Idle) })
	}
	return result
}

func listCauses(paths, tail []*path) (causes []Cause) {
	excess := map[phase]*[label.MaxLedgers]float64{}
	addMeans := func(group []*path, sign float64) {
		for _, current := range group {
			for _, span := range current.spans {
				if excess[span.phase] == nil {
					excess[span.phase] = new([label.MaxLedgers]float64)
				}
				excess[span.phase][span.ledger] += sign * span.duration.Seconds() / float64(len(group))
			}
		}
	}
	addMeans(tail, 1)
	addMeans(paths, -1)
	for key, byLedger := range excess {
		sum, highest := 0.0, slices.Max(byLedger[:])
		for _, seconds := range byLedger {
			sum += seconds
		}
		causes = append(causes, Cause{
			Phase: key.String(), Excess: computeRatio(1000*sum, 1),
			Ledger: label.LedgerID(slices.Index(byLedger[:], highest)), LedgerExcess: computeRatio(1000*highest, 1),
		})
	}
	slices.SortFunc(causes, func(a, b Cause) int { return cmp.Or(cmp.Compare(b.Excess, a.Excess), cmp.Compare(a.Phase, b.Phase)) })
	return causes[:min(len(causes), listedCauseCount)]
}
