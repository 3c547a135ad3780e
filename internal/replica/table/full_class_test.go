package table

import (
	"bytes"
	"testing"
)

func TestFullSizeClassUsesLargerSlots(t *testing.T) {
	const recordCount = 50
	store := NewStore(Options{})
	defer store.Close()
	records := store.NewBlobTable("records", 1)
	records.classBits = 29 // A size class then has 7 slots.
	for round := range byte(3) {
		store.Begin()
		for key := range byte(recordCount) {
			if key%3 == round {
				records.Delete([]byte{key})
			}
			records.Put([]byte{key}, []byte{key, round})
		}
		if round == 2 {
			store.Rollback()
		} else if err := store.Commit(); err != nil {
			t.Fatal(err)
		}
		for key := range byte(recordCount) {
			value, _ := records.Get([]byte{key})
			if expected := []byte{key, min(round, 1)}; !bytes.Equal(value, expected) || records.Len() != recordCount {
				t.Fatalf("round %d: value is %v among %d records, expected %v among %d", round, value, records.Len(), expected, recordCount)
			}
		}
	}
}
