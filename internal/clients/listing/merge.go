package listing

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tevora-clearing/tessera/label"
)

// mergeScans returns the values of all scans, by ID and then by descending version.
// An ID that is live at two complete ledgers is listed twice: one copy is a
// dishonest ledger's, and it must not hide the other. duplicates has all but the first of each ID.
func (l *listing[T]) mergeScans() (values []T, duplicates []HeldVersion) {
	var complete label.Set
	for ledger, scan := range l.scans {
		if scan.err == nil {
			complete.Add(ledger)
		}
	}
	var pages [][]entry[T]
	for _, scan := range l.scans {
		pages = append(append(pages, scan.pages...), scan.listChangedEntries(complete))
	}
	entries := sortEntries(pages)
	values = make([]T, 0, len(entries))
	for index := range entries {
		if current := &entries[index]; index == 0 || !current.isSupersededBy(&entries[index-1], complete) {
			values = append(values, current.value)
			if index > 0 && current.ID == entries[index-1].ID {
				duplicates = append(duplicates, current.HeldVersion)
			}
		}
	}
	return values, duplicates
}

// sortEntries distributes the entries of pages by the first byte of their IDs,
// which are hashes, and sorts the buckets concurrently.
func sortEntries[T any](pages [][]entry[T]) []entry[T] {
	var counts [256]int
	totalCount := 0
	for _, page := range pages {
		for index := range page {
			counts[page[index].ID[0]]++
		}
		totalCount += len(page)
	}
	entries := make([]entry[T], totalCount)
	var buckets [len(counts)][]entry[T]
	for index, rest := 0, entries; index < len(buckets); index++ {
		buckets[index], rest = rest[:0], rest[counts[index]:]
	}
	for _, page := range pages {
		for _, current := range page {
			buckets[current.ID[0]] = append(buckets[current.ID[0]], current)
		}
	}
	var group sync.WaitGroup
	for _, bucket := range buckets {
		group.Go(func() { slices.SortFunc(bucket, compareEntries) })
	}
	group.Wait()
	return entries
}

func compareEntries[T any](a, b entry[T]) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(a.ID[:]), binary.BigEndian.Uint64(b.ID[:])); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(a.ID[:], b.ID[:]), cmp.Compare(b.Version, a.Version), cmp.Compare(a.Controller, b.Controller))
}

// isSupersededBy reports whether other is the same version, or a later one that
// may have consumed e in events that the listing lacks.
func (e *entry[T]) isSupersededBy(other *entry[T], complete label.Set) bool {
	lacksEvents := !complete.Contains(e.Controller) || e.isExported && !complete.Contains(e.destination)
	return e.heldRecord == other.heldRecord || e.ID == other.ID && e.variant == other.variant && e.Version < other.Version && lacksEvents
}
