package execution

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/channel"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/internal/testkit/sim/symbolic"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func newTestEngine(t *testing.T) *Engine {
	engine := New(looptest.NewHost().Loop, Config{
		Ledger: ledger.Config{Genesis: prooftest.NewManifest(2), Keyring: prooftest.NewKeyring(2)}, Channel: channel.DefaultOptions(), AfterCommit: func(*Result) {},
		Verifier: symbolic.Verifier{},
	})
	t.Cleanup(engine.Close)
	return engine
}

// newReadBlock returns a first block with one request, which causes one event.
func newReadBlock() *consensus.Block {
	const blockTime = receipt.Timestamp(1e15)
	read := message.Request{Kind: message.RequestRead, Deadline: blockTime.Add(time.Second), ReceiptIDs: make([]receipt.ID, 1)}
	payload := blockdata.Payload{Requests: [][]byte{read.AppendTo(nil)}, RulesVersion: ledger.LatestRulesVersion}
	return &consensus.Block{Height: 1, Time: blockTime, Payload: payload.Encode()}
}

func TestRevertedBlockReplaysToTheSameHeader(t *testing.T) {
	engine, block := newTestEngine(t), newReadBlock()
	header := engine.ExecuteBlock(block, engine.DecodePayload(block.Payload))
	engine.RevertBlock()
	if engine.HasUncommittedBlock() || engine.LogBytes() != 0 {
		t.Fatalf("LogBytes is %d after the revert, expected 0 and no uncommitted block", engine.LogBytes())
	}
	result := engine.ReplayBlock(block, engine.PreparePayload(block.Payload), &proof.CertifiedHeader{Header: header})
	if engine.loop.Err() != nil || engine.CommittedHeight() != 1 || len(result.Events.List) != 1 {
		t.Errorf("committed height is %d with error %v, expected 1 with one event", engine.CommittedHeight(), engine.loop.Err())
	}
}

func TestWindowGivesTheHeadersOfSingleBlocks(t *testing.T) {
	subject, reference := newTestEngine(t), newTestEngine(t)
	executeBlock := func(engine *Engine, height uint64, offset time.Duration) proof.Header {
		block := newReadBlock()
		block.Height, block.Time = height, block.Time.Add(offset)
		return engine.ExecuteBlock(block, engine.DecodePayload(block.Payload))
	}
	commitBlock := func(engine *Engine, header proof.Header) {
		engine.GetOldestUncommitted().Events.SetCertifiedHeader(&proof.CertifiedHeader{Header: header})
		engine.CommitBlock()
	}
	headers := []proof.Header{executeBlock(subject, 1, 0)}
	if !subject.AwaitsCommit() {
		t.Error("AwaitsCommit is false after the block that sets the rules version, expected true")
	}
	commitBlock(subject, headers[0])
	headers = append(headers, executeBlock(subject, 2, 0))
	executeBlock(subject, 3, time.Millisecond)
	executeBlock(subject, 4, time.Millisecond)
	var outcomes []bool
	subject.GetReadPoint().AfterCommit(func(isCommitted bool) { outcomes = append(outcomes, isCommitted) })
	commitBlock(subject, headers[1])
	subject.RevertBlock()
	subject.RevertBlock()
	headers = append(headers, executeBlock(subject, 3, 0), executeBlock(subject, 4, 0))
	if !slices.Equal(outcomes, []bool{false}) || subject.AwaitsCommit() || subject.CommittedSummary().Header != headers[1] {
		t.Errorf("outcomes are %v, AwaitsCommit %t and the summary's height %d, expected one revert, false and 2",
			outcomes, subject.AwaitsCommit(), subject.CommittedSummary().Header.Height)
	}
	for _, actual := range headers {
		expected := executeBlock(reference, actual.Height, 0)
		if actual != expected {
			t.Fatalf("the header is %+v, expected %+v", actual, expected)
		}
		commitBlock(reference, expected)
	}
}

func TestSerialBlockUsesNoPartition(t *testing.T) {
	for _, isSerial := range []bool{false, true} {
		engine, block := newTestEngine(t), newReadBlock()
		engine.ExecuteBlock(block, engine.DecodePayload(block.Payload))
		notice := (&message.Message{Kind: message.KindSettleNotice}).AppendTo(nil)
		delivery := proof.Delivery{Batches: []proof.Batch{{Messages: slices.Repeat([][]byte{notice}, 20_000)}}}
		delivery.Certified.Header.Ledger = 1
		inputs := engine.DecodePayload((&Inputs{IsSerial: isSerial}).EncodePayload())
		inputs.Deliveries = []*proof.Delivery{&delivery}
		engine.ExecuteBlock(&consensus.Block{Height: 2, Time: block.Time}, inputs)
		if count := engine.Ledger().ParallelInputCount; (count == 0) != isSerial {
			t.Errorf("IsSerial is %v, and partitions have executed %d inputs", isSerial, count)
		}
	}
}

func TestDivergentReplayHalts(t *testing.T) {
	engine, block := newTestEngine(t), newReadBlock()
	engine.ReplayBlock(block, engine.PreparePayload(block.Payload), &proof.CertifiedHeader{Header: proof.Header{Height: 1}})
	if !errors.Is(engine.loop.Err(), consensus.ErrDiverged) || engine.CommittedHeight() != 0 {
		t.Errorf("committed height is %d with error %v, expected 0 with %v", engine.CommittedHeight(), engine.loop.Err(), consensus.ErrDiverged)
	}
}

func TestUndecodablePayloadHaltsOnlyForUnknownRules(t *testing.T) {
	for expected, payload := range map[error][]byte{
		nil:                           {0xff},
		ledger.ErrUnknownRulesVersion: (&blockdata.Payload{RulesVersion: ledger.LatestRulesVersion + 1}).Encode(),
	} {
		engine := newTestEngine(t)
		_, err := engine.VerifyPayload(payload, nil)
		if err == nil {
			t.Errorf("VerifyPayload accepted %x", payload)
		}
		engine.ExecuteBlock(&consensus.Block{Height: 1, Payload: payload}, engine.DecodePayload(payload))
		if !errors.Is(engine.loop.Err(), expected) {
			t.Errorf("the error after payload %x is %v, expected %v", payload, engine.loop.Err(), expected)
		}
	}
}
