package rebuild

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/proof"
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
	// committed is the last certificate. With committedErr, which a lost disk may have, only its height is set.
	committed    proof.CertifiedHeader
	committedErr error
	// mark is the one found by openDisk.
	mark consensus.Mark
	// archivedHeight is above the log's height if the archive volume has outlived the data volume.
	archivedHeight uint64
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
	d.archivedHeight, err = storage.ReadArchivedHeight(d.Directory)
	if err != nil {
		return err
	}
	d.committed, d.committedErr = readLastCertificate(d.store)
	d.summary, err = consensus.ReadDisk(d.store, d.committed)
	return err
}

// readLastCertificate returns the zero value at genesis, and only the height with an error.
func readLastCertificate(store *storage.Store) (committed proof.CertifiedHeader, err error) {
	height := store.CommittedHeight()
	if height == 0 {
		return committed, nil
	}
	encoded, _, err := store.ReadCommit(height)
	if err == nil {
		committed, err = proof.ParseCertifiedHeader(encoded)
	}
	if err != nil {
		return proof.CertifiedHeader{Header: proof.Header{Height: height}}, fmt.Errorf("read the certificate at height %d: %w", height, err)
	}
	return committed, nil
}

func (d *openedDisk) syncState(state consensus.State) error {
	d.summary.State = state
	d.store.AppendState(state.Encode())
	return d.store.Sync()
}

// replaceData gives the data directory the state of source, and the history of all disks.
func (d *openedDisk) replaceData(source *openedDisk, disks []*openedDisk, reportBytes func(count int)) error {
	err := d.store.Close()
	d.store, d.summary = nil, source.summary
	if err != nil {
		return err
	}
	var peers []storage.FS
	for _, disk := range disks {
		if disk != d && disk != source {
			peers = append(peers, disk.Directory)
		}
	}
	return source.store.CloneTo(d.Directory, reportBytes, peers...)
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
