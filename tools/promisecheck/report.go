package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

const maxPrintedViolationsPerRule = 10

type rule string

const (
	ruleSingleControl rule = "single_control"
	ruleCompleteLabel rule = "complete_label"
	ruleBoundedLabel  rule = "bounded_label"
	ruleFreshRead     rule = "fresh_read"
	ruleAtomicity     rule = "atomicity"
	ruleProgress      rule = "progress"
	ruleIsolation     rule = "isolation"
	ruleSearch        rule = "search"
	ruleUnverified    rule = "unverified"
	ruleFinalOutcome  rule = "final_outcome"
	ruleTaint         rule = "taint"
	ruleListing       rule = "listing"
	ruleStatement     rule = "statement"
	ruleHistory       rule = "history"
	ruleFeed          rule = "feed"
	ruleReconcile     rule = "reconcile"
	ruleRetirement    rule = "retirement"
	ruleOpenOrder     rule = "open_order"
	ruleRegistration  rule = "registration"
	ruleFastOrder     rule = "fast_order"
	ruleCancellation  rule = "cancellation"
	ruleNoDispute     rule = "no_dispute"
	ruleOrderTerms    rule = "order_terms"
	ruleUniqueWarrant rule = "unique_warrant"
	ruleIdempotency   rule = "idempotency"
	rulePolicy        rule = "policy"
	ruleOldDisk       rule = "old_disk"
	ruleOverload      rule = "overload"
	ruleRetention     rule = "retention"
	ruleCompaction    rule = "compaction"
	ruleSigners       rule = "signers"
	ruleLock          rule = "lock"
	ruleThreshold     rule = "threshold"
	ruleFreeze        rule = "freeze"
	ruleHolderSale    rule = "holder_sale"
	rulePayment       rule = "payment"
	ruleCashIssuer    rule = "cash_issuer"
	ruleInterface     rule = "interface"
)

type violation struct {
	rule rule
	text string
}

// report is the result of checking a record. The zero value is empty.
type report struct {
	violations  []violation
	checkCounts map[rule]int
}

// require counts one check of a rule. Callers skip it where the rule does not apply.
func (r *report) require(condition bool, checked rule, recorded *call, format string, arguments ...any) bool {
	if r.checkCounts == nil {
		r.checkCounts = map[rule]int{}
	}
	r.checkCounts[checked]++
	if !condition {
		prefix := fmt.Sprintf("%s at ledger %d with start %d: ", recorded.formatName(), recorded.Ledger, recorded.Start)
		r.violations = append(r.violations, violation{checked, prefix + fmt.Sprintf(format, arguments...)})
	}
	return condition
}

// checkCoverage returns an error for each of the expected rules that was never checked.
func (r *report) checkCoverage(expected []rule) (err error) {
	for _, name := range expected {
		if r.checkCounts[name] == 0 {
			err = errors.Join(err, fmt.Errorf("rule %s was checked 0 times", name))
		}
	}
	return err
}

func (r *report) printResults() {
	violationCounts := map[rule]int{}
	for _, found := range r.violations {
		violationCounts[found.rule]++
		if violationCounts[found.rule] <= maxPrintedViolationsPerRule {
			fmt.Printf("%s: %s\n", found.rule, found.text)
		}
	}
	fmt.Printf("%-16s %10s %10s\n", "rule", "checks", "violations")
	for _, name := range slices.Sorted(maps.Keys(r.checkCounts)) {
		fmt.Printf("%-16s %10d %10d\n", name, r.checkCounts[name], violationCounts[name])
	}
}
