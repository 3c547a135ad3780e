package main

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
)

const (
	maxP99Milliseconds = 1000
	// minSavedFraction of the offered transfers must finish in the second half of a run, or else a backlog grows.
	minSavedFraction = 0.99
	// A search steps by searchStep until one rate has passed and one has failed, and then bisects to searchPrecision.
	searchStep, searchPrecision = 1.25, 1.06
	maxSearchRunCount           = 12
)

// searchFigures describe a search. The summary's load figures are those of HighestRate.
type searchFigures struct {
	HighestRate int `json:"highest_rate"`
	// LowestFailedRate is zero if every rate has passed.
	LowestFailedRate int             `json:"lowest_failed_rate"`
	P99ByRate        map[int]float64 `json:"p99_ms_by_rate"`
}

// selectNextRate records the result at rate, and returns zero once the search is complete.
func (s *searchFigures) selectNextRate(rate int, hasPassed bool) int {
	if hasPassed {
		s.HighestRate = rate
	} else {
		s.LowestFailedRate = rate
	}
	switch {
	case s.LowestFailedRate == 0:
		return int(float64(rate) * searchStep)
	case s.HighestRate == 0:
		return int(float64(rate) / searchStep)
	case float64(s.LowestFailedRate) <= float64(s.HighestRate)*searchPrecision:
		return 0
	}
	return (s.HighestRate + s.LowestFailedRate) / 2
}

func isSustained(report *loadgen.Report, measurements *loadgen.Measurements, rate, seconds int) bool {
	secondHalf := measurements.ComputeWindow(report.StartTime.Add(convertSeconds(seconds/2)), report.StartTime.Add(convertSeconds(seconds)))
	return report.TransferLatency.P99 <= maxP99Milliseconds && secondHalf.TransfersPerSecond >= minSavedFraction*float64(rate)
}

func runSearch(ctx context.Context, n *network, p parameters, result *summary) error {
	search := &searchFigures{P99ByRate: map[int]float64{}}
	result.Search = search
	for rate, runCount := p.rate, 0; rate > 0 && runCount < maxSearchRunCount; runCount++ {
		var trial summary
		output, err := n.runLoad(ctx, n.getNextWorkload(rate, p.seconds), &trial, nil)
		result.ReplicaExits += trial.ReplicaExits
		if err != nil {
			return fmt.Errorf("rate %d: %w", rate, err)
		}
		hasPassed := trial.ReplicaExits == 0 && isSustained(&output.report, &output.measurements, rate, p.seconds)
		log.Printf("search: rate %d saved %.0f/s at p99 %.0f ms; passed=%t", rate, trial.TransfersPerSecond, trial.Latency.P99, hasPassed)
		if hasPassed {
			result.loadFigures = trial.loadFigures
		}
		search.P99ByRate[rate] = trial.Latency.P99
		rate = search.selectNextRate(rate, hasPassed)
	}
	n.capacity = search.HighestRate
	if n.capacity == 0 {
		return errors.New("no rate has passed")
	}
	return nil
}
