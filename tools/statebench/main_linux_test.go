package main

import "testing"

func TestSmallRunReportsEveryPhase(t *testing.T) {
	result, err := runInDirectory(t.TempDir(), options{ConsumedIDCount: 250_000, ReceiptCount: 1000, AgeingIDCount: 120_000, TransferCount: 100, CheckpointCount: 3})
	if err != nil {
		t.Fatal(err)
	}
	if result.Ageing.WrittenBytes < idSize+tombstoneSize || result.Transfers.WrittenBytes == 0 || result.FinalStart.FileCount == 0 || len(result.LookupNanoseconds) != 5 {
		t.Errorf("the report is incomplete: %+v", result)
	}
}
