package storage

import (
	"sync"
	"unsafe"
)

const (
	// pageBytes is the alignment of direct I/O.
	pageBytes = 4096
	// flushThresholdBytes is the buffer size at which an appender's user flushes
	// without waiting for a sync.
	flushThresholdBytes = 4 << 20
)

func roundUpToPage(size int) int { return (size + pageBytes - 1) &^ (pageBytes - 1) }

// allocateAligned returns whole pages, at least size bytes, at a page-aligned address.
func allocateAligned(size int) []byte {
	size = roundUpToPage(size)
	buffer := make([]byte, size+pageBytes)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % pageBytes)
	return buffer[start : start+size : start+size]
}

// appender buffers appends to a file and writes whole pages. It pads the last
// page with zeros and rewrites it at the next flush; a sector is written
// atomically, so its earlier bytes survive a power loss.
type appender struct {
	file         File
	buffer       []byte // the file's contents from bufferOffset on
	bufferOffset int64
	writtenBytes int64
	// detached holds the file's contents from detachedOffset on while they are being written.
	detached       []byte
	detachedOffset int64
}

func createAppender(directory FS, name string) (*appender, error) {
	file, err := directory.Open(name, ModeWrite|ModeTruncate|ModeDirect)
	return &appender{file: file}, err
}

// resumeAppender truncates file to size and continues after it. It writes the bytes
// from syncedBytes on again: after a failed sync, Linux keeps pages that never
// reached the disk readable but marks them clean, so a later sync would skip them.
func resumeAppender(file File, syncedBytes, size int64) (*appender, error) {
	a := &appender{file: file, bufferOffset: syncedBytes - syncedBytes%pageBytes, writtenBytes: syncedBytes}
	if err := file.Truncate(size); err != nil {
		return a, err
	}
	for offset := a.bufferOffset; offset < size; offset += flushThresholdBytes {
		data, err := readRange(file, offset, int(min(size-offset, flushThresholdBytes)))
		if err != nil {
			return a, err
		}
		a.appendBytes(data)
		if err := a.flushBuffer(); err != nil {
			return a, err
		}
	}
	return a, nil
}

func (a *appender) size() int64 { return a.bufferOffset + int64(len(a.buffer)) }

// reserveBytes ensures that appending count bytes keeps the buffer aligned.
func (a *appender) reserveBytes(count int) {
	if required := len(a.buffer) + count; required > cap(a.buffer) {
		a.buffer = append(allocateAligned(required + required/2)[:0], a.buffer...)
	}
}

func (a *appender) appendBytes(data []byte) {
	a.reserveBytes(len(data))
	a.buffer = append(a.buffer, data...)
}

// spareBuffers holds *[]byte that are empty and aligned.
var spareBuffers = sync.Pool{New: func() any { return new([]byte) }}

// detachBuffer starts a flush. Until finishFlush, appends may run beside writeDetached.
func (a *appender) detachBuffer() {
	wholeBytes := len(a.buffer) &^ (pageBytes - 1)
	a.buffer, a.detached, a.detachedOffset = *spareBuffers.Get().(*[]byte), a.buffer, a.bufferOffset
	a.appendBytes(a.detached[wholeBytes:])
	a.bufferOffset += int64(wholeBytes)
}

// writeDetached changes nothing that getUnwritten uses.
func (a *appender) writeDetached() error { return a.writePages(a.detached, a.detachedOffset) }

func (a *appender) finishFlush() {
	spareBuffers.Put(new(a.detached[:0]))
	a.writtenBytes, a.detached = a.detachedOffset+int64(len(a.detached)), nil
}

// getUnwritten returns the bytes of a record that ends after writtenBytes.
func (a *appender) getUnwritten(location extent) []byte {
	buffer, offset := a.buffer, a.bufferOffset
	if int64(location.offset) < offset {
		buffer, offset = a.detached, a.detachedOffset
	}
	return buffer[int64(location.offset)-offset:][:location.size]
}

func (a *appender) writePages(data []byte, offset int64) error {
	if a.writtenBytes == offset+int64(len(data)) {
		return nil
	}
	pages := data[:roundUpToPage(len(data))]
	clear(pages[len(data):])
	_, err := a.file.WriteAt(pages, offset)
	return err
}

// flushBuffer is the flush of an appender that no other goroutine uses, and so needs no second buffer.
func (a *appender) flushBuffer() error {
	if err := a.writePages(a.buffer, a.bufferOffset); err != nil {
		return err
	}
	a.writtenBytes = a.size()
	wholeBytes := len(a.buffer) &^ (pageBytes - 1)
	a.buffer = a.buffer[:copy(a.buffer, a.buffer[wholeBytes:])]
	a.bufferOffset += int64(wholeBytes)
	return nil
}

// publishFile makes the contents durable, and then gives the file its final name.
func (a *appender) publishFile(directory FS, currentName, finalName string) error {
	if err := a.flushBuffer(); err != nil {
		return err
	}
	if err := a.file.Sync(); err != nil {
		return err
	}
	return renameDurably(directory, currentName, finalName)
}
