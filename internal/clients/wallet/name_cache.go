package wallet

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

const validKeyCount = 1 << 12

// validKeys has keys that have passed Validate, indexed by their first bytes.
var validKeys [validKeyCount]atomic.Pointer[receipt.PublicKey]

// nameCache keeps resolved names, because decoding a key file costs more than a signature.
type nameCache struct {
	// names maps the name of a key, contact or account to its *resolvedName.
	names sync.Map
}

type resolvedName struct {
	publicKey receipt.PublicKey
	// files has the key and the contact and, if both are absent, the remote key and the account.
	files []fileVersion
	// checkedAt is the start of a check that found files unchanged, or 0.
	checkedAt atomic.Int64
}

// clockOrigin makes the times of checks monotonic.
var clockOrigin = time.Now()

func readClock() int64 { return int64(time.Since(clockOrigin)) }

// isCurrent reports whether the files were unchanged at some time after since. Concurrent callers share a check.
func (n *resolvedName) isCurrent(since int64) bool {
	if n.checkedAt.Load() > since {
		return true
	}
	startTime := readClock()
	if slices.ContainsFunc(n.files, func(file fileVersion) bool { return !file.isCurrent() }) {
		return false
	}
	n.checkedAt.Store(startTime) // A race can only leave an earlier time.
	return true
}

// fileVersion has a nil info if the file is absent or unreadable.
type fileVersion struct {
	path string
	info fs.FileInfo
}

func readFileVersion(path string, _ error) fileVersion {
	info, _ := os.Stat(path) // The read of the file reports both errors.
	return fileVersion{path, info}
}

func (v *fileVersion) isCurrent() bool {
	info, err := os.Stat(v.path)
	if v.info == nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	return err == nil && os.SameFile(info, v.info) && info.ModTime().Equal(v.info.ModTime())
}

// findName returns the last result of resolveName, whose files may have changed since, or nil.
func (c *nameCache) findName(name string) *resolvedName {
	entry, _ := c.names.Load(name)
	cached, _ := entry.(*resolvedName)
	return cached
}

// resolveName calls load, and keeps its result for findName.
func (c *nameCache) resolveName(profile identity.Profile, name string, load func(string) (receipt.PublicKey, error)) (receipt.PublicKey, error) {
	files := []fileVersion{readFileVersion(profile.KeyPath(name)), readFileVersion(profile.GetContactPath(name))}
	if files[0].info == nil && files[1].info == nil {
		files = append(files, readFileVersion(profile.GetRemoteKeyPath(name)), readFileVersion(profile.GetAccountPath(name)))
	}
	// A contact that is replaced at once can get the same inode and time.
	isStable := !slices.ContainsFunc(files[1:], func(file fileVersion) bool {
		return file.info != nil && time.Since(file.info.ModTime()) <= modificationTimeResolution
	})
	publicKey, err := load(name)
	if err == nil && isStable {
		c.names.Store(name, &resolvedName{publicKey: publicKey, files: files})
	} else {
		c.names.Delete(name)
	}
	return publicKey, err
}

// validateKey is publicKey.Validate.
func validateKey(publicKey receipt.PublicKey) error {
	slot := &validKeys[binary.LittleEndian.Uint32(publicKey[:])%validKeyCount]
	if cached := slot.Load(); cached != nil && *cached == publicKey {
		return nil
	}
	err := publicKey.Validate()
	if err == nil {
		slot.Store(new(publicKey))
	}
	return err
}
