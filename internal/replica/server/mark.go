package server

import (
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tevora-clearing/tessera/internal/replica/rebuild"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

// FindMarkPath returns the path of the replica's high-water mark. By default it is beside
// the key, where a snapshot of the data volume does not include it. Keys are often in
// a read-only directory; then it is beside the data directory, and stays there.
func (c Config) FindMarkPath() string {
	name := fmt.Sprintf("replica-%d-%d.mark", c.Ledger, c.Replica)
	if c.MarkDirectory != "" {
		return filepath.Join(c.MarkDirectory, name)
	}
	keyDirectory, besideData := filepath.Dir(c.KeyFile), filepath.Join(c.DataDirectory, "..", name)
	if unix.Access(besideData, unix.F_OK) == nil || unix.Access(keyDirectory, unix.W_OK) != nil {
		return besideData
	}
	return filepath.Join(keyDirectory, name)
}

// LocateDisk returns the replica's data directory and high-water mark.
func (c Config) LocateDisk() rebuild.Disk {
	return rebuild.Disk{
		Name: c.DataDirectory, Directory: c.LocateVolumes(), Mark: storage.NewMarkLocation(c.DataDirectory, c.FindMarkPath()),
	}
}

// AdoptDataDirectory calls rebuild.AdoptDisk for a stopped replica.
func AdoptDataDirectory(config Config, options rebuild.AdoptionOptions) (rebuild.Adoption, error) {
	genesis, err := config.LoadGenesis()
	if err != nil {
		return rebuild.Adoption{}, err
	}
	return rebuild.AdoptDisk(config.LocateDisk(), config.StorageOptions(genesis).Identity, options)
}
