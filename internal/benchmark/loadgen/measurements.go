package loadgen

import (
	"time"

	"github.com/tevora-clearing/tessera/label"
)

// maxListedFailures limits Measurements.Failures.
const maxListedFailures = 20

// localTransfer is the operation type under which same-ledger transfers are
// measured. The type trace.Transfer has only cross-ledger ones.
const localTransfer = "local_transfer"

// Series holds the measurements of one group of timed operations.
type Series struct {
	Latency     Histogram     `json:"latency"`
	MaxLag      time.Duration `json:"max_lag_ns"`
	InputCount  int           `json:"input_count"`
	FailedCount int           `json:"failed_count"`
}

// sample describes one finished timed operation.
type sample struct {
	operationType       string
	source, destination label.LedgerID
	inputCount          int
	latency, lag        time.Duration
	isFailed            bool
	// order is nil unless the operation is sampled.
	order *SampledOrder
}

func (s *Series) addSample(added *sample) {
	s.MaxLag = max(s.MaxLag, added.lag)
	if added.isFailed {
		s.FailedCount++
		return
	}
	s.Latency.addDuration(added.latency)
	s.InputCount += added.inputCount
}

// SeriesMap holds one Series per key.
type SeriesMap[Key comparable] map[Key]*Series

func (m SeriesMap[Key]) getSeries(key Key) *Series {
	series := m[key]
	if series == nil {
		series = new(Series)
		m[key] = series
	}
	return series
}

func (s *Series) addSeries(other *Series) {
	s.Latency.addHistogram(&other.Latency)
	s.MaxLag = max(s.MaxLag, other.MaxLag)
	s.InputCount += other.InputCount
	s.FailedCount += other.FailedCount
}

// Measurements is the raw result of a run, in a form that can be summed over generators.
type Measurements struct {
	SetupDuration time.Duration `json:"setup_ns"`
	// Start is time 0 of the trace, and End is when the last timed operation finished.
	Start  time.Time         `json:"start"`
	End    time.Time         `json:"end"`
	ByType SeriesMap[string] `json:"by_type"`
	// ByLedger and BySecond hold cross-ledger transfers: under both of their
	// ledgers, and under the second in which they finished.
	ByLedger SeriesMap[int] `json:"by_ledger"`
	BySecond SeriesMap[int] `json:"by_second"`
	// With Options.ExcludedLedgers, Unrelated holds the transfers that avoid them, and
	// RelatedBySecond the others. MaxRelatedGap is the longest time in which none of the others finished.
	Unrelated       Series         `json:"unrelated"`
	RelatedBySecond SeriesMap[int] `json:"related_by_second"`
	MaxRelatedGap   time.Duration  `json:"max_related_gap_ns"`
	lastRelatedEnd  time.Time

	// CPUTime is that of the generator's process from Start to End.
	CPUTime time.Duration `json:"cpu_ns"`

	SampledOrders []*SampledOrder `json:"sampled_orders,omitempty"`

	RetryCounts      map[string]int `json:"retry_counts"`
	SetupRetryCounts map[string]int `json:"setup_retry_counts"`
	MaxLabelEntries  int            `json:"max_label_entries"`
	FailedCount      int            `json:"failed_count"`
	Failures         []string       `json:"failures"`
}

func newMeasurements() *Measurements {
	return &Measurements{
		ByType: SeriesMap[string]{}, ByLedger: SeriesMap[int]{}, BySecond: SeriesMap[int]{}, RelatedBySecond: SeriesMap[int]{},
		RetryCounts: map[string]int{}, SetupRetryCounts: map[string]int{}, Failures: []string{},
	}
}

func (m *Measurements) addSample(end time.Time, added *sample, excluded label.Set) {
	m.End = selectLater(m.End, end)
	m.ByType.getSeries(added.operationType).addSample(added)
	if added.source == added.destination {
		return
	}
	if added.order != nil && len(m.SampledOrders) < maxSampledOrders {
		m.SampledOrders = append(m.SampledOrders, added.order)
	}
	second := int(end.Sub(m.Start) / time.Second)
	m.ByLedger.getSeries(int(added.source)).addSample(added)
	m.ByLedger.getSeries(int(added.destination)).addSample(added)
	m.BySecond.getSeries(second).addSample(added)
	if excluded.Contains(added.source) || excluded.Contains(added.destination) {
		m.RelatedBySecond.getSeries(second).addSample(added)
		m.MaxRelatedGap = max(m.MaxRelatedGap, end.Sub(selectLater(m.Start, m.lastRelatedEnd)))
		m.lastRelatedEnd = selectLater(m.lastRelatedEnd, end)
	} else if !excluded.IsEmpty() {
		m.Unrelated.addSample(added)
	}
}

func (m *Measurements) addFailures(count int, descriptions ...string) {
	m.FailedCount += count
	m.Failures = append(m.Failures, descriptions[:min(len(descriptions), maxListedFailures-len(m.Failures))]...)
}

// addMeasurements adds other, which must not have started before m.
func (m *Measurements) addMeasurements(other *Measurements) {
	m.SetupDuration, m.End = max(m.SetupDuration, other.SetupDuration), selectLater(m.End, other.End)
	m.CPUTime += other.CPUTime
	m.MaxLabelEntries = max(m.MaxLabelEntries, other.MaxLabelEntries)
	m.addFailures(other.FailedCount, other.Failures...)
	for reason, count := range other.RetryCounts {
		m.RetryCounts[reason] += count
	}
	for reason, count := range other.SetupRetryCounts {
		m.SetupRetryCounts[reason] += count
	}
	for operationType := range other.ByType {
		m.ByType.getSeries(operationType).addSeries(other.ByType.getSeries(operationType))
	}
	for ledger := range other.ByLedger {
		m.ByLedger.getSeries(ledger).addSeries(other.ByLedger.getSeries(ledger))
	}
	for second := range other.BySecond {
		shifted := second + int(other.Start.Sub(m.Start)/time.Second)
		m.BySecond.getSeries(shifted).addSeries(other.BySecond.getSeries(second))
		if related := other.RelatedBySecond[second]; related != nil {
			m.RelatedBySecond.getSeries(shifted).addSeries(related)
		}
	}
	m.Unrelated.addSeries(&other.Unrelated)
	m.SampledOrders = append(m.SampledOrders, other.SampledOrders[:min(len(other.SampledOrders), maxSampledOrders-len(m.SampledOrders))]...)
	m.MaxRelatedGap = max(m.MaxRelatedGap, other.MaxRelatedGap)
}

func selectLater(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}
