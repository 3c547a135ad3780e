package ledger_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// TestScripts runs the scenarios in testdata/scripts. A "run" directive has one
// command per line, and its output lists the events and reads in order. Ledgers
// are named A, B, C and so on. Pass -rewrite to regenerate the output.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, newScript(t).runDirective)
	})
}

func newScript(t *testing.T) *script {
	return &script{network: &network{t: t}}
}

func (s *script) runDirective(t *testing.T, data *datadriven.TestData) string {
	s.text.Reset()
	for line := range strings.Lines(data.Input) {
		if fields := strings.Fields(line); fields[0] != "#" {
			s.runCommand(fields[0], parseArguments(t, fields[1:]))
		}
	}
	return s.text.String()
}

type script struct {
	*network
	text       strings.Builder
	policies   []proof.Policies
	names      map[any]string // of receipt IDs, request IDs and owner keys
	receiptIDs map[string]receipt.ID
	states     map[string]receipt.State // captured or invented
	orders     map[string]*testOrder
	outcomes   map[outcomeKey][]byte
	// requiresConfirmed gives every created ledger that policy.
	requiresConfirmed bool
	// mode is that of the orders that name none and allow it.
	mode string
	// isRetiring hides the acknowledgements of the authority's requests.
	isRetiring bool
}

var scriptCommands = map[string]func(*script, *arguments){
	"create-ledgers":    (*script).createLedgers,
	"configure-ledger":  (*script).configureLedger,
	"block-channels":    func(s *script, a *arguments) { s.setBlocked(a, true) },
	"unblock-channels":  func(s *script, a *arguments) { s.setBlocked(a, false) },
	"deliver-messages":  (*script).runDelivery,
	"discard-messages":  func(s *script, a *arguments) { delete(s.queues, route{a.getLedger("from"), a.getLedger("to")}) },
	"advance-time":      (*script).runTimers,
	"issue-receipts":    (*script).issueReceipts,
	"redeem-receipt":    (*script).redeemReceipt,
	"endorse-receipts":  func(s *script, a *arguments) { s.submitReceiptIDs(message.RequestEndorse, a) },
	"submit-read":       func(s *script, a *arguments) { s.submitReceiptIDs(message.RequestRead, a) },
	"declare-faulty":    (*script).declareFaulty,
	"admit-ledger":      (*script).admitLedger,
	"update-manifest":   (*script).updateManifest,
	"migrate-warrants":  (*script).migrateWarrants,
	"accept-gaps":       (*script).acceptWarrantGaps,
	"change-keys":       (*script).changeKeys,
	"set-policy":        (*script).setPolicy,
	"define-state":      (*script).defineState,
	"create-order":      (*script).createOrder,
	"submit-order":      (*script).submitNamedOrder,
	"forge-message":     (*script).forgeMessage,
	"relay-statement":   (*script).relayStatement,
	"read-receipts":     (*script).printReceipts,
	"count-records":     (*script).printRecordCounts,
	"list-pending-work": (*script).printPendingWork,
	"check-detection":   func(s *script, _ *arguments) { s.requireNoError(s.checker.CheckDetection(s.honest)) },

	"upgrade-ledgers":      func(s *script, _ *arguments) { s.upgradeLedgers() },
	"cancel-order":         (*script).cancelOrder,
	"suspend-owner":        (*script).suspendOwner,
	"replace-key":          (*script).replaceKey,
	"list-holdings":        (*script).printHoldings,
	"find-registration":    (*script).printRegistration,
	"list-registry":        (*script).printRegistry,
	"seal-ledger":          (*script).sealNamedLedger,
	"retire-ledgers":       (*script).retireNamedLedgers,
	"submit-contradiction": (*script).submitContradiction,
}

func (s *script) runCommand(name string, a *arguments) {
	command, found := scriptCommands[name]
	if !found {
		s.t.Fatalf("unknown command %q", name)
	}
	command(s, a)
	for option := range a.options {
		if !a.usedOptions[option] {
			s.t.Fatalf("command %s does not use option %q", name, option)
		}
	}
}

// arguments holds a command's positional values and name=value options.
type arguments struct {
	t           testing.TB
	values      []string
	options     map[string]string
	usedOptions map[string]bool
}

func parseArguments(t testing.TB, fields []string) *arguments {
	a := &arguments{t: t, options: map[string]string{}, usedOptions: map[string]bool{}}
	for _, field := range fields {
		if name, value, isOption := strings.Cut(field, "="); isOption {
			a.options[name] = value
		} else {
			a.values = append(a.values, field)
		}
	}
	return a
}

func (a *arguments) getString(name, defaultValue string) string {
	a.usedOptions[name] = true
	if value, found := a.options[name]; found {
		return value
	}
	return defaultValue
}

func (a *arguments) getBool(name string) bool { return a.getString(name, "") == "true" }

func (a *arguments) getList(name string) []string {
	return strings.FieldsFunc(a.getString(name, ""), func(character rune) bool { return character == ',' })
}

func (a *arguments) getInteger(name string, defaultValue uint64) uint64 {
	return a.parseInteger(a.getString(name, fmt.Sprint(defaultValue)))
}

func (a *arguments) parseInteger(text string) uint64 {
	value, err := strconv.ParseUint(text, 0, 64)
	if err != nil {
		a.t.Fatal(err)
	}
	return value
}

func (a *arguments) parseDuration(text string) time.Duration {
	value, err := time.ParseDuration(text)
	if err != nil {
		a.t.Fatal(err)
	}
	return value
}

func (a *arguments) getLedger(name string) label.LedgerID { return parseLedger(a.getString(name, "")) }

func (a *arguments) getLedgers(name string) (ledgers label.Set) {
	for _, value := range a.getList(name) {
		ledgers.Add(parseLedger(value))
	}
	return ledgers
}

func parseLedger(name string) label.LedgerID { return label.LedgerID(name[0] - 'A') }

// createLedgers replaces the previous network of the script.
func (s *script) createLedgers(a *arguments) {
	s.policies, s.names, s.receiptIDs = nil, map[any]string{}, map[string]receipt.ID{}
	s.states, s.orders = map[string]receipt.State{}, map[string]*testOrder{}
	for id := range label.NewRangeSet(len(a.values)).All() {
		s.policies = append(s.policies, proof.Policies{
			ManualEndorsement: a.getLedgers("manual").Contains(id),
			RequireConfirmed:  a.getLedgers("require-confirmed").Contains(id) || s.requiresConfirmed,
		})
	}
	s.network = newNetwork(s.t, s.policies, a.getLedgers("dishonest"), int(a.getInteger("memory-bytes", 0)))
	for _, created := range s.nodes {
		created.rulesVersion = uint8(a.getInteger("rules-version", uint64(ledger.LatestRulesVersion)))
	}
	s.mode = a.getString("mode", "confirmed")
	s.onEvent, s.outcomes = s.handleEvent, map[outcomeKey][]byte{}
}

func (s *script) configureLedger(a *arguments) {
	target := s.nodes[parseLedger(a.values[0])]
	target.clockOffset, target.unresponsive = a.parseDuration(a.getString("clock-offset", "0s")), a.getLedgers("unresponsive")
	target.rulesVersion = uint8(a.getInteger("rules-version", uint64(target.rulesVersion)))
}

// setBlocked takes channels such as A>B, in which * stands for every ledger.
func (s *script) setBlocked(a *arguments, isBlocked bool) {
	expand := func(name string) label.Set {
		if name == "*" {
			return label.NewRangeSet(len(s.nodes))
		}
		return label.NewSet(parseLedger(name))
	}
	for _, value := range a.values {
		senders, receivers, _ := strings.Cut(value, ">")
		for from := range expand(senders).All() {
			for to := range expand(receivers).All() {
				s.blocked[route{from, to}] = isBlocked
			}
		}
	}
}

func (s *script) runDelivery(a *arguments) {
	if previous := s.onMessage; a.getBool("trace") {
		s.onMessage = s.printMessage
		defer func() { s.onMessage = previous }()
	}
	s.deliverMessages()
}

func (s *script) runTimers(a *arguments) {
	s.advanceTime(a.parseDuration(a.values[0]), a.getLedgers("stalled"), s.deliverMessages)
}
