package detection

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/heads"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/faults"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/internal/testkit/archivetest"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

const ledgerCount = 4

// fakeState is the Engine, Ledger and Channels of a ledger without parked steps or challenges.
type fakeState struct {
	faultyByteCount int
	height          uint64
	readPoint       eventloop.ReadPoint
	challenges      []*faults.OpenChallenge
	manifest        *proof.Manifest
	faulty          label.Set
	// forwarded holds the accusations that each sender has forwarded.
	forwarded [ledgerCount][]faults.Fault
}

func (s *fakeState) CommittedHeight() uint64            { return s.height }
func (s *fakeState) GetReadPoint() *eventloop.ReadPoint { return &s.readPoint }
func (s *fakeState) Manifest() *proof.Manifest          { return s.manifest }
func (s *fakeState) FaultyLedgers() label.Set           { return s.faulty }

func (s *fakeState) ScanForwardedFaults(visit func(label.LedgerID, faults.Fault) bool) {
	for sender, faults := range s.forwarded {
		for _, fault := range faults {
			visit(label.LedgerID(sender), fault)
		}
	}
}

func (*fakeState) CommittedTime() receipt.Timestamp          { return 0 }
func (*fakeState) NextBlockTime() receipt.Timestamp          { return 0 }
func (*fakeState) DisputedLedgers() label.Set                { return label.Set{} }
func (*fakeState) RetiredLedgers() label.Set                 { return label.Set{} }
func (*fakeState) GetRetirement(label.LedgerID) []byte       { return nil }
func (s *fakeState) ListChallenges() []*faults.OpenChallenge { return s.challenges }
func (*fakeState) ListSecondSpends() []issuer.ParkedStep     { return nil }
func (*fakeState) ListHeadBlocks() []uint64                  { return nil }
func (*fakeState) GetLinkedHeight(label.LedgerID) uint64     { return 0 }
func (*fakeState) OldestPending() (clock.Instant, bool)      { return 0, false }

func (*fakeState) ScanParkedSteps(uint64, func(issuer.ParkedStep) bool) (uint64, bool) {
	return 0, true
}
func (*fakeState) ScanSpilledSteps([]byte, func(issuer.ParkedStep) bool) bool { return true }
func (*fakeState) ChannelProgress(label.LedgerID) (_, _ receipt.Timestamp)    { return 0, 0 }
func (s *fakeState) CountFaultyBytes(label.LedgerID) int                      { return s.faultyByteCount }
func (*fakeState) ListOversizedIssuers(int64, uint64) label.Set               { return label.Set{} }
func (*fakeState) ScanInvalidStatements(func(label.LedgerID, uint64) bool)    {}
func (*fakeState) FindParkedStep(issuer.StepKey) (issuer.ParkedStep, bool) {
	return issuer.ParkedStep{}, false
}

type fixture struct {
	fakeState
	t         *testing.T
	host      *looptest.Host
	keyring   *proof.Keyring
	store     archivetest.Store
	detector  *Detector
	submitted []message.Request
}

// newFixture starts a Detector whose archive has one block for each of deliveries.
func newFixture(t *testing.T, deliveries ...*proof.Delivery) *fixture {
	f := &fixture{t: t, host: looptest.NewHost(), keyring: prooftest.NewKeyring(ledgerCount)}
	f.manifest, f.height = f.keyring.Manifest(), uint64(len(deliveries))
	for _, delivery := range deliveries {
		f.store.AppendBlock(blockdata.Payload{Deliveries: [][]byte{delivery.Encoded}})
	}
	f.detector = New(f.host.Loop, Config{
		Engine: f, Ledger: f, Channels: f, Store: &f.store, Heads: heads.LoadSet(&f.store), Keyring: f.keyring, ConfirmedTime: new(atomic.Int64), Options: DefaultOptions(),
		SubmitPayload: func(kind message.RequestKind, payload []byte) {
			f.submitted = append(f.submitted, message.Request{Kind: kind, Payload: payload})
		},
	})
	return f
}

// advanceTime returns the requests that were submitted since its last call.
func (f *fixture) advanceTime(duration time.Duration) []message.Request {
	f.host.AdvanceTime(duration)
	f.detector.Advance()
	f.host.FinishTasks()
	submitted := f.submitted
	f.submitted = nil
	return submitted
}

// expectAccusedAfter requires that the results of advanceTime are valid accusations of exactly the expected ledgers.
func (f *fixture) expectAccusedAfter(duration time.Duration, expected ...label.LedgerID) {
	f.t.Helper()
	var accused label.Set
	for _, request := range f.advanceTime(duration) {
		accusation, err := proof.ParseAccusation(request.Kind, request.Payload)
		if err == nil {
			_, err = accusation.VerifyAndDescribe(f.keyring)
		}
		if err != nil {
			f.t.Fatalf("submitted an invalid accusation: %v", err)
		}
		accused.Add(accusation.Accused())
	}
	if accused != label.NewSet(expected...) {
		f.t.Fatalf("accused ledgers are %v, expected %v", accused, expected)
	}
}

func newDeclaredFault(accused label.LedgerID, signer signing.Signer) faults.Fault {
	declaration := &proof.Declaration{Network: prooftest.Network, Ledger: accused, Reason: "fraud"}
	declaration.Sign(signer)
	return faults.Fault{Accused: accused, Kind: declaration.RequestKind(), Payload: proof.EncodeAccusation(declaration)}
}

func TestAccusationIsResubmittedUntilItIsCommitted(t *testing.T) {
	const sender, accused = 1, 2
	f := newFixture(t)
	f.forwarded[sender] = []faults.Fault{newDeclaredFault(accused, prooftest.Authority)}
	f.expectAccusedAfter(resubmitInterval, accused)
	f.expectAccusedAfter(resubmitInterval / 2)
	f.expectAccusedAfter(resubmitInterval/2, accused)

	f.faulty = label.NewSet(accused)
	f.expectAccusedAfter(resubmitInterval)
	if faulty := f.detector.FaultyLedgers(); faulty != f.faulty {
		t.Errorf("FaultyLedgers is %v, expected %v", faulty, f.faulty)
	}
}

func TestChallengeIsSentOnlyAfterItsBlockCommits(t *testing.T) {
	for isCommitted, expected := range map[bool]int{true: proof.ReplicaCount, false: 0} {
		f := newFixture(t)
		countChallenges := func() int {
			return len(slices.DeleteFunc(slices.Clone(f.host.Frames), func(frame looptest.Frame) bool { return frame.Bytes[1] != componentChallenges }))
		}
		f.challenges, f.readPoint = []*faults.OpenChallenge{{}}, *eventloop.NewPendingReadPoint(1, 0)
		f.advanceTime(time.Minute)
		if actual := countChallenges(); actual != 0 {
			t.Fatalf("sent %d challenges before the commit, expected 0", actual)
		}
		f.readPoint.Resolve(isCommitted)
		if actual := countChallenges(); actual != expected {
			t.Errorf("sent %d challenges with isCommitted %t, expected %d", actual, isCommitted, expected)
		}
	}
}

func TestInvalidForwardedAccusationDoesNotSuppressAValidOne(t *testing.T) {
	const dishonestSender, honestSender, accused = 1, 2, 3
	mislabeled := newDeclaredFault(honestSender, prooftest.Authority)
	mislabeled.Accused = accused
	for name, invalid := range map[string]faults.Fault{
		"wrong signer":  newDeclaredFault(accused, prooftest.Owner),
		"wrong accused": mislabeled,
		"malformed":     {Accused: accused, Kind: message.RequestEvidence, Payload: []byte{0xff}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.forwarded[dishonestSender] = []faults.Fault{invalid}
			f.expectAccusedAfter(resubmitInterval)
			f.forwarded[honestSender] = []faults.Fault{newDeclaredFault(accused, prooftest.Authority)}
			f.expectAccusedAfter(resubmitInterval, accused)
		})
	}
}

// A replica executes a large block before it has verified the deliveries. A lying leader can forge one, and give the real one's block the same time.
func TestAccusationOfARevertedBlockDoesNotSuppressAValidOne(t *testing.T) {
	const sender, accused = 2, 3
	f := newFixture(t)
	f.expectAccusedAfter(resubmitInterval) // The first round takes the manifest for a new one, which clears all refusals.
	f.forwarded[sender], f.readPoint = []faults.Fault{newDeclaredFault(accused, prooftest.Owner)}, *eventloop.NewPendingReadPoint(1, 0)
	f.expectAccusedAfter(resubmitInterval)
	f.readPoint.Resolve(false)
	f.forwarded[sender], f.readPoint = []faults.Fault{newDeclaredFault(accused, prooftest.Authority)}, eventloop.ReadPoint{}
	f.expectAccusedAfter(resubmitInterval, accused)
}

func TestForkOfAHeaderFromBeforeTheStartIsDetected(t *testing.T) {
	chain := prooftest.Chain{Ledger: 1}
	chain.AddEmptyBlocks(2)
	fork := chain
	f := newFixture(t, chain.SendMessages(0, []byte("archived")))
	f.expectAccusedAfter(resubmitInterval)
	fork.AddEmptyBlocks(1)
	f.detector.HandleCommit([]*proof.Delivery{fork.SendMessages(0, []byte("forked"))})
	f.expectAccusedAfter(resubmitInterval, chain.Ledger)
}

func TestFindSegmentSelectsTheSenderAndTheHeight(t *testing.T) {
	const sender = 2
	other, chain := prooftest.Chain{Ledger: 1}, prooftest.Chain{Ledger: sender}
	var store archivetest.Store
	for range 2 {
		store.AppendBlock(blockdata.Payload{Deliveries: [][]byte{other.SendMessages(0, []byte{1}).Encoded, chain.SendMessages(0, []byte{1}).Encoded}})
	}
	for _, damagedHeight := range []uint64{0, 1} {
		store.DamagedHeight = damagedHeight
		segment := findSegment(&store, sender, 2)
		if segment == nil || segment.Certified.Header != chain.Headers[1] {
			t.Errorf("with damaged height %d, segment is %+v, expected header %+v", damagedHeight, segment, chain.Headers[1])
		}
	}
	if segment := findSegment(&store, sender, 3); segment != nil {
		t.Errorf("segment of an undelivered height is %+v, expected nil", segment)
	}
}

func TestNewerManifestIsResubmittedUntilItIsCommitted(t *testing.T) {
	f := newFixture(t)
	next := prooftest.NewManifest(ledgerCount + 1)
	err := f.keyring.UpdateManifest(next)
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		submitted := f.advanceTime(resubmitInterval)
		if len(submitted) != 1 || submitted[0].Kind != message.RequestUpdateManifest || !bytes.Equal(submitted[0].Payload, next.Encode()) {
			t.Fatalf("submitted %d requests, expected one UpdateManifest with version %d", len(submitted), next.Version)
		}
	}
	f.manifest = next
	submitted := f.advanceTime(resubmitInterval)
	if len(submitted) != 0 {
		t.Errorf("submitted %d requests after the commit, expected 0", len(submitted))
	}
}
