package main

import (
	"path/filepath"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
)

func TestPeerReachesExpectedState(t *testing.T) {
	workload, err := generatePlan(filepath.Join(t.TempDir(), "trace.jsonl"),
		workload.Parameters{LedgerCount: 2, ReceiptCount: 20_000, Rate: 300, Seconds: 3, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	for _, mode := range []string{mempoolGossip, mempoolDirect, mempoolNone} {
		t.Run(mode, func(t *testing.T) {
			options := defaultPeerOptions
			options.mempool = mode
			result, err := runPeer(t.Context(), workload, filepath.Join(t.TempDir(), "data"), options)
			if err != nil {
				t.Fatal(err)
			}
			if expected := computeDigest(workload.finalState); result.FailedOperations != 0 || result.FinalDigest != expected || result.TransferCount < 900 {
				t.Errorf("report is %+v, expected no failure, at least 900 transfers and digest %s", result, expected)
			}
		})
	}
}

func TestApplicationRejectsUnauthorizedSends(t *testing.T) {
	owner, send := deriveSigner(1), &transaction{kind: kindSend, inputs: []int64{7}}
	app := &application{
		ledger: &peerLedger{}, verifier: peerVerifier{}, records: map[int64]record{7: {owner: owner.PublicKey()}},
	}
	valid, damaged, otherOwner := encodeTransaction(send, owner), encodeTransaction(send, owner), encodeTransaction(send, deriveSigner(2))
	damaged[len(damaged)-20] ^= 1
	response, err := app.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Txs: [][]byte{damaged, otherOwner, valid[:9], valid, valid}})
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []uint32{codeRejected, codeRejected, codeRejected, abci.CodeTypeOK, codeRejected} {
		if actual := response.TxResults[index].Code; actual != expected {
			t.Errorf("transaction %d has code %d, expected %d", index, actual, expected)
		}
	}
}

func TestFindHighestRate(t *testing.T) {
	for _, capacity := range []int{0, 300, 4000, 50_000} {
		actual, err := findHighestRate(4000, func(rate int) (bool, error) { return rate <= capacity, nil })
		if err != nil || actual > capacity || actual < capacity*9/10 {
			t.Errorf("capacity %d: result is %d, error is %v", capacity, actual, err)
		}
	}
}

func TestEachCriterionCanFailATrial(t *testing.T) {
	for name, modify := range map[string]func(*report){
		"none":    func(*report) {},
		"failure": func(r *report) { r.FailedOperations = 1 },
		"digest":  func(r *report) { r.FinalDigest = "other" },
		"latency": func(r *report) { r.TransferLatency.P99 = 1001 },
		"backlog": func(r *report) { r.Seconds[1].TransferCount = 949 },
	} {
		result := report{FinalDigest: "digest"}
		result.Seconds = []secondFigures{{0, 500}, {1, 1000}, {2, 500}}
		modify(&result)
		if err := result.checkCriteria(workload.Parameters{Rate: 1000, Seconds: 2}, "digest"); (err == nil) != (name == "none") {
			t.Errorf("modification %s: error is %v", name, err)
		}
	}
}

func TestDisturbedFirstTrialDoesNotEndTheSearch(t *testing.T) {
	const capacity = 45_000
	trialCount := 0
	rate, err := findHighestRate(20_000, func(rate int) (bool, error) {
		trialCount++
		return trialCount > 1 && rate <= capacity, nil
	})
	if err != nil || float64(rate) < capacity/(1+rateResolution) {
		t.Errorf("rate is %d and error is %v, expected a rate near %d", rate, err, capacity)
	}
}
