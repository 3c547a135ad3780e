package memfs

import (
	"io"
	"io/fs"
	"maps"
	"slices"
	"syscall"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

const (
	directAlignment = 4096
	syncOperation   = "sync"
)

// inode holds a file's cached and durable contents, which agree below cleanBytes.
type inode struct {
	data, durableData []byte
	cleanBytes        int
	// unwrittenSectors holds the disk's contents, by offset, where a failed sync has
	// marked the cache clean, as Linux does. Only another write makes such a sector durable.
	unwrittenSectors map[int][]byte
	// rewrittenOffsets are those of the unwritten sectors that the next sync writes.
	rewrittenOffsets []int
}

func resizeBytes(data []byte, size int) []byte {
	if size <= len(data) {
		return data[:size]
	}
	return append(data, make([]byte, size-len(data))...)
}

func (n *inode) resize(size int) {
	if size < len(n.data) {
		n.markDirty(size, len(n.data))
	}
	n.data = resizeBytes(n.data, size)
}

func (n *inode) syncData() {
	n.durableData = append(n.durableData[:n.cleanBytes], n.data[n.cleanBytes:]...)
	n.cleanBytes = len(n.data)
	for _, offset := range n.rewrittenOffsets {
		delete(n.unwrittenSectors, offset)
	}
	n.rewrittenOffsets = nil
}

func (n *inode) failSync() {
	if n.unwrittenSectors == nil {
		n.unwrittenSectors = map[int][]byte{}
	}
	for offset := n.cleanBytes &^ (sectorBytes - 1); offset < len(n.data); offset += sectorBytes {
		if n.unwrittenSectors[offset] == nil {
			n.unwrittenSectors[offset] = make([]byte, sectorBytes)
			copy(n.unwrittenSectors[offset], n.durableData[min(offset, len(n.durableData)):])
		}
	}
	n.rewrittenOffsets = nil
}

// markDirty records a change of the bytes from start to end.
func (n *inode) markDirty(start, end int) {
	n.cleanBytes = min(n.cleanBytes, start)
	for offset := start &^ (sectorBytes - 1); offset < end && len(n.unwrittenSectors) > 0; offset += sectorBytes {
		n.rewrittenOffsets = append(n.rewrittenOffsets, offset)
	}
}

// revertUnwrittenSectors makes durableData what the disk holds.
func (n *inode) revertUnwrittenSectors() {
	for _, offset := range slices.Sorted(maps.Keys(n.unwrittenSectors)) {
		copy(n.durableData[min(offset, len(n.durableData)):], n.unwrittenSectors[offset])
		copy(n.data[min(offset, len(n.data)):], n.unwrittenSectors[offset])
	}
	n.unwrittenSectors, n.rewrittenOffsets = nil, nil
}

type file struct {
	directory  *FS
	node       *inode
	name       string
	mode       storage.OpenMode
	generation int
	closed     bool
}

// runOperation calls apply under the mutex if the handle is usable.
func (f *file) runOperation(operation string, mutates bool, apply func() error) error {
	f.directory.mutex.Lock()
	defer f.directory.mutex.Unlock()
	if f.closed || f.generation != f.directory.generation {
		return newPathError(operation, f.name, fs.ErrClosed)
	}
	if mutates {
		if f.mode&storage.ModeWrite == 0 {
			return newPathError(operation, f.name, fs.ErrPermission)
		}
		if err := f.directory.beginMutation(operation, f.name); err != nil {
			if operation == syncOperation {
				f.node.failSync()
			}
			return err
		}
	}
	return apply()
}

func (f *file) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.runOperation("read", false, func() error {
		count = copy(buffer, f.node.data[min(int(offset), len(f.node.data)):])
		if count < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.runOperation("write", true, func() error {
		if f.mode&storage.ModeDirect != 0 && (offset%directAlignment != 0 || len(data)%directAlignment != 0) {
			return newPathError("write", f.name, syscall.EINVAL)
		}
		growth := int(offset) + len(data) - len(f.node.data)
		if limit := f.directory.spaceLimit; limit >= 0 {
			growth = min(growth, int(limit-f.directory.sumFileBytes()))
		}
		f.node.resize(len(f.node.data) + max(growth, 0))
		start := min(int(offset), len(f.node.data))
		f.node.markDirty(start, min(start+len(data), len(f.node.data)))
		count = copy(f.node.data[start:], data)
		if count < len(data) {
			return newPathError("write", f.name, syscall.ENOSPC)
		}
		return nil
	})
	return count, err
}

func (f *file) Size() (size int64, err error) {
	err = f.runOperation("stat", false, func() error {
		size = int64(len(f.node.data))
		return nil
	})
	return size, err
}

func (f *file) Truncate(size int64) error {
	return f.runOperation("truncate", true, func() error {
		f.node.resize(int(size))
		return nil
	})
}

func (f *file) Sync() error {
	return f.runOperation(syncOperation, true, func() error {
		f.node.syncData()
		f.directory.syncCount++
		return nil
	})
}

func (f *file) Close() error {
	return f.runOperation("close", false, func() error {
		f.closed = true
		return nil
	})
}

func (*file) Prefetch(int64, int) {}

func (*file) Preallocate(int64) {}
