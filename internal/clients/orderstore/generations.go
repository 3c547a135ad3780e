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
			return nil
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
	value, err := readValue(d.db, key)
	for index := 0; value == nil && err == nil && index < len(d.frozen); index++ {
		value, err = readValue(d.frozen[index].db, key)
	}
	return value, err
}

// deleteFrozenBefore deletes the frozen generations once all their orders precede cutoff.
// It starts with the latest, because a key can name an order of an earlier generation.
func (d *database) deleteFrozenBefore(cutoff receipt.Timestamp) error {
	d.usage.Lock()
	defer d.usage.Unlock()
	if d.isClosed.Load() || slices.ContainsFunc(d.frozen, func(frozen generation) bool { return mayHaveOrdersFrom(frozen.db, cutoff) }) {
		return nil
	}
	for len(d.frozen) > 0 {
		latest := d.frozen[0]
		marker, err := replaceMarker(d.options.FS, latest.directory, frozenFlag)
		if err != nil {
			return err
		}
		d.frozen = d.frozen[1:]
		if err := errors.Join(marker.Close(), latest.db.Close(), d.options.FS.RemoveAll(latest.directory)); err != nil {
			return err
		}
	}
	return nil
}

func mayHaveOrdersFrom(db *pebble.DB, cutoff receipt.Timestamp) bool {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: encodeOrderBound(cutoff), UpperBound: []byte{prefixOrder + 1}})
	if err != nil {
		return true
	}
	hasOrder := iterator.First()
	return iterator.Close() != nil || hasOrder
}
