package storage

import (
	"errors"
	"sync"
	"testing"
)

// A restart truncates the log to an unaligned size, and the first sync extends it while the index reads it.
func TestDirectReadWhileAnUnalignedFileGrows(t *testing.T) {
	file, err := NewDirectoryFS(t.TempDir()).Open("growing", ModeWrite|ModeDirect)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	const unalignedSize = 100
	pages := allocateAligned(2 * pageBytes)
	for range 300 {
		_, err = file.WriteAt(pages, 0)
		err = errors.Join(err, file.Truncate(unalignedSize))
		var writer sync.WaitGroup
		var writeError error
		writer.Go(func() { _, writeError = file.WriteAt(pages, 0) })
		data, readError := readRange(file, 0, unalignedSize)
		writer.Wait()
		err = errors.Join(err, writeError, readError)
		if err != nil || len(data) != unalignedSize {
			t.Fatalf("read %d bytes with error %v, expected %d bytes", len(data), err, unalignedSize)
		}
	}
}
