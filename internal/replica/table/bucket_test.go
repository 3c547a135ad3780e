package table

import "testing"

// No seeded hash sends this many keys to one bucket, so the test supplies the hash.
func TestIndexFindsKeysBehindSaturatedOverflowCount(t *testing.T) {
	const keyCount, keyHash = 300, 0xabcdef12 << 32
	store := NewStore(Options{})
	table := store.NewTable("keys", 8, 0)
	store.Begin()
	for number := range keyCount {
		table.Put(encodeNumber(number), nil)
	}
	table.index = hashIndex{}
	for number := range keyCount {
		table.index.insertEntry(makeIndexEntry(keyHash, location(number)), store.initialMemory)
	}
	for removedCount := range keyCount {
		for number := range keyCount {
			if _, slot := table.findSlot(&table.schema, keyHash, encodeNumber(number)); (slot != nil) != (number >= removedCount) {
				t.Fatalf("key %d: found is %t after the first %d keys were removed", number, slot != nil, removedCount)
			}
		}
		table.index.removeEntry(makeIndexEntry(keyHash, location(removedCount)))
	}
}
