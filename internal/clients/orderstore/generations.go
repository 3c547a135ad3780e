package orderstore

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tevora-clearing/tessera/receipt"
)

// Pebble cannot compact a damaged table, and without the table its keys would look unbound. So a
// database whose compaction finds damage is frozen: it stays readable, and a new generation takes the writes.

// frozenFlag in a commit marker says that the next generation exists. Without a commit number, the frozen database was deleted.
const frozenFlag = 1 << 63

// generation is one Pebble database.
type generation struct {
	db        *pebble.DB
	directory string
}

// getGenerationDirectory gives each generation its own parent directory, which holds its commit marker.
func (d *database) getGenerationDirectory(index int) string {
	if index == 0 {
		return d.directory
	}
	return filepath.Join(filepath.Dir(d.directory), fmt.Sprint("generation-", index), databaseName)
}

// openFrozenGenerations sets d.frozen and d.generationIndex.
func (d *database) openFrozenGenerations() error {
	for ; ; d.generationIndex++ {
		directory := d.getGenerationDirectory(d.generationIndex)
		marker, hasMarker, err := readMarker(d.options.FS, directory)
		switch {
		case err != nil:
			return err
		case !hasMarker && d.generationIndex > 0:
			return fmt.Errorf("%w: %s is missing", ErrDamaged, getMarkerPath(directory))
		case marker&frozenFlag == 0:
			var isFrozen bool
			isFrozen, err = d.completeFreeze(hasMarker)
			if !isFrozen {
				return err
			}
		case marker == frozenFlag:
			err = d.options.FS.RemoveAll(directory) // This completes an interrupted deletion.
		default:
			_, err = verifyDatabase(directory, d.options)
			if err == nil {
				err = d.openFrozenGeneration(directory)
			}
		}
		if err != nil {
			return err
		}
	}
}

// completeFreeze freezes the current generation if a later one exists. A crash, or a disk that loses a write, can leave its marker without the flag.
func (d *database) completeFreeze(hasMarker bool) (isFrozen bool, _ error) {
	directory := d.getGenerationDirectory(d.generationIndex)
	_, hasNext, err := readMarker(d.options.FS, d.getGenerationDirectory(d.generationIndex+1))
	if err != nil || !hasNext {
		return false, err
	}
	if !hasMarker {
		return false, fmt.Errorf("%w: %s is missing", ErrDamaged, getMarkerPath(directory))
	}
	lastNumber, err := verifyDatabase(directory, d.options)
	if err != nil {
		return false, err
	}
	marker, err := replaceMarker(d.options.FS, directory, lastNumber|frozenFlag)
	if err != nil {
		return false, err
	}
	return true, errors.Join(marker.Close(), d.openFrozenGeneration(directory))
}

func (d *database) openFrozenGeneration(directory string) error {
	options := d.options.Clone()
	options.ReadOnly, options.CacheSize = true, options.CacheSize/frozenCacheDivisor
	db, err := pebble.Open(directory, options)
	if err == nil {
		d.frozen = slices.Insert(d.frozen, 0, generation{db, directory})
	}
	return err
}

func (d *database) closeFrozenGenerations() (err error) {
	for _, frozen := range d.frozen {
		err = errors.Join(err, frozen.db.Close())
	}
	return err
}

// openWritableGeneration creates the generation if it does not exist.
func (d *database) openWritableGeneration(index int) (*pebble.DB, *committer, error) {
	directory, writer := d.getGenerationDirectory(index), new(committer)
	lastNumber, err := verifyDatabase(directory, d.options)
	if err != nil {
		return nil, nil, err
	}
	writer.lastNumber = lastNumber
	writer.marker, err = replaceMarker(d.options.FS, directory, lastNumber)
	if err != nil {
		return nil, nil, err
	}
	db, err := pebble.Open(directory, d.options)
	if err != nil {
		return nil, nil, errors.Join(err, writer.marker.Close())
	}
	// Tables of the store's first release have no commit numbers. A manifest that loses them also loses this later one.
	if err := errors.Join(writer.commitEntries(db, nil), db.Flush()); err != nil {
		return nil, nil, errors.Join(err, db.Close(), writer.marker.Close())
	}
	return db, writer, nil
}

// freezeDamagedGenerations runs until the database is closed.
func (d *database) freezeDamagedGenerations() {
	for {
		select {
		case <-d.closing:
			return
		case <-d.monitor.compactionDamage:
		}
		if err := d.freezeGeneration(); err != nil {
			d.monitor.logger.Errorf("start a new generation: %v", err)
		}
	}
}

// freezeGeneration changes nothing if it cannot create the next generation. A later failure stops all commands until a restart.
func (d *database) freezeGeneration() error {
	d.usage.Lock()
	defer d.usage.Unlock()
	if d.isClosed.Load() || d.committer.checkProgress() != nil {
		return nil
	}
	if err := createDirectory(d.options.FS, filepath.Dir(d.getGenerationDirectory(d.generationIndex+1))); err != nil {
		return err
	}
	db, writer, err := d.openWritableGeneration(d.generationIndex + 1)
	if err != nil {
		return err
	}
	directory := d.getGenerationDirectory(d.generationIndex)
	err = errors.Join(writeMarker(d.committer.marker, d.committer.lastNumber|frozenFlag), d.committer.marker.Close(), d.db.Close())
	d.db, d.committer, d.generationIndex = db, writer, d.generationIndex+1
	select {
	case <-d.monitor.compactionDamage: // It was in the frozen generation.
	default:
	}
	err = cmp.Or(err, d.openFrozenGeneration(directory))
	if err != nil {
		d.committer.failure.Store(&err)
	}
	return err
}

func createDirectory(fileSystem vfs.FS, path string) error {
	parent, err := fileSystem.OpenDir(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(fileSystem.MkdirAll(path, 0o700), parent.Sync(), parent.Close())
}

// readLatestValue returns the value of key in the latest generation that has it, or nil.
func (d *database) readLatestValue(key []byte) ([]byte, error) {
	if d.filter.excludesKey(key) {
		return nil, nil
	}
	value, err := readValue(d.db, key)
	for index := 0; value == nil && err == nil && index < len(d.frozen); index++ {
		value, err = readValue(d.frozen[index].db, key)
	}
	return value, err
}

// deleteFrozenBefore deletes the frozen generations if all their orders precede cutoff. It starts
// with the earliest, so that an interruption exposes no value that a later generation has replaced.
func (d *database) deleteFrozenBefore(cutoff receipt.Timestamp) error {
	d.usage.Lock()
	defer d.usage.Unlock()
	if d.isClosed.Load() || slices.ContainsFunc(d.frozen, func(frozen generation) bool {
		return mayHaveOrders(frozen.db, encodeOrderBound(cutoff), []byte{prefixOrder + 1})
	}) {
		return nil
	}
	for len(d.frozen) > 0 {
		earliest := d.frozen[len(d.frozen)-1]
		marker, err := replaceMarker(d.options.FS, earliest.directory, frozenFlag)
		if err != nil {
			return err
		}
		d.frozen = d.frozen[:len(d.frozen)-1]
		if err := errors.Join(marker.Close(), earliest.db.Close(), d.options.FS.RemoveAll(earliest.directory)); err != nil {
			return err
		}
	}
	return nil
}

// checkNoFrozenOrdersBefore returns an error if a frozen generation keeps orders that precede cutoff.
// Deleting only their newer bindings and outcomes from the writable generation would expose the frozen ones.
func (d *database) checkNoFrozenOrdersBefore(cutoff receipt.Timestamp) error {
	for _, frozen := range d.frozen {
		if mayHaveOrders(frozen.db, []byte{prefixOrder}, encodeOrderBound(cutoff)) {
			return fmt.Errorf("nothing was deleted: the read-only database %s can only be deleted whole, and has later orders", frozen.directory)
		}
	}
	return nil
}

func mayHaveOrders(db *pebble.DB, lowerBound, upperBound []byte) bool {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound})
	if err != nil {
		return true
	}
	hasOrder := iterator.First()
	return iterator.Close() != nil || hasOrder
}
