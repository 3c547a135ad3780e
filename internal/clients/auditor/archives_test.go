package auditor

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/resolver"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// The ledgers of a fakeNetwork.
const (
	exporter label.LedgerID = iota
	firstBuyer
	secondBuyer
	bystander
	fakeLedgerCount
)

// fakeNetwork is an archiveClient whose replicas run the real searches.
type fakeNetwork struct {
	auditor *auditor
	// ledgerKeyring is that of all replicas.
	auditorKeyring, ledgerKeyring *proof.Keyring
	chains                        [fakeLedgerCount]prooftest.Chain
	blocks                        [fakeLedgerCount][]*proof.Delivery
	events                        [fakeLedgerCount][]*proof.EventProof
	records                       map[receipt.ID]receipt.State
	// headerForm is that of the next orders of moveReceipt.
	headerForm prooftest.HeaderForm
	// The ledgers in unlisted list no moves.
	unlisted         label.Set
	unreachableUntil [fakeLedgerCount]time.Time
	// The ledgers in pruned have deleted all their blocks. Replica 0 of those in stalled never answers.
	pruned, stalled label.Set

	mutex      sync.Mutex
	accused    label.Set
	challenges []challenge.Submission
	// contradicting holds the ledgers that have received a valid Contradiction with their own witness.
	contradicting label.Set
	// hasOpenChallenge makes bystander, which records the challenges, reject them.
	hasOpenChallenge bool
}

func runWithFakeNetwork(t *testing.T, name string, body func(*testing.T, *fakeNetwork)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			n := &fakeNetwork{auditorKeyring: prooftest.NewKeyring(int(fakeLedgerCount)), ledgerKeyring: prooftest.NewKeyring(int(fakeLedgerCount))}
			n.headerForm = prooftest.DefaultHeader
			for id := range fakeLedgerCount {
				n.chains[id].Ledger = id
			}
			n.auditor = newAuditor(nil, DefaultOptions(), slog.New(slog.DiscardHandler), promauto.With(nil))
			n.auditor.archives, n.auditor.challenger.client, n.auditor.submitter.submitToAll = n, n, n.submitAccusation
			body(t, n)
		})
	})
}

func (n *fakeNetwork) sendMessages(from, to label.LedgerID, messages ...[]byte) {
	n.blocks[to] = append(n.blocks[to], n.chains[from].SendMessages(to, messages...))
}

// moveReceipt records a settled transfer at both ledgers.
func (n *fakeNetwork) moveReceipt(state receipt.State, to label.LedgerID) receipt.State {
	transfer, from := n.headerForm.NewTransfer(state, to), state.Controller
	n.sendMessages(from, to, transfer.Export)
	exported := message.Event{Kind: message.EventExported, Ledger: to, Versions: []message.ReceiptVersion{{ID: state.ID, Version: state.Version}}}
	n.events[from] = append(n.events[from], n.chains[from].EmitEvent(&exported))
	settled := message.Event{Kind: message.EventSettled, Receipts: []message.ReceiptView{{Status: message.StatusActive, State: transfer.Settled, Confirmed: true}}}
	n.events[to] = append(n.events[to], n.chains[to].EmitEvent(&settled))
	return transfer.Settled
}

func (n *fakeNetwork) newArchive(ledger label.LedgerID) resolver.Archive {
	var heights []uint64
	for index := range n.blocks[ledger] {
		heights = append(heights, uint64(index+1))
	}
	if n.pruned.Contains(ledger) {
		heights = nil
	}
	return resolver.Archive{
		Keyring: n.ledgerKeyring, RestoreProof: compaction.RestoreProof, CoversSince: func(receipt.Timestamp) bool { return !n.pruned.Contains(ledger) },
		FindHeights:      func(uint64) ([]uint64, error) { return heights, nil },
		FindHeightsSince: func(uint64, int64) ([]uint64, error) { return heights, nil },
		ReadBlock: func(height uint64) ([]*proof.Delivery, []proof.StatementProof, error) {
			return n.blocks[ledger][height-1 : height], nil, nil
		},
	}
}

func decodeParameters[T any](body []byte) (parameters T) {
	if err := json.Unmarshal(body, &parameters); err != nil {
		panic(err)
	}
	return parameters
}

func (n *fakeNetwork) Keyring() *proof.Keyring { return n.auditorKeyring }

func (*fakeNetwork) Identity() ([]byte, signing.Signer) { return nil, prooftest.Owner }

func (*fakeNetwork) Read(context.Context, label.LedgerID, ...receipt.ID) ([]message.ReceiptView, error) {
	return nil, client.ErrUnavailable
}

func (n *fakeNetwork) QueryReplica(ctx context.Context, replica proof.ReplicaID, kind string, body []byte) ([]byte, error) {
	if replica.Index == 0 && n.stalled.Contains(replica.Ledger) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.QueryMatching(ctx, replica.Ledger, kind, body)
}

func (n *fakeNetwork) QueryMatching(_ context.Context, ledger label.LedgerID, kind string, body []byte) ([]byte, error) {
	switch archive := n.newArchive(ledger); {
	case time.Now().Before(n.unreachableUntil[ledger]):
		return nil, client.ErrUnavailable
	case kind == auditquery.QueryDecisions:
		subject := decodeParameters[proof.Subject](body)
		heights, _ := archive.FindHeights(subject.IndexKey())
		return (&proof.Relay{Statements: archive.FindDecisions(subject, heights)}).AppendTo(nil), nil
	case kind == auditquery.QueryMovePage && n.unlisted.Contains(ledger):
		return new(challenge.MovePage).AppendTo(nil), nil
	case kind == auditquery.QueryMovePage:
		page, err := archive.FindMoves(decodeParameters[challenge.MoveScan](body))
		return page.AppendTo(nil), err
	case kind == auditquery.QueryEpochChain:
		return n.ledgerKeyring.EncodeEpochChain(decodeParameters[label.LedgerID](body)), nil
	case kind == auditquery.QueryAnswer:
		signer := symbolic.NewSigner(fmt.Sprintf("replica %d/0, epoch 0", ledger))
		if answer := (&resolver.Challenges{Archive: archive, Signer: signer}).FindAnswer(decodeParameters[challenge.Gap](body)); answer != nil {
			return answer.AppendTo(nil), nil
		}
		return nil, nil
	}
	var history api.EventsResult
	for _, event := range n.events[ledger] {
		if kind == auditquery.QueryWitness && decodeParameters[auditquery.WitnessQuery](body).Height == event.Certified.Header.Height {
			return event.AppendTo(nil), nil
		}
		history.Events = append(history.Events, api.ArchivedEvent{Height: event.Certified.Header.Height, Event: event.Event})
	}
	return json.Marshal(history)
}

func (n *fakeNetwork) Submit(_ context.Context, request *client.Request) (client.Outcome, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if request.Kind == message.RequestContradiction {
		contradiction, parseErr := codec.Parse[challenge.Contradiction](request.Payload)
		_, err := contradiction.Check()
		if cmp.Or(parseErr, err, contradiction.VerifyProofs(n.ledgerKeyring)) == nil && contradiction.Witness.Certified.Header.Ledger == request.Ledger {
			n.contradicting.Add(request.Ledger)
		}
		return client.Outcome{Status: client.Saved}, nil
	}
	submission, err := codec.Parse[challenge.Submission](request.Payload)
	if err == nil {
		err = submission.Verify(n.ledgerKeyring, func([]byte, receipt.PublicKey) error { return nil })
	}
	switch {
	case err != nil:
		return client.Outcome{}, err
	case request.Ledger != bystander:
	case n.hasOpenChallenge:
		return client.Outcome{Status: client.Refused, Reason: message.ReasonChallengeOpen}, nil
	case len(request.Payload) <= message.MaxPayloadSize:
		n.challenges = append(n.challenges, submission)
	}
	return client.Outcome{Status: client.Saved}, nil
}

func (n *fakeNetwork) submitAccusation(_ context.Context, accusation proof.Accusation) (incident.Submission, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if _, err := accusation.VerifyAndDescribe(n.ledgerKeyring); err == nil && len(proof.EncodeAccusation(accusation)) <= message.MaxPayloadSize {
		n.accused.Add(accusation.Accused())
	}
	return incident.Submission{}, nil
}
