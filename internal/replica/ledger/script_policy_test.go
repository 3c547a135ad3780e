package ledger_test

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

// scriptsThatNeedFast lists, by cause, the scripts whose subject is a receipt that was saved unconfirmed.
var scriptsThatNeedFast = map[string][]string{
	"an honest ledger must save a state that its issuer never confirms": {
		"backlog_restarts_silence_timeout", "backlogged_issuer", "edited_label", "fake_item_in_statement", "forged_id_upgrade",
		"id_squatting", "lies_under_require_confirmed", "moving_forgery", "probe_before_dispute", "taint", "theft",
		"unsound_holder_validates_history", "unsound_loop_erasure", "version_overflow", "false_dispute_blocks_no_split",
		"forgery_in_transit", "forgery_through_forger", "missed_dispute_delays_no_real_receipt", "issuer_with_false_return", "uncontradicted_issuer",
		"missed_disputes_of_two_forgers", "retired_issuer", "retired_source", "terms_dishonest_controller", "undone_fast_orders",
	},
	"a receipt must be saved while its Confirm is delayed": {
		"manual_endorsement", "retired_destination", "silent_source", "stalled_issuer", "undecided_order", "unresponsive_issuer", "withheld_statement",
	},
}

var outcomePattern = regexp.MustCompile(`(?m)^\w: (Settled|Refused|Rejected) \S+`)

func listOutcomes(output string) []string {
	return slices.Sorted(slices.Values(outcomePattern.FindAllString(output, -1)))
}

// TestScriptsUnderRequireConfirmed runs every script with that policy at all ledgers.
// Each must stay sound, and its orders must keep their outcomes unless it needs fast.
func TestScriptsUnderRequireConfirmed(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		for cause, names := range scriptsThatNeedFast {
			if slices.Contains(names, filepath.Base(path)) {
				t.Skip(cause)
			}
		}
		s := newScript(t)
		s.requiresConfirmed = true
		var actual, expected strings.Builder
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			actual.WriteString(s.runDirective(t, data))
			expected.WriteString(data.Expected)
			return data.Expected
		})
		if !slices.Equal(listOutcomes(actual.String()), listOutcomes(expected.String())) {
			t.Errorf("outcomes are %q, expected %q unless the script is in scriptsThatNeedFast",
				listOutcomes(actual.String()), listOutcomes(expected.String()))
		}
	})
}
