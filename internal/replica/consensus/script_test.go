package consensus

import (
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tevora-clearing/tessera/proof"
)

// TestScripts runs testdata/scripts. The input of a "run" directive is one
// command per line; see runCommand. Its output is what the commands print,
// followed by the state of each replica.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		var options Options
		if strings.Contains(path, "partial_") {
			options.PartialCheckBytes = 1
		}
		s := &script{cluster: newClusterWithOptions(t, options), backups: map[*node]*memoryLog{}}
		s.runFor(0, s.isBlocked)
		s.onSend = func(sent envelope) { s.sent = append(s.sent, sent) }
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			s.output.Reset()
			s.directiveStart = len(s.sent)
			for line := range strings.Lines(data.Input) {
				name, arguments, err := datadriven.ParseLine(strings.TrimSpace(line))
				if err != nil {
					t.Fatal(err)
				}
				s.runCommand(name, arguments)
				s.runFor(0, s.isBlocked)
			}
			for _, n := range s.nodes {
				s.printLine("%d: %s", n.index, n.describe())
			}
			return s.output.String()
		})
	})
}

type script struct {
	*cluster
	filters        []arguments
	sent           []envelope
	directiveStart int // index in sent
	backups        map[*node]*memoryLog
	output         strings.Builder
}

type arguments []datadriven.CmdArg

func (a arguments) getValues(key string) []string {
	for _, argument := range a {
		if argument.Key == key {
			return argument.Vals
		}
	}
	return nil
}

func (a arguments) getText(key string) string { return strings.Join(a.getValues(key), " ") }

func (a arguments) getNumber(key string) uint64 {
	number, _ := strconv.ParseUint(a.getText(key), 10, 64)
	return number
}

func (a arguments) getDuration(key string) time.Duration {
	duration, _ := time.ParseDuration(a.getText(key))
	return duration
}

// matches applies the optional arguments from, to, kind and height.
func (a arguments) matches(sent envelope) bool {
	allows := func(key string, value any) bool {
		return a.getValues(key) == nil || slices.Contains(a.getValues(key), fmt.Sprint(value))
	}
	return allows("from", sent.from.index) && allows("to", sent.to.index) && allows("kind", getKindName(sent.message)) &&
		allows("height", getMessageHeight(sent.message))
}

// getMessageHeight returns 0 for a message that is not about one block.
func getMessageHeight(message Message) uint64 {
	switch message := message.(type) {
	case *Proposal:
		return message.Block.Height
	case *Prepare:
		return message.Height
	case *Lock:
		return message.Height
	case *Vote:
		return message.Height
	case *Commit:
		return message.Header.Height
	}
	return 0
}

func getKindName(message Message) string {
	if message.kind() == kindPartialPrepare {
		return "PartialPrepare"
	}
	return reflect.TypeOf(message).Elem().Name()
}

func (s *script) isBlocked(sent envelope) bool {
	return slices.ContainsFunc(s.filters, func(filter arguments) bool { return filter.matches(sent) })
}

func (s *script) printLine(format string, values ...any) {
	fmt.Fprintf(&s.output, format+"\n", values...)
}

// runCommand runs a command of the whole ledger, or one of runNodeCommand on
// each replica whose index is an argument.
func (s *script) runCommand(name string, a arguments) {
	switch name {
	case "block":
		s.filters = append(s.filters, a)
	case "permit-fork":
		clear(s.headers)
	case "unblock":
		s.filters = nil
	case "wait":
		s.runFor(a.getDuration("for"), s.isBlocked)
	case "replay": // Delivers earlier messages again.
		for _, sent := range s.sent {
			if a.matches(sent) {
				s.queue = append(s.queue, sent)
			}
		}
	case "print-sent": // Counts this directive's messages by sender.
		var counts [4]int
		for _, sent := range s.sent[s.directiveStart:] {
			if a.matches(sent) {
				counts[sent.from.index]++
			}
		}
		s.printLine("sent %s: %v", a.getText("kind"), counts)
	case "print-counter":
		var counts [4]uint64
		for _, n := range s.nodes {
			if n.core != nil {
				counts[n.index] = reflect.ValueOf(n.core.Counters()).FieldByName(a.getText("name")).Uint()
			}
		}
		s.printLine("%s: %v", a.getText("name"), counts)
	case "print-cost": // Since the last print-cost.
		var counts [4]int
		for _, n := range s.nodes {
			counts[n.index], n.log.syncCount = n.log.syncCount, 0
		}
		s.printLine("syncs: %v, signatures verified: %d", counts, s.verifiedCount)
		s.verifiedCount = 0
	case "rebuild": // Rebuilds the replicas "lost" from the two others.
		s.rebuildReplicas(a.getValues("lost"))
	default:
		for _, argument := range a {
			if index, err := strconv.Atoi(argument.Key); err == nil {
				s.runNodeCommand(name, s.nodes[index], a)
				s.nodes[index].tick()
			}
		}
	}
}

func (s *script) runNodeCommand(name string, n *node, a arguments) {
	switch name {
	case "submit":
		n.application.addInput(a.getText("input"), n.readClock())
	case "start":
		n.start()
	case "kill":
		n.core = nil
	case "disconnect":
		n.core.HandleDisconnect(uint8(a.getNumber("from")))
	case "cut-power":
		n.cutPower(0)
	case "wipe":
		n.core, n.log = nil, &memoryLog{}
	case "recreate-disk":
		n.core, n.log, n.marks = nil, &memoryLog{records: []logRecord{{state: GenesisState()}}}, memoryMarks{}
	case "deny-join": // The node lies that replica "of" has never joined.
		n.core.state.Unjoined |= 1 << a.getNumber("of")
	case "back-up":
		s.backups[n] = n.log.clone()
	case "roll-back": // Restores a snapshot of the whole machine, which the mark cannot detect.
		n.core, n.log, n.marks = nil, s.backups[n].clone(), memoryMarks{}
	case "roll-back-directory":
		n.core, n.log = nil, s.backups[n].clone()
	case "lose-last-lock": // The disk destroys the last record with a lock and all after it, as if they were a torn tail.
		n.core = nil
		for isLock := false; !isLock; n.log.records = n.log.records[:len(n.log.records)-1] {
			isLock = n.log.records[len(n.log.records)-1].lock != nil
		}
	case "hold-tasks", "release-tasks":
		n.holdsStageTasks = name == "hold-tasks"
	case "unbind-mark":
		n.core, n.marks.bindingErr = nil, errors.New("it was copied")
	case "adopt":
		if err := n.adoptDisk(); err != nil {
			s.printLine("%d: %v", n.index, err)
		}
	case "fail-sync":
		n.log.syncErr = errors.New("no space left on device")
	case "repair-sync":
		n.log.syncErr = nil
	case "prune":
		n.log.firstHeight = n.core.CommittedHeight()
	case "print-needs-snapshot":
		s.printLine("%d needs a snapshot: %t", n.index, n.core.NeedsSnapshot())
	case "install-snapshot":
		source := s.nodes[a.getNumber("from")]
		n.core.RevertExecution()
		state := n.log.State()
		disk, _ := ReadDisk(n.log, *source.core.committed)
		n.log.records = slices.DeleteFunc(slices.Clone(source.log.records), func(r logRecord) bool { return r.state != nil })
		if disk.Lock != nil {
			n.log.AppendLockedBlocks(disk.CommittedHeight+1, encodeBlocks(disk.LockedBlocks), disk.Lock.AppendTo(nil))
		}
		n.log.AppendState(state)
		n.application.payloads = slices.Clone(source.application.payloads)
		n.application.headers = []proof.Header{source.core.committed.Header}
		n.core.InstallSnapshot(n.readClock(), *source.core.committed)
	case "corrupt-state":
		n.application.isCorrupt = true
	case "skip-checks":
		n.isLiar, n.application.skipsChecks = true, true
	case "set-clock":
		n.clockOffset = a.getDuration("offset")
	case "print-ready":
		s.printLine("%d ready: %v", n.index, n.core.CheckReady())
	case "show-certificate": // Another ledger presents the last certificate.
		for _, sent := range slices.Backward(s.sent) {
			if commit, isCommit := sent.message.(*Commit); isCommit {
				n.core.HandleCertificate(n.readClock(), commit.CertifiedHeader)
				break
			}
		}
	case "forge-proposal":
		s.forgeProposal(n, a)
	case "forge-partial-lock":
		s.forgePartialLock(n)
	default:
		s.t.Fatalf("unknown command %q", name)
	}
}

// forgeProposal makes liar propose any block at the receivers' next height or, with "extend",
// after their last block. With "repeat", it is the earlier proposal that has the input. It
// attaches its own report without a lock, and the first report of that view of
// each replica in the argument "reports".
func (s *script) forgeProposal(liar *node, a arguments) {
	liar.isLiar = true
	for _, receiver := range s.nodes {
		if !slices.Contains(a.getValues("to"), fmt.Sprint(receiver.index)) {
			continue
		}
		core, view := receiver.core, a.getNumber("view")
		block := &Block{Height: core.getNextHeight(), Parent: core.getCommittedBlockHash(), Time: liar.readClock().Wall, Payload: []byte(a.getText("input"))}
		if a.getText("extend") != "" {
			block.Height = core.getProposalHeight()
			block.Parent, _ = core.getChainEnd()
		}
		for _, sent := range s.sent {
			if earlier, isProposal := sent.message.(*Proposal); isProposal && string(earlier.Block.Payload) == a.getText("repeat") && len(earlier.Block.Payload) > 0 {
				block = earlier.Block
			}
		}
		signed := newReplicaSigner(liar.index).Sign(core.domain.ReportDigest(view, core.CommittedHeight(), nil))
		proposal := &Proposal{View: view, Parent: core.committed, Block: block, Reports: []SignedReport{{Signer: liar.index, Signature: signed}}}
		for _, signer := range a.getValues("reports") {
			first := slices.IndexFunc(s.sent, func(sent envelope) bool {
				report, isReport := sent.message.(*Report)
				return isReport && report.View == view && fmt.Sprint(sent.from.index) == signer
			})
			proposal.Reports = append(proposal.Reports, s.sent[first].message.(*Report).Signed)
		}
		liar.Send(receiver.index, EncodeFrame(0, proposal))
	}
}

// forgePartialLock makes liar complete this directive's partial prepares with its own, and send them as a lock.
func (s *script) forgePartialLock(liar *node) {
	lock := &Lock{IsPartial: true}
	for _, sent := range s.sent[s.directiveStart:] {
		switch message := sent.message.(type) {
		case *Proposal:
			lock.Height, lock.BlockHash, lock.Prepares.View = message.Block.Height, message.Block.Hash(), message.View
		case *Prepare:
			lock.Prepares.AddSignature(sent.from.index, message.Signature)
		}
	}
	digest := liar.core.domain.PartialPrepareDigest(lock.View(), lock.Height, lock.BlockHash)
	lock.Prepares.AddSignature(liar.index, newReplicaSigner(liar.index).Sign(digest))
	liar.core.broadcastMessage(lock)
}

func (s *script) rebuildReplicas(lostIndexes []string) {
	var lost, intact []*node
	for _, n := range s.nodes {
		if slices.Contains(lostIndexes, fmt.Sprint(n.index)) {
			lost = append(lost, n)
		} else {
			intact = append(intact, n)
		}
	}
	if err := rebuildNodes(intact, lost); err != nil {
		s.printLine("rebuild: %v", err)
	}
}

var hashPattern = regexp.MustCompile(`[0-9a-f]{64}`)

func (n *node) describe() string {
	if n.core == nil {
		return "stopped"
	}
	if n.err != nil {
		return "halted: " + hashPattern.ReplaceAllString(n.err.Error(), "HASH")
	}
	text := fmt.Sprintf("view=%d blocks=%q", n.core.View(), n.application.payloads)
	if n.core.lock != nil {
		var payloads []string
		for _, block := range n.core.lockedBlocks {
			payloads = append(payloads, strconv.Quote(string(block.Payload)))
		}
		text += fmt.Sprintf(" lock=%s@%d", strings.Join(payloads, ","), n.core.lock.View())
	}
	if n.core.hasTimedOut() {
		text += " timed-out"
	}
	if n.core.IsRecovering() {
		text += " recovering"
	} else if !n.core.CanServeReads() {
		text += " starting"
	}
	return text
}
