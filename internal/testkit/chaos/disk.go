package chaos

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	staleCopySuffix = ".stale"
	// stopDelay lets the system calls that are in progress at a SIGSTOP return.
	stopDelay = 100 * time.Millisecond
)

// copyDataDirectory saves a crash-consistent copy of target's data directory.
func (c *Cluster) copyDataDirectory(target *process) error {
	config, err := c.LoadConfig(target.id)
	if err != nil {
		return err
	}
	if !target.state.isPaused {
		c.signalIfRunning(target.id, syscall.SIGSTOP)
		defer c.signalIfRunning(target.id, syscall.SIGCONT)
		time.Sleep(stopDelay)
	}
	return os.CopyFS(config.DataDirectory+staleCopySuffix, os.DirFS(config.DataDirectory))
}

// damageDisk kills replica id and applies the data loss of fault.
func (c *Cluster) damageDisk(id proof.ReplicaID, fault Fault) error {
	config, err := c.LoadConfig(id)
	err = errors.Join(err, c.KillReplica(id))
	if err != nil {
		return err
	}
	if fault.Kind == CorruptLog {
		return corruptLog(config.DataDirectory)
	}
	if err := os.RemoveAll(config.DataDirectory); err != nil || fault.Kind == Wipe {
		return err
	}
	if fault.Undetectable {
		// A replica trusts a directory that has neither an anchor nor a mark.
		anchorPath := filepath.Join(config.DataDirectory+staleCopySuffix, storage.AnchorFileName)
		if err := errors.Join(os.RemoveAll(anchorPath), os.Remove(config.FindMarkPath())); err != nil {
			return err
		}
	}
	return os.Rename(config.DataDirectory+staleCopySuffix, config.DataDirectory)
}

// corruptLog inverts a bit in the middle of the written part of the last log segment.
func corruptLog(directory string) error {
	segments, err := fs.Glob(os.DirFS(directory), "*.log")
	if err != nil || len(segments) == 0 {
		return errors.Join(err, fmt.Errorf("%s has no log segment", directory))
	}
	path := filepath.Join(directory, segments[len(segments)-1])
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// Zero bytes may be preallocated space or padding, which no checksum covers.
	written := bytes.TrimRight(content, "\x00")
	firstHalf := bytes.TrimRight(written[:len(written)/2], "\x00")
	if len(firstHalf) == 0 {
		return fmt.Errorf("log segment %s is empty", path)
	}
	firstHalf[len(firstHalf)-1] ^= 1
	return os.WriteFile(path, content, 0o600)
}
