// Package objectstore reads and writes the objects of an S3-compatible bucket or of a directory.
package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

// A request fails once it has transferred nothing for this long. A write includes the server's sync.
const (
	readTimeout  = 4 * time.Second
	writeTimeout = time.Minute
)

var (
	// ErrNotFound is the store's answer that an object does not exist. No other error says anything about its objects.
	ErrNotFound = errors.New("the object does not exist")
	errTimeout  = errors.New("the object store does not respond")
)

// Object is an entry of a listing. Name excludes the directory.
type Object struct {
	Name      string
	SizeBytes int64
}

// backend is one kind of store. Its names are paths with slashes.
type backend interface {
	// readObject copies up to size bytes from offset on. It copies none if the object ends before offset.
	readObject(ctx context.Context, name string, offset, size int64, output io.Writer) error
	// writeObject replaces the object atomically and durably.
	writeObject(ctx context.Context, name string, content *io.SectionReader) error
	listObjects(ctx context.Context, directory, startAfter string, limit int) ([]Object, error)
	deleteObject(ctx context.Context, name string) error
}

// Counters count the requests of a Store.
type Counters struct {
	Reads, Writes, Lists, Deletes, Failures, ReadBytes, WrittenBytes atomic.Uint64
}

// Store is the objects below one prefix. It is safe for concurrent use.
type Store struct {
	Counters Counters

	backend backend
	prefix  string
	// After a timeout only one read runs at a time, and the others fail at once, so that no caller's queue fills.
	isStalled, isProbing atomic.Bool
}

// runRequest calls request with a function that postpones its timeout.
func (s *Store) runRequest(ctx context.Context, timeout time.Duration, request func(ctx context.Context, onProgress func()) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(errTimeout) })
	defer timer.Stop()
	err := request(ctx, func() { timer.Reset(timeout) })
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil && !errors.Is(err, ErrNotFound) {
		s.Counters.Failures.Add(1)
	}
	return err
}

func (s *Store) runRead(ctx context.Context, counter *atomic.Uint64, request func(ctx context.Context, onProgress func()) error) error {
	if s.isStalled.Load() {
		if s.isProbing.Swap(true) {
			return errTimeout
		}
		defer s.isProbing.Store(false)
	}
	counter.Add(1)
	err := s.runRequest(ctx, readTimeout, request)
	s.isStalled.Store(errors.Is(err, errTimeout))
	return err
}

type progressWriter struct {
	output     *bytes.Buffer
	onProgress func()
}

func (w progressWriter) Write(data []byte) (int, error) {
	w.onProgress()
	return w.output.Write(data)
}

type progressReader struct {
	input      io.ReaderAt
	onProgress func()
}

func (r progressReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.onProgress()
	return r.input.ReadAt(buffer, offset)
}

// ReadRange returns size bytes of an object from offset on, or fewer if the object ends first.
func (s *Store) ReadRange(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	const maxReservedBytes = 32 << 20 // A larger size is only the limit of a small object.
	output := new(bytes.Buffer)
	if size <= maxReservedBytes {
		output.Grow(int(size))
	}
	err := s.runRead(ctx, &s.Counters.Reads, func(ctx context.Context, onProgress func()) error {
		return s.backend.readObject(ctx, s.prefix+name, offset, size, progressWriter{output, onProgress})
	})
	if err != nil {
		return nil, describeError("read", name, err)
	}
	s.Counters.ReadBytes.Add(uint64(output.Len()))
	return output.Bytes(), nil
}

// WriteObject atomically and durably creates or replaces an object. It may have done so even if it fails.
func (s *Store) WriteObject(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	s.Counters.Writes.Add(1)
	s.Counters.WrittenBytes.Add(uint64(size))
	return describeError("write", name, s.runRequest(ctx, writeTimeout, func(ctx context.Context, onProgress func()) error {
		return s.backend.writeObject(ctx, s.prefix+name, io.NewSectionReader(progressReader{content, onProgress}, 0, size))
	}))
}

// MaxListLimit is the most objects that one request lists.
const MaxListLimit = 1000

// ListObjects returns the first limit objects of directory whose names are above startAfter, in ascending order.
func (s *Store) ListObjects(ctx context.Context, directory, startAfter string, limit int) (objects []Object, _ error) {
	err := s.runRead(ctx, &s.Counters.Lists, func(ctx context.Context, _ func()) (err error) {
		objects, err = s.backend.listObjects(ctx, s.prefix+directory+"/", startAfter, limit)
		return err
	})
	return objects, describeError("list", directory, err)
}

// ListAllObjects returns every object of directory, in ascending order.
func (s *Store) ListAllObjects(ctx context.Context, directory string) (objects []Object, _ error) {
	for startAfter := ""; ; startAfter = objects[len(objects)-1].Name {
		page, err := s.ListObjects(ctx, directory, startAfter, MaxListLimit)
		objects = append(objects, page...)
		if err != nil || len(page) < MaxListLimit {
			return objects, err
		}
	}
}

// DeleteObject also succeeds if the object does not exist.
func (s *Store) DeleteObject(ctx context.Context, name string) error {
	s.Counters.Deletes.Add(1)
	return describeError("delete", name, s.runRequest(ctx, writeTimeout, func(ctx context.Context, _ func()) error {
		return s.backend.deleteObject(ctx, s.prefix+name)
	}))
}

func describeError(operation, name string, err error) error {
	if err != nil {
		return fmt.Errorf("%s %s: %w", operation, name, err)
	}
	return nil
}
