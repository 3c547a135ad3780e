package rebuild

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

// Disk is the data directory and the high-water mark of a stopped replica.
type Disk struct {
	// Name identifies it in errors.
	Name      string
	Directory storage.FS
	Mark      storage.MarkLocation
}

// openedDisk is a locked Disk.
type openedDisk struct {
	Disk
	// store is nil after replaceData.
	store   *storage.Store
	marks   *storage.MarkFile
	summary consensus.Disk
	// mark is the one found by openDisk.
	mark consensus.Mark
}

func openDisk(disk Disk, identity string) (*openedDisk, error) {
	opened := &openedDisk{Disk: disk}
	if err := opened.loadFiles(identity); err != nil {
		return nil, fmt.Errorf("%s: %w", disk.Name, errors.Join(err, opened.close()))
	}
	return opened, nil
}

func (d *openedDisk) loadFiles(identity string) (err error) {
	d.store, err = storage.Open(d.Directory, storage.Options{Identity: identity})
	if err != nil {
		return err
	}
	d.marks, err = storage.OpenMark(d.Directory, d.Mark)
	if err != nil {
		return err
	}
	d.mark, err = consensus.ReadMark(d.marks)
	if err != nil {
		return err
	}
	d.summary, err = consensus.ReadDisk(d.store, d.store.CommittedHeight())
	return err
}

func (d *openedDisk) syncState(state consensus.State) error {
	d.summary.State = state
	d.store.AppendState(state.Encode())
	return d.store.Sync()
}

// replaceData makes the data directory an exact copy of that of source.
func (d *openedDisk) replaceData(source *openedDisk, reportBytes func(count int)) error {
	err := d.store.Close()
	d.store, d.summary = nil, source.summary
	if err != nil {
		return err
	}
	return source.store.CloneTo(d.Directory, reportBytes)
}

func (d *openedDisk) close() (err error) {
	if d.marks != nil {
		err = d.marks.Close()
	}
	if d.store != nil {
		err = errors.Join(err, d.store.Close())
	}
	return err
}
