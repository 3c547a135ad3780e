package phases

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/benchmark/loadgen"
	"github.com/tevora-clearing/tessera/internal/replica/tracing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const source, issuer, destination label.LedgerID = 0, 1, 2

// testRun builds the records of a run. Times are in milliseconds, and a block's height is its proposal time.
type testRun struct {
	sample    Sample
	generator loadgen.Measurements
	key       tracing.OrderKey
}

func convertTime(milliseconds int) receipt.Timestamp { return receipt.Timestamp(1000 * milliseconds) }

func newTestRun() *testRun {
	return &testRun{
		sample:    Sample{Replicas: map[proof.ReplicaID]ReplicaSample{}},
		generator: loadgen.Measurements{Start: convertTime(0).Time(), End: convertTime(200_000).Time()},
	}
}

func (r *testRun) addRecord(ledger label.LedgerID, height int, record tracing.Record) {
	id := proof.ReplicaID{Ledger: ledger}
	record.Order, record.Height = r.key, uint64(height)
	r.sample.Replicas[id] = ReplicaSample{FastestSync: time.Millisecond, Records: append(r.sample.Replicas[id].Records, record)}
}

func (r *testRun) addBlock(ledger label.LedgerID, proposal, commit int) {
	r.addRecord(ledger, proposal, tracing.Record{Kind: tracing.KindBlock, BlockTime: convertTime(proposal), Time: convertTime(commit)})
}

func (r *testRun) addMessage(from label.LedgerID, fromBlock, send int, to label.LedgerID, arrival, toBlock int) {
	r.addRecord(from, fromBlock, tracing.Record{Kind: tracing.KindSend, Peer: to, Time: convertTime(send)})
	r.addRecord(to, toBlock, tracing.Record{
		Kind: tracing.KindMessage, Peer: from, PeerHeight: uint64(fromBlock), BlockTime: convertTime(fromBlock), Time: convertTime(arrival),
	})
}

// addSale adds a sale of 100 ms plus delay, by which the issuer's last block is late.
func (r *testRun) addSale(start, delay int) {
	r.key++
	r.generator.SampledOrders = append(r.generator.SampledOrders, &loadgen.SampledOrder{
		Key: r.key, Issuers: []int{int(issuer)}, Ready: convertTime(start), Submitted: convertTime(start + 1), Finished: convertTime(start + 100 + delay),
	})
	r.addRecord(source, start+6, tracing.Record{Kind: tracing.KindRequest, Time: convertTime(start + 3)})
	r.addBlock(source, start+6, start+10)
	r.addBlock(source, start+11, start+15) // It exports the order, which was parked.
	r.addMessage(source, start+11, start+16, destination, start+18, start+19)
	r.addBlock(destination, start+19, start+20)
	r.addMessage(source, start+11, start+16, issuer, start+18, start+24)
	r.addBlock(issuer, start+24, start+31)
	r.addMessage(issuer, start+24, start+32, destination, start+35, start+43)
	r.addBlock(destination, start+43, start+52)
	r.addRecord(destination, start+43, tracing.Record{Kind: tracing.KindSettled})
	r.addMessage(destination, start+43, start+62, issuer, start+66, start+77)
	r.addBlock(issuer, start+77, start+89+delay)
	// The source learns of the settlement last, but the client does not wait for it.
	r.addMessage(destination, start+43, start+62, source, start+66, start+90)
	r.addBlock(source, start+90, start+95)
}

func (r *testRun) buildReport(t *testing.T) *Report {
	t.Helper()
	report, err := BuildReport([]*loadgen.Measurements{&r.generator}, []Sample{r.sample})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestPhasesFollowTheCriticalPath(t *testing.T) {
	run := newTestRun()
	run.addSale(1000, 0)
	report := run.buildReport(t)
	var rows []string
	for _, row := range append(report.Phases, report.Total) {
		rows = append(rows, fmt.Sprint(row.Name, " ", row.P50))
	}
	expected := "client 1, source transit 2, source pool 3, source block 4, source parked 5, " +
		"reserve hold 1, reserve transit 2, reserve pool 6, reserve block 7, destination hold 1, destination transit 3, destination pool 8, destination block 9, " +
		"register hold 10, register transit 4, register pool 11, register block 12, outcome 11, total 100"
	if actual := strings.Join(rows, ", "); actual != expected {
		t.Errorf("phases are\n%s, expected\n%s", actual, expected)
	}
	// Four blocks have 2 syncs of 1 ms and 4 messages of 2 ms each. The fastest transits take 2, 2, 3 and 3 ms, and the outcome 2.
	if report.Total.Limit != 52 {
		t.Errorf("the limit is %g ms, expected 52", report.Total.Limit)
	}
}

func TestOutcomeFromAFollowerPrecedesTheLeadersCommit(t *testing.T) {
	run := newTestRun()
	run.addSale(1000, 0)
	run.generator.SampledOrders[0].Finished = convertTime(1085)
	rows := run.buildReport(t).Phases
	block, outcome := rows[len(rows)-2], rows[len(rows)-1]
	if actual, expected := fmt.Sprint(block.Name, " ", block.P50, ", ", outcome.P50), "register block 8, 0"; actual != expected {
		t.Errorf("the last phases are %q, expected %q", actual, expected)
	}
}

func TestTailNamesItsPhaseLedgerAndTime(t *testing.T) {
	run := newTestRun()
	for second := range 100 {
		run.addSale(1000*(second+1), map[int]int{41: 500}[second])
	}
	report := run.buildReport(t)
	expected := Cause{Phase: "register block", Excess: 495, Ledger: issuer, LedgerExcess: 495}
	if tail := report.Tail; tail.Causes[0] != expected || tail.WorstSecond != 42 || report.Total.P50 != 100 || report.Total.TailMean != 600 {
		t.Errorf("the tail is %+v and the total %+v, expected %+v in second 42", tail, report.Total, expected)
	}
}

func TestOrderWithMissingRecordIsNotTraced(t *testing.T) {
	for _, kind := range []tracing.Kind{tracing.KindBlock, tracing.KindRequest, tracing.KindSend} {
		run := newTestRun()
		run.addSale(1000, 0)
		id := proof.ReplicaID{Ledger: source}
		run.sample.Replicas[id] = ReplicaSample{Records: slices.DeleteFunc(run.sample.Replicas[id].Records, func(r tracing.Record) bool { return r.Kind == kind })}
		if _, err := BuildReport([]*loadgen.Measurements{&run.generator}, []Sample{run.sample}); err == nil {
			t.Errorf("kind %d: a report without a traced order has no error", kind)
		}
		run.addSale(2000, 0)
		if report := run.buildReport(t); report.TracedOrders != 1 || report.SampledOrders != 2 {
			t.Errorf("kind %d: traced %d of %d orders, expected 1 of 2", kind, report.TracedOrders, report.SampledOrders)
		}
	}
}

func TestUsageExcludesSetupAndSurvivesRestart(t *testing.T) {
	var recording bytes.Buffer
	encoder := gob.NewEncoder(&recording)
	for second, reading := range []struct{ user, idle, loop float64 }{{0, 0, 0}, {4, 0, 1}, {5, 3, 1.6}, {6, 6, 0.1}, {7, 9, 0.7}, {11, 9, 1.7}} {
		err := encoder.Encode(Sample{
			Time: time.Unix(int64(second), 0), Machine: Counters{"capacity": 4 * float64(second), "user": 0.9 * reading.user, "idle": reading.idle},
			Replicas: map[proof.ReplicaID]ReplicaSample{{}: {Counters: Counters{"loop": reading.loop}}},
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	recording.Truncate(recording.Len() - 1)
	samples, err := ReadSamples(&recording)
	if err != nil || len(samples) != 5 {
		t.Fatalf("read %d samples with error %v, expected the 5 complete ones", len(samples), err)
	}
	windows := buildWindows(samples, time.UnixMilli(500), time.UnixMilli(4500))
	machine, replica := listMachineUsage(windows)[0], listBusiestReplicas(windows)[0]
	if machine.Cores != 4 || machine.Computing != 25 || machine.Idle != 75 || replica.InputWait != 60 {
		t.Errorf("usage is %+v and %+v, expected 4 cores at 25%% and an input wait of 60%%", machine, replica)
	}
}
