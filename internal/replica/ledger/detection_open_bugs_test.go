package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

// formatMissedDisputes returns a script in which C misses the Disputes of two forgeries, one of B and one of secondForger.
func formatMissedDisputes(secondForger, firstLabel, secondLabel string) string {
	return fmt.Sprintf(`create-ledgers A B C D E F G dishonest=B,E mode=fast
		issue-receipts real ledger=A
		submit-order o1 transfer=real destination=D
		define-state first backing=A10 controller=B
		define-state second backing=A10 controller=%[1]s
		create-order f1 transfer=first destination=C
		create-order f2 transfer=second destination=C
		forge-message Export f1 from=B to=C label=%[2]s
		forge-message Export f2 from=%[1]s to=C label=%[3]s
		deliver-messages
		block-channels A>C
		advance-time 4s
		block-channels C>A
		submit-order s1 split=first@C outputs=part1:A10 destination=C mode=fast
		submit-order s2 split=second@C outputs=part2:A10 destination=C mode=fast
		unblock-channels A>C
		deliver-messages
		block-channels A>*`, secondForger, firstLabel, secondLabel)
}

// This requirement conflicts with that of TestDetectionLimits/two_forgers_name_an_honest_ledger.
func TestForgeryWithAThirdLabelAwaitsItsIssuer(t *testing.T) {
	output := newScript(t).runDirective(t, &datadriven.TestData{Input: formatMissedDisputes("B", "D", "F") + `
		define-state third backing=A10 controller=B
		create-order f3 transfer=third destination=C
		forge-message Export f3 from=B to=C label=G
		deliver-messages`})
	if strings.Contains(output, "C: Settled f3") {
		t.Errorf("the third forgery is settled:\n%s", output)
	}
}

func TestDetectionLimits(t *testing.T) {
	const forgery = `create-ledgers A B C D E dishonest=B mode=fast
		define-state fake backing=A10 controller=B
		create-order f1 transfer=fake destination=C
		forge-message Export f1 from=B to=C
		deliver-messages`
	for name, test := range map[string]struct{ script, expectedOutput string }{
		"two_forgers_name_an_honest_ledger": {formatMissedDisputes("E", "D", "D") + `
			submit-order o2 transfer=real destination=F
			deliver-messages
			submit-order o3 transfer=real destination=C
			deliver-messages`, "C: Settled o3"},
		"silent_forger": {forgery + `
			block-channels B>A
			advance-time 4s
			advance-time 30s`, "C: Disputed fake"},
		"forgery_moves_to_a_new_destination": {forgery + `
			block-channels A>C
			advance-time 4s
			submit-order o1 split=fake@C outputs=part:A10 destination=D mode=fast
			deliver-messages
			unblock-channels A>C
			deliver-messages`, "D: Disputed part"},
		"false_settle_of_a_retired_destination": {`create-ledgers A B dishonest=B mode=fast
			issue-receipts r1 ledger=A
			block-channels A>B
			submit-order o1 transfer=r1 destination=B
			forge-message Return o1 from=B to=A
			deliver-messages
			forge-message Settle o1 from=B to=A
			deliver-messages
			retire-ledgers B
			find-registration o1 ledger=A`, "A: o1 is abandoned"},
		"omitted_colluder": {`create-ledgers A B C D dishonest=B,C mode=fast
			define-state first backing=A10 controller=B
			create-order f1 transfer=first destination=C
			forge-message Export f1 from=B to=C
			deliver-messages
			create-order f2 transfer=first@C destination=D
			forge-message Export f2 from=C to=D
			deliver-messages
			read-receipts first@D`, "label={A,B,C,D}"},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "the output lacks", func(t *testing.T) {
				output := newScript(t).runDirective(t, &datadriven.TestData{Input: test.script})
				if !strings.Contains(output, test.expectedOutput) {
					t.Errorf("the output lacks %q:\n%s", test.expectedOutput, output)
				}
			})
		})
	}
}
