package workload_test

import (
	"bytes"
	"errors"
	"io"
	"math"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/benchmark/workload"
)

var parameters = workload.Parameters{LedgerCount: 40, ReceiptCount: 50_000, Rate: 4000, Seconds: 5, Seed: 1}

func generateTrace(t testing.TB, parameters workload.Parameters) []byte {
	var output bytes.Buffer
	if err := workload.Generate(&output, parameters); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

type holding struct {
	owner  int64
	ledger int
	isHot  bool
}

// replayTrace checks that each operation is applicable, and counts operations by category.
func replayTrace(t *testing.T, encoded []byte) map[string]int {
	reader, live, counts := workload.NewReader(bytes.NewReader(encoded)), map[int64]holding{}, map[string]int{}
	for previous := (workload.Operation{AtMicroseconds: workload.Absent}); ; {
		var operation workload.Operation
		if err := reader.ReadOperation(&operation); errors.Is(err, io.EOF) {
			return counts
		} else if err != nil || operation.AtMicroseconds < previous.AtMicroseconds {
			t.Fatalf("line %d is invalid or out of time order: %v", operation.LineNumber, err)
		}
		previous = operation
		next, sources := holding{owner: operation.Owner, ledger: operation.Ledger}, map[int]bool{}
		for index, number := range operation.AppendInputs(nil) {
			input, found := live[number]
			if !found || (index > 0 && input.owner != next.owner) {
				t.Fatalf("line %d: receipt %d is not live or has another owner", operation.LineNumber, number)
			}
			next, sources[input.ledger] = input, true
			if operation.Type != workload.Read {
				delete(live, number)
			}
		}
		if operation.ToLedger != workload.Absent {
			next.ledger = operation.ToLedger
		}
		for _, number := range operation.AppendCreated(nil) {
			live[number] = next
		}
		isTransfer := operation.Type == workload.Transfer
		if isTransfer {
			for _, number := range operation.Receipts {
				live[number] = holding{operation.ToOwner, operation.ToLedger, next.isHot || !operation.IsTimed()}
			}
		}
		for category, applies := range map[string]bool{
			"all": true, operation.Type: true, "ten-ledger merge": len(sources) == 10,
			"hot transfer": isTransfer && next.isHot, "same-ledger transfer": isTransfer && sources[operation.ToLedger],
		} {
			if applies {
				counts[category]++
			}
		}
	}
}

func TestStandardWorkloadShape(t *testing.T) {
	encoded := generateTrace(t, parameters)
	if !bytes.Equal(encoded, generateTrace(t, parameters)) {
		t.Fatal("one seed gives two different traces")
	}
	counts := replayTrace(t, encoded)
	for category, expected := range map[string]int{"issue": 50_000, "read": 10_000, "ten-ledger merge": 100, "same-ledger transfer": 0} {
		if counts[category] != expected {
			t.Errorf("%s count is %d, expected %d", category, counts[category], expected)
		}
	}
	if share := float64(counts["hot transfer"]) / 20_000; math.Abs(share-0.75) > 0.01 || counts["split"] == 0 {
		t.Errorf("hot share is %.3f with %d splits, expected 0.75 and some splits", share, counts["split"])
	}
}

func TestSmallestWorkloadIsValid(t *testing.T) {
	counts := replayTrace(t, generateTrace(t, workload.Parameters{LedgerCount: 2, ReceiptCount: 4, Rate: 200, Seconds: 4}))
	if counts["merge"] != 4 {
		t.Fatalf("merge count is %d, expected 4", counts["merge"])
	}
}

func TestBasketsOfSeveralIssuersAreValid(t *testing.T) {
	variant := workload.Parameters{LedgerCount: 11, ReceiptCount: 1000, Rate: 100, Seconds: 1, BasketSize: 5, IssuerCount: 10}
	if counts := replayTrace(t, generateTrace(t, variant)); counts["ten-ledger merge"] != 20 || counts["transfer"] != 100 {
		t.Fatalf("counts are %v, expected 20 merged hot receipts and 100 transfers", counts)
	}
}

func TestPartitionGivesValidTraces(t *testing.T) {
	encoded := generateTrace(t, parameters)
	var parts [3]bytes.Buffer
	if err := workload.Partition(bytes.NewReader(encoded), []io.Writer{&parts[0], &parts[1], &parts[2]}); err != nil {
		t.Fatal(err)
	}
	remaining := bytes.Count(encoded, []byte("\n"))
	for index := range parts {
		counts := replayTrace(t, parts[index].Bytes())
		remaining -= counts["all"]
		if counts["merge"] < 20 {
			t.Errorf("part %d has %d of 100 merges", index, counts["merge"])
		}
	}
	if remaining != 0 {
		t.Errorf("the parts lack %d lines", remaining)
	}
}

func TestGeneratedPartEqualsThatOfPartition(t *testing.T) {
	for _, issuerCount := range []int{1, 3} {
		whole := parameters
		whole.IssuerCount = issuerCount
		var parts [3]bytes.Buffer
		if err := workload.Partition(bytes.NewReader(generateTrace(t, whole)), []io.Writer{&parts[0], &parts[1], &parts[2]}); err != nil {
			t.Fatal(err)
		}
		for index := range parts {
			part := whole
			part.Part, part.PartCount = index, len(parts)
			if !bytes.Equal(generateTrace(t, part), parts[index].Bytes()) {
				t.Errorf("part %d with %d issuers differs from the output of Partition", index, issuerCount)
			}
		}
	}
}

func TestRateStepRaisesRate(t *testing.T) {
	encoded := generateTrace(t, workload.Parameters{LedgerCount: 12, ReceiptCount: 10_000, Rate: 200, RateStep: 400, StepSeconds: 2, Seconds: 5})
	replayTrace(t, encoded)
	var readCounts [5]int
	reader := workload.NewReader(bytes.NewReader(encoded))
	for operation := new(workload.Operation); reader.ReadOperation(operation) == nil; {
		if operation.Type == workload.Read {
			readCounts[operation.AtMicroseconds/1e6]++
		}
	}
	if expected := [5]int{100, 100, 300, 300, 500}; readCounts != expected {
		t.Errorf("reads per second are %v, expected %v", readCounts, expected)
	}
}

func TestReaderNamesLineAndCause(t *testing.T) {
	for line, cause := range map[string]string{
		`{"op":"move"}`:                    `op is "move"`,
		`{"op":"read"}`:                    "missing or negative receipt",
		`{"op":"transfer","receipts":[1]}`: "needs to_ledger",
		`{"op":"merge","receipts":[1,1],"to_ledger":0,"output":2}`: "twice",
		`{"op":"split","receipt":1,"outputs":[{"receipt":2}]}`:     "quantity_g is 0",
	} {
		err := workload.NewReader(strings.NewReader("\n" + line)).ReadOperation(new(workload.Operation))
		if !errors.Is(err, workload.ErrInvalidTrace) || !strings.Contains(err.Error(), "line 2") || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: error is %v, expected line 2 and %q", line, err, cause)
		}
	}
}

func FuzzReadOperation(f *testing.F) {
	f.Add(`{"at_us":410,"op":"split","receipt":900,"outputs":[{"receipt":901,"quantity_g":1}]}`)
	f.Fuzz(func(t *testing.T, line string) {
		var operation workload.Operation
		err := workload.NewReader(strings.NewReader(line)).ReadOperation(&operation)
		if err == nil && len(operation.AppendCreated(operation.AppendInputs(nil))) == 0 {
			t.Fatalf("accepted operation %+v names no receipt", operation)
		}
	})
}

func TestExpandedHotSetLeavesColdReceipts(t *testing.T) {
	// The merges need more receipts than ReceiptCount. Generate would not return without a cold receipt.
	parameters := workload.Parameters{LedgerCount: 4, ReceiptCount: 1000, Rate: 10_000, Seconds: 5}
	err := workload.Generate(io.Discard, parameters.ExpandHotSet(2000))
	if err != nil {
		t.Fatal(err)
	}
}

func TestShapeReplacesTransfers(t *testing.T) {
	shape := workload.Shape{HotPercent: 100, MergePercent: 30, SplitPercent: 10, BurstFactor: 6, IsUniform: true, HasOnlyOrders: true}
	whole := workload.Parameters{LedgerCount: 10, ReceiptCount: 100, Rate: 100, Seconds: 5, IssuerCount: 10, Shape: shape}
	// The set-up merges the 50 hot receipts, and the inputs of the splits.
	counts := replayTrace(t, generateTrace(t, whole))
	for category, expected := range map[string]int{"transfer": 600, "split": 100, "ten-ledger merge": 300 + 50 + 100, "read": 0} {
		if counts[category] != expected {
			t.Errorf("%s count is %d, expected %d", category, counts[category], expected)
		}
	}
	remaining := counts["all"]
	for whole.PartCount = 2; whole.Part < whole.PartCount; whole.Part++ {
		remaining -= replayTrace(t, generateTrace(t, whole))["all"]
	}
	if remaining != 0 {
		t.Errorf("the parts lack %d lines", remaining)
	}
}
