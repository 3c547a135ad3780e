package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/transition"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// verifyAuditor accepts a key as its own certificate.
func verifyAuditor(certificate []byte, key receipt.PublicKey) error {
	if !bytes.Equal(certificate, key[:]) {
		return fmt.Errorf("certificate is %x, expected key %s", certificate, key)
	}
	return nil
}

// gapChallenger challenges the real gaps of dishonest ledgers, as an auditor
// would, and the answerable gaps of honest ledgers, as a dishonest auditor would.
type gapChallenger struct {
	network *dishonestNetwork
	// moves holds the observed Exports and Returns of each of receiptIDs.
	moves      map[receipt.ID][]proof.StatementProof
	receiptIDs []receipt.ID
	// calls holds the last submission of each encoded gap to each ledger.
	calls map[string]*Call
}

func newGapChallenger(network *dishonestNetwork) *gapChallenger {
	return &gapChallenger{network: network, moves: map[receipt.ID][]proof.StatementProof{}, calls: map[string]*Call{}}
}

func (c *gapChallenger) observeMove(proven proof.StatementProof, statement *transition.Statement) {
	if statement.Kind != message.KindExport && statement.Kind != message.KindReturn {
		return
	}
	for _, state := range statement.States {
		if c.moves[state.ID] == nil {
			c.receiptIDs = append(c.receiptIDs, state.ID)
		}
		c.moves[state.ID] = append(c.moves[state.ID], proven)
	}
}

// listOwnGaps returns the gaps that the statements of exporter show by themselves, without the arrivals.
func (c *gapChallenger) listOwnGaps(exporter label.LedgerID) (gaps []challenge.ProvenGap) {
	for _, id := range c.receiptIDs {
		own := slices.DeleteFunc(slices.Clone(c.moves[id]), func(proven proof.StatementProof) bool { return proven.Author() != exporter })
		gaps = append(gaps, challenge.FindGaps(id, own)...)
	}
	return gaps
}

// submitChallenge uses one auditor per gap. It repeats only a submission that has failed.
func (c *gapChallenger) submitChallenge(to label.LedgerID, gap challenge.ProvenGap) *Call {
	key := string(gap.AppendTo([]byte{byte(to)}))
	if call := c.calls[key]; call != nil && (!call.IsDone() || call.IsSaved()) {
		return call
	}
	auditor := symbolic.NewSigner(string(gap.AppendTo(nil)))
	c.calls[key] = c.submitAsAuditor(to, gap, auditor)
	return c.calls[key]
}

func (c *gapChallenger) submitAsAuditor(to label.LedgerID, gap challenge.ProvenGap, auditor symbolic.Signer) *Call {
	submission := challenge.Submission{
		Challenge: challenge.New(c.network.Manifest.Network, gap.Gap, auditor[:], auditor), Statements: proof.Relay{Statements: gap.Statements},
	}
	return c.network.Client.Submit(message.Request{Kind: message.RequestChallenge, Ledger: to, Payload: submission.AppendTo(nil)}, nil)
}

// challengeHonestLedger submits a random answerable challenge, if there is one.
func (c *gapChallenger) challengeHonestLedger() {
	d := c.network
	gaps := c.listOwnGaps(d.drawMember(d.honest))
	if len(gaps) > 0 {
		d.Coverage["auditor.false_challenge"]++
		c.submitChallenge(d.drawMember(d.honest), drawElement(d.Random, gaps...))
	}
}

// checkGapsAreMarked challenges each gap that has no arrival, until every honest ledger has marked
// its exporter. It also requires that the challenges of honest ledgers are answered.
func (c *gapChallenger) checkGapsAreMarked(current soundness.Ledgers) (err error) {
	d := c.network
	for id := range d.honest.All() {
		for _, open := range current[id].ListChallenges() {
			if d.honest.Contains(open.Challenge.Gap.Exporter) {
				return fmt.Errorf("ledger %d has no answer to %+v", id, open.Challenge.Gap)
			}
		}
	}
	for _, receiptID := range c.receiptIDs {
		for _, gap := range challenge.FindGaps(receiptID, c.moves[receiptID]) {
			err = errors.Join(err, c.checkGapIsMarked(current, gap))
		}
	}
	return err
}

func (c *gapChallenger) checkGapIsMarked(current soundness.Ledgers, gap challenge.ProvenGap) (err error) {
	d := c.network
	if d.honest.Contains(gap.Exporter) {
		return fmt.Errorf("honest ledger %d has a gap without an arrival: %+v", gap.Exporter, gap.Gap)
	}
	mayAnswerAsPruned := slices.ContainsFunc(d.Replicas(gap.Exporter), func(node *Node) bool {
		if !node.IsRunning() {
			return false
		}
		firstHeight, _ := node.Store().FirstHeight()
		return firstHeight > 1
	})
	if !d.observer.isAuditor || mayAnswerAsPruned {
		return nil
	}
	for id := range d.honest.All() {
		if !current[id].FaultyLedgers().Union(current[id].DisputedLedgers()).Contains(gap.Exporter) {
			d.Coverage["auditor.version_gap"] = 1
			c.submitChallenge(id, gap)
			err = fmt.Errorf("ledger %d has not marked the gap %+v", id, gap.Gap)
		}
	}
	return err
}
