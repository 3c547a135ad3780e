package memfs

import (
	"bytes"
	"maps"
	"slices"
	"strings"
)

// sectorBytes is the unit that a power loss keeps or drops whole.
const sectorBytes = 512

// Kill simulates the death of the process: open files become invalid and the
// lock is released, but unsynced data stays in the cache. It cancels FailAfter.
func (f *FS) Kill() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.generation++
	f.locked, f.remainingOperations = false, -1
}

// Crash simulates a power loss. It is Kill, and keeps only a random subset of
// the unsynced sectors, file sizes and directory changes.
func (f *FS) Crash() {
	f.Kill()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	keptPercent := []int{0, 0, 50, 90}[f.random.IntN(4)]
	isKept := func() bool { return f.random.IntN(100) < keptPercent }
	for _, change := range f.unsyncedChanges {
		if isKept() {
			change.applyTo(f.durableFiles)
		}
	}
	f.files, f.unsyncedChanges = maps.Clone(f.durableFiles), nil
	for _, name := range slices.Sorted(maps.Keys(f.files)) {
		node := f.files[name]
		node.revertUnwrittenSectors()
		if isKept() {
			node.durableData = resizeBytes(node.durableData, len(node.data))
		}
		end := min(len(node.data), len(node.durableData))
		for offset := node.cleanBytes &^ (sectorBytes - 1); offset < end; offset += sectorBytes {
			if isKept() {
				copy(node.durableData[offset:], node.data[offset:min(offset+sectorBytes, end)])
			}
		}
		node.data = append(node.data[:node.cleanBytes], node.durableData[node.cleanBytes:]...)
		node.cleanBytes = len(node.data)
	}
}

// Clone returns an independent, unlocked and fully synced copy of the files.
func (f *FS) Clone() *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clone := New(f.random.Uint64())
	for name, node := range f.files {
		copied := &inode{data: bytes.Clone(node.data)}
		copied.syncData()
		clone.files[name], clone.durableFiles[name] = copied, copied
	}
	return clone
}

// FailAfter lets operationCount more mutations (writes, syncs and directory
// changes) succeed, and fails the rest with ErrInjected. -1 cancels it.
func (f *FS) FailAfter(operationCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.remainingOperations = operationCount
}

// SetSpaceLimit makes a write that would take UsedBytes above limitBytes stop
// there with ENOSPC. -1 removes the limit.
func (f *FS) SetSpaceLimit(limitBytes int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.spaceLimit = limitBytes
}

// UsedBytes returns the total size of the files.
func (f *FS) UsedBytes() int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.sumFileBytes()
}

func (f *FS) sumFileBytes() int64 {
	var total int64
	for _, node := range f.files {
		total += int64(len(node.data))
	}
	return total
}

// SyncCount returns the number of successful file syncs.
func (f *FS) SyncCount() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.syncCount
}

// ReadFile returns a copy of a file's contents, or nil if it does not exist.
func (f *FS) ReadFile(name string) []byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if node := f.files[name]; node != nil {
		return bytes.Clone(node.data)
	}
	return nil
}

// FlipBit inverts a random bit of an existing byte, in the cache and on the disk.
func (f *FS) FlipBit(name string, offset int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.flipBit(f.files[name], offset)
}

func (f *FS) flipBit(node *inode, offset int) {
	mask := byte(1) << f.random.IntN(8)
	node.data[offset] ^= mask
	if offset < len(node.durableData) {
		node.durableData[offset] ^= mask
	}
}

// FlipRandomBit inverts one synced bit, which may be padding, of a random file
// whose name ends with suffix (".log", ".index" or ".snapshot"). It returns the
// name, or the empty string if there is no such file.
func (f *FS) FlipRandomBit(suffix string) string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(f.files)), func(name string) bool {
		return !strings.HasSuffix(name, suffix) || f.files[name].cleanBytes == 0
	})
	if len(names) == 0 {
		return ""
	}
	name := names[f.random.IntN(len(names))]
	f.flipBit(f.files[name], f.random.IntN(f.files[name].cleanBytes))
	return name
}
