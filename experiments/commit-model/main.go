// Command commit-model checks the commit protocol of rules version 4 with seeded random schedules.
//
//	go run . -count 300000            # exits with 1 on a violation
//	go run . -count 100000 -planted   # exits with 1 if a planted fault does not violate its invariant
//	go run . -seed 7 -trace -fault F  # prints one schedule
//
// The destination decides every order. With -issuer-decides, the only issuer of a default order does.
package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
)

var isIssuerDecider = flag.Bool("issuer-decides", false, "check the rejected design, in which the only issuer of a default order decides it")

// plantedFaults maps each fault to an invariant that it must violate.
var plantedFaults = map[string]string{
	// Rejected designs.
	"source_trusts_destination_alone":  "no_metal_lost",
	"one_of_several_issuers_decides":   "p1_one_controller",
	"saved_on_reservations":            "saved_is_final",
	"decider_waits_for_all_issuers":    "p5_independent_receipts_move",
	"destination_refuses_any_conflict": "no_metal_lost",
	"destination_checks_deadline":      "p5_never_half_applied",
	"issuer_retains_no_settlement":     "p5_never_half_applied",
	"fast_sale_of_several_issuers":     "p5_never_half_applied",
	"path_is_not_signed":               "refused_is_final",
	// Omitted rules.
	"saved_without_destination":         "p1_saved_only_if_persisted",
	"source_trusts_decider_alone":       "p1_at_source_until_persisted",
	"endorsement_needs_no_confirmation": "p1_one_controller",
	"label_omits_source":                "p2_label_lists_controllers",
	"restored_label_omits_decider":      "p2_clean_label_is_genuine",
	"label_keeps_duplicates":            "p3_label_bounded",
	"destination_keeps_no_arrivals":     "p4_causal_reads",
	"return_replaces_later_arrival":     "p4_causal_reads",
	"source_restores_at_seal":           "p5_never_half_applied",
	"issuer_returns_at_seal":            "p5_never_half_applied",
	"recovery_is_not_forwarded":         "p5_never_half_applied",
	"recovery_needs_no_retirement":      "refused_is_final",
	"cancel_after_deadline":             "refused_is_final",
	"decision_ignores_channel_clock":    "no_false_evidence",
	"source_exports_unconfirmed":        "no_metal_lost",
	"slot_ignores_issuers":              "no_metal_lost",
	"decider_ignores_announcements":     "p5_never_half_applied",
	"issuer_ignores_signature":          "conditions_enforced",
	"settle_overrides_veto":             "conditions_enforced",
	"arrival_replaces_confirmed_record": "controller_is_final",
	"decider_sends_no_forget":           "records_released",
}

// issuerDeciderFaults remove rules that only -issuer-decides needs.
var issuerDeciderFaults = []string{
	"decider_ignores_announcements", "destination_checks_deadline", "destination_keeps_no_arrivals", "destination_refuses_any_conflict",
	"one_of_several_issuers_decides", "path_is_not_signed", "source_restores_at_seal", "source_trusts_decider_alone", "source_trusts_destination_alone",
}

// runSchedules returns the seeds that violate each invariant, and the sums of all counters.
func runSchedules(fault string, firstSeed, count uint64) (violations map[string][]uint64, counters map[string]int) {
	violations, counters = map[string][]uint64{}, map[string]int{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	workerCount := uint64(runtime.GOMAXPROCS(0))
	for worker := range workerCount {
		group.Go(func() {
			for seed := firstSeed + worker; seed < firstSeed+count; seed += workerCount {
				world := runSchedule(seed, fault, false)
				mutex.Lock()
				for name := range world.violations {
					violations[name] = append(violations[name], seed)
				}
				for name, value := range world.counters {
					counters[name] += value
				}
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	return violations, counters
}

// findPlantedFault runs batches of schedules until fault violates its invariant or maxCount is reached.
func findPlantedFault(fault string, maxCount uint64) bool {
	const batchSize = 1000
	for firstSeed := uint64(0); firstSeed < maxCount; firstSeed += batchSize {
		if violations, _ := runSchedules(fault, firstSeed, batchSize); len(violations[plantedFaults[fault]]) > 0 {
			fmt.Printf("%-34s violates %-29s at seed %d\n", fault, plantedFaults[fault], slices.Min(violations[plantedFaults[fault]]))
			return true
		}
	}
	fmt.Printf("%-34s does NOT violate %s in %d schedules\n", fault, plantedFaults[fault], maxCount)
	return false
}

func main() {
	count := flag.Uint64("count", 10000, "number of schedules")
	seed := flag.Uint64("seed", 0, "first seed")
	fault := flag.String("fault", "", "name of one planted fault to enable")
	isPlanted := flag.Bool("planted", false, "search for each planted fault in up to -count schedules")
	isTraced := flag.Bool("trace", false, "print the schedule of -seed")
	flag.Parse()
	faults, hasFailed := slices.Sorted(maps.Keys(plantedFaults)), false
	switch {
	case *fault != "" && plantedFaults[*fault] == "":
		fmt.Fprintf(os.Stderr, "unknown -fault %q; expected one of %v\n", *fault, faults)
		os.Exit(2)
	case *isTraced:
		hasFailed = len(runSchedule(*seed, *fault, true).violations) > 0
	case *isPlanted:
		for _, name := range faults {
			if *isIssuerDecider || !slices.Contains(issuerDeciderFaults, name) {
				hasFailed = !findPlantedFault(name, *count) || hasFailed
			}
		}
	default:
		violations, counters := runSchedules(*fault, *seed, *count)
		for _, name := range slices.Sorted(maps.Keys(counters)) {
			fmt.Printf("%-42s %d\n", name, counters[name])
		}
		for _, name := range slices.Sorted(maps.Keys(violations)) {
			fmt.Printf("VIOLATION %s in %d schedules, first at seed %d\n", name, len(violations[name]), slices.Min(violations[name]))
		}
		hasFailed = len(violations) > 0
	}
	if hasFailed {
		os.Exit(1)
	}
}
