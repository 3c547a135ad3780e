package sim

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

var forgerySeedCount = flag.Uint64("forgery-seeds", 12, "number of seeds of TestForgedSignatureSeeds")

const (
	forgedRequestCount  = 8
	forgedOwnerCount    = 16
	theftCount          = 12
	liarRestartInterval = 300 * time.Millisecond
)

// skippingVerifier reports every signature as valid while skipsChecks is set.
type skippingVerifier struct{ skipsChecks bool }

func (v *skippingVerifier) VerifyBatch(items []signing.Item, valid []bool) {
	symbolic.Verifier{}.VerifyBatch(items, valid)
	for index := range items {
		valid[index] = valid[index] || v.skipsChecks
	}
}

// forgeryRun has a dishonest ledger that exports with invalid signatures. In each other ledger, the liar
// proposes forged requests, prepares without checks, and votes for the result that valid signatures would have.
type forgeryRun struct {
	*dishonestNetwork
	verifiers map[proof.ReplicaID]*skippingVerifier
	forgedIDs map[receipt.OrderID]label.LedgerID
}

func TestForgedSignatureSeeds(t *testing.T) {
	summary := runAndReportSeeds(t, runForgerySeed, *forgerySeedCount)
	for _, name := range []string{"forgery.DivergedLiars", "consensus.ProposalsWithInvalidData", "consensus.VotesWithPartialLock"} {
		if summary.PassedCount >= 12 && summary.Coverage[name] == 0 {
			t.Errorf("%s is 0 in %d seeds, expected at least 1", name, summary.PassedCount)
		}
	}
}

func runForgerySeed(seed uint64, trace io.Writer) (coverage Coverage, err error) {
	defer convertPanic(seed, &err)
	r, options := &forgeryRun{verifiers: map[proof.ReplicaID]*skippingVerifier{}, forgedIDs: map[receipt.OrderID]label.LedgerID{}}, drawOptions(FirstWindowSeed+seed)
	options.Trace, options.Replica.Consensus.PartialCheckBytes, options.Liars = trace, 1, map[proof.ReplicaID]byzantine.Behavior{}
	for ledger := label.LedgerID(1); ledger < dishonestLedgerCount; ledger++ {
		id := proof.ReplicaID{Ledger: ledger, Index: uint8((seed + uint64(ledger)) % proof.ReplicaCount)}
		options.Liars[id] = []byzantine.Behavior{byzantine.HideLocks, byzantine.Withhold, byzantine.Equivocate}[(seed/proof.ReplicaCount+uint64(ledger))%3]
		r.verifiers[id] = &skippingVerifier{skipsChecks: true}
	}
	options.ConfigureReplica = func(node *Node, config *replica.Config, host replica.Host) replica.Host {
		if verifier := r.verifiers[node.ID]; verifier != nil && node.Behavior != 0 {
			config.Verifier, node.ExpectedError = verifier, consensus.ErrDiverged
		}
		return host
	}
	var targets []target
	r.dishonestNetwork, targets = startDishonestRun(options, label.NewSet(0))
	defer r.Close()
	r.scheduleActions(theftCount, func() { r.submitLieOfKind(byzantine.Theft, 0, r.drawMember(r.honest)) })
	for _, t := range targets {
		r.scheduleActions(forgedRequestCount, func() { r.sendForgedRequest(t.liar) })
		r.restartAfterDivergence(t.liar)
	}
	if r.runFaultPhase(targets) == nil {
		r.checkForgedRequests()
	}
	return r.Coverage, r.Err()
}

// restartAfterDivergence lets liar check signatures for one interval, in which it passes the block that has halted it.
func (r *forgeryRun) restartAfterDivergence(liar *Node) {
	hasDiverged := !liar.IsRunning() && errors.Is(liar.Err, consensus.ErrDiverged)
	r.Coverage.CountIf("forgery.DivergedLiars", hasDiverged)
	r.verifiers[liar.ID].skipsChecks = !hasDiverged
	if hasDiverged {
		liar.Start()
	}
	r.Schedule(liarRestartInterval, func() { r.restartAfterDivergence(liar) })
}

// sendForgedRequest gives liar a redemption without its owner's signature. The owner's key selects the part of the block.
func (r *forgeryRun) sendForgedRequest(liar *Node) {
	ledger := liar.ID.Ledger
	request := message.Request{
		Kind: message.RequestRedeem, Ledger: ledger, Deadline: r.Now().Add(requestLifetime), Reference: fmt.Sprint("forged ", len(r.forgedIDs)),
		Input: receipt.Input{Source: ledger, ID: receipt.ID{1}, Owner: Owner(r.Random.IntN(forgedOwnerCount))},
	}
	id := request.ComputeID(r.Manifest.Network)
	request.OperatorSignature, r.forgedIDs[id] = OperatorSigner(ledger).Sign(id), ledger
	SetSignature(&request, &request.OwnerSignature, SignAs(Owner(forgedOwnerCount), id))
	frame := blockdata.AppendList([]byte{replica.FrameRequests}, [][]byte{request.AppendTo(nil)})
	sender := proof.ReplicaID{Ledger: ledger, Index: (liar.ID.Index + 1) % proof.ReplicaCount}
	liar.enqueue(func(now clock.Reading) { liar.machine.HandlePeerMessage(now, sender, frame) })
}

func (r *forgeryRun) checkForgedRequests() {
	for id, ledger := range r.forgedIDs {
		if r.hasEvent(ledger, id) {
			r.Failf("ledger %d has certified a request with an invalid signature", ledger)
		}
	}
}
