package tracking

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

const orderTag = 1

// orderScript runs one order whose ledgers are the source S, the destination D, and the issuers A and B.
type orderScript struct {
	hosts           [4]*fakeHost
	faulty, retired label.Set
}

func startOrderScript(t *testing.T, operation *Operation) *orderScript {
	operation.Destination, operation.Context, operation.ExpiresAt = destinationLedger, t.Context(), startTime+lifetime
	var script orderScript
	for ledger := range label.LedgerID(len(script.hosts)) {
		host := newFakeHost(t, ledger, 0, 0)
		script.hosts[ledger] = host
		if operation.ListAwaitedIssuers().Contains(ledger) {
			host.AddRegistration(orderTag, operation)
		} else if ledger <= destinationLedger && operation.SettledHeight == 0 {
			host.AddOperation(orderTag, operation, label.NewSet(sourceLedger))
		}
	}
	return &script
}

// runStep takes a ledger's letter and what it does, such as "A:registered", and then lets some scans pass.
func (s *orderScript) runStep(step string) {
	ledger := label.LedgerID(strings.IndexByte("SDAB", step[0]))
	host, action := s.hosts[ledger], step[2:]
	kinds := map[string]message.EventKind{
		"settled": message.EventSettled, "refused": message.EventRefused, "rejected": message.EventRejected, "registered": message.EventRegistered,
	}
	switch action {
	case "faulty":
		s.faulty.Add(ledger)
	case "retired":
		s.retired.Add(ledger)
	case "down":
		host.IsLedgerDown = true
	case "abandoned", "pruned":
		for replica := range uint8(proof.ReplicaCount) {
			host.HandleNotFound(replica, &api.NotFound{Tag: orderTag, Covered: action == "abandoned"})
		}
	case "abandoned-at-two":
		host.HandleNotFound(0, &api.NotFound{Tag: orderTag, Covered: true})
		host.HandleNotFound(1, &api.NotFound{Tag: orderTag, Covered: true})
	case "invalid":
		for replica := range uint8(proof.ReplicaCount) {
			host.HandleError((replica+1)%proof.ReplicaCount, orderTag, ErrorPermanent, errScripted)
		}
	case "accepted":
		host.HandleAccepted(0, orderTag)
		host.HandleAccepted(1, orderTag)
	case "accepted-at-one":
		host.HandleAccepted(1, orderTag)
	default:
		host.HandleEvent(1, orderTag, [32]byte{}, kinds[action], storeNothing)
	}
	for _, host := range s.hosts {
		host.SetExcludedLedgers(s.faulty, s.retired)
		host.runFor(time.Second, ignoreEntry)
	}
}

func (s *orderScript) listResults() (results []Result) {
	for _, host := range s.hosts {
		results = append(results, host.results...)
	}
	return results
}

func TestOutcomeRule(t *testing.T) {
	const pending = Result(255)
	twoIssuers := label.NewSet(2, 3)
	for _, test := range []struct {
		issuers         label.Set
		cancelsOnOutage bool
		settledHeight   uint64
		dependsOn       label.Set
		// steps must give expected with the last one, and no result before it.
		steps    string
		expected Result
	}{
		{issuers: twoIssuers, steps: "D:settled A:registered B:registered", expected: Saved},
		{issuers: twoIssuers, steps: "A:registered B:registered D:settled", expected: Saved},
		{issuers: twoIssuers, steps: "D:settled A:registered B:accepted B:settled B:down", expected: pending},
		{issuers: twoIssuers, steps: "D:settled A:registered B:faulty", expected: Saved},
		{issuers: twoIssuers, steps: "A:retired B:faulty D:faulty D:settled", expected: Saved},
		{issuers: twoIssuers, steps: "A:invalid A:pruned B:abandoned D:refused", expected: Refused},
		{issuers: twoIssuers, steps: "S:rejected", expected: Refused},
		{issuers: twoIssuers, steps: "S:retired D:refused", expected: Refused},
		{issuers: twoIssuers, steps: "D:settled S:rejected A:registered B:registered", expected: Saved},
		{issuers: twoIssuers, steps: "A:pruned B:registered D:settled", expected: Pruned},
		{issuers: twoIssuers, steps: "D:settled A:abandoned B:abandoned", expected: pending},
		{issuers: label.NewSet(destinationLedger), steps: "D:settled", expected: Saved},
		{issuers: label.NewSet(destinationLedger, 2), steps: "D:settled A:registered", expected: Saved},
		{steps: "D:settled", expected: Saved},

		{issuers: twoIssuers, steps: "D:retired A:registered B:registered", expected: Saved},
		{issuers: twoIssuers, steps: "A:registered B:registered D:retired", expected: Saved},
		{issuers: twoIssuers, steps: "D:retired A:registered B:retired", expected: Saved},
		{issuers: twoIssuers, steps: "D:retired A:abandoned B:abandoned", expected: Abandoned},
		{issuers: twoIssuers, steps: "D:settled A:abandoned B:abandoned D:retired", expected: Abandoned},
		{issuers: twoIssuers, steps: "D:retired A:abandoned B:abandoned-at-two", expected: pending},
		{issuers: twoIssuers, steps: "D:retired A:abandoned B:pruned", expected: Pruned},
		{issuers: twoIssuers, steps: "D:retired A:registered B:abandoned", expected: HalfApplied},
		{issuers: twoIssuers, steps: "A:registered A:faulty B:retired D:retired", expected: Retired},
		{issuers: label.NewSet(destinationLedger), steps: "D:retired", expected: Retired},

		{issuers: label.NewSet(2), dependsOn: label.NewSet(sourceLedger), steps: "D:settled A:abandoned B:retired S:retired", expected: Abandoned},
		{issuers: label.NewSet(2), dependsOn: label.NewSet(sourceLedger), steps: "S:retired D:settled A:registered", expected: Saved},
		{issuers: label.NewSet(2), steps: "S:retired D:settled A:abandoned", expected: pending},

		{issuers: twoIssuers, cancelsOnOutage: true, steps: "A:down D:settled", expected: Canceled},

		{issuers: twoIssuers, settledHeight: 7, steps: "A:accepted B:accepted-at-one B:accepted", expected: Saved},
		{issuers: twoIssuers, settledHeight: 7, steps: "A:accepted D:retired", expected: Retired},
	} {
		script := startOrderScript(t, &Operation{Issuers: test.issuers, CancelsOnOutage: test.cancelsOnOutage, SettledHeight: test.settledHeight, DependsOn: test.dependsOn})
		for step := range strings.FieldsSeq(test.steps) {
			if results := script.listResults(); results != nil {
				t.Errorf("%s: results are %v before %s, expected none", test.steps, results, step)
			}
			script.runStep(step)
		}
		script.runStep("S:accepted")
		expected := slices.DeleteFunc([]Result{test.expected}, func(result Result) bool { return result == pending })
		if results := script.listResults(); !slices.Equal(results, expected) {
			t.Errorf("%s: results are %v, expected %v", test.steps, results, expected)
		}
	}
}

func TestRefusalCancelsTheWatchesOfRegistrations(t *testing.T) {
	script := startOrderScript(t, &Operation{Issuers: label.NewSet(2)})
	issuer := script.hosts[2]
	issuer.fullQueues = AllReplicas
	script.runStep("D:refused")
	issuer.fullQueues = 0
	issuer.runFor(2*maxIdleTime, ignoreEntry)
	expected := []sentEntry{{replica: 1, tag: orderTag, isWatch: true}, {replica: 1, tag: orderTag}}
	if !slices.Equal(issuer.entries, expected) || issuer.Len() != 0 {
		t.Errorf("entries are %v with %d trackers, expected a watch and its cancellation with 0", issuer.entries, issuer.Len())
	}
}
