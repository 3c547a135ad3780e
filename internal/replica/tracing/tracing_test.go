package tracing

import (
	"testing"

	"github.com/tevora-clearing/tessera/receipt"
)

func TestBufferReturnsEachRemainingRecordOnce(t *testing.T) {
	now := receipt.Timestamp(1_000_000)
	readClock := func() receipt.Timestamp { return now }
	buffer, cursor, height := NewBuffer(readClock), uint64(0), uint64(0)
	for _, addedCount := range []int{3, 0, maxRecords - 1, 2*maxRecords + 5, 1} {
		for range addedCount {
			height++
			buffer.AddRecord(Record{Height: height})
		}
		var records []Record
		records, cursor = buffer.ListRecords(cursor)
		if len(records) != min(addedCount, maxRecords) {
			t.Fatalf("got %d of %d new records, limit is %d", len(records), addedCount, maxRecords)
		}
		for index, record := range records {
			if expected := height - uint64(len(records)-1-index); record.Height != expected {
				t.Fatalf("record %d has height %d, expected %d", index, record.Height, expected)
			}
		}
	}
	now += 1_000_000
	restarted := NewBuffer(readClock)
	restarted.AddRecord(Record{})
	if records, _ := restarted.ListRecords(cursor); len(records) != 1 {
		t.Errorf("got %d records after a restart, expected 1", len(records))
	}
}

func TestMessageWithoutOrderIsNotSampled(t *testing.T) {
	if IsSampled(&receipt.OrderID{}) {
		t.Error("the zero order ID is sampled")
	}
}
