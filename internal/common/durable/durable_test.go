package durable

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
)

// requireOnlyFile also fails if a temporary file remains beside path.
func requireOnlyFile(t *testing.T, path, expectedContent string, expectedMode fs.FileMode) {
	t.Helper()
	content, readErr := os.ReadFile(path)
	info, statErr := os.Stat(path)
	entries, listErr := os.ReadDir(filepath.Dir(path))
	if err := errors.Join(readErr, statErr, listErr); err != nil {
		t.Fatal(err)
	}
	if string(content) != expectedContent || info.Mode() != expectedMode || len(entries) != 1 {
		t.Fatalf("content is %.20q, mode is %v and entries are %v, expected %.20q, %v and one entry", content, info.Mode(), entries, expectedContent, expectedMode)
	}
}

func TestOneConcurrentCreateFileSucceeds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "profile", "keys", "key")
	errs := make([]error, 8)
	var writers sync.WaitGroup
	for index := range errs {
		writers.Go(func() { errs[index] = CreateFile(path, []byte(strconv.Itoa(index)), 0o600) })
	}
	writers.Wait()
	creatorIndex := slices.Index(errs, nil)
	for index, err := range errs {
		if index != creatorIndex && !errors.Is(err, fs.ErrExist) {
			t.Errorf("writer %d: error is %v, expected %v", index, err, fs.ErrExist)
		}
	}
	requireOnlyFile(t, path, strconv.Itoa(creatorIndex), 0o600)
	if info, err := os.Stat(filepath.Dir(path)); err != nil || info.Mode().Perm() != 0o700 {
		t.Errorf("directory is %v with error %v, expected mode 0700", info, err)
	}
}

func TestReplaceFileDoesNotChangeAnOpenFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "manifest")
	if err := ReplaceFile(path, []byte("previous"), 0o600); err != nil {
		t.Fatal(err)
	}
	previous, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer previous.Close()
	if err := ReplaceFile(path, []byte("next"), 0o644); err != nil {
		t.Fatal(err)
	}
	requireOnlyFile(t, path, "next", 0o644)
	if content, err := io.ReadAll(previous); err != nil || string(content) != "previous" {
		t.Errorf("the open file has %q with error %v, expected the previous content", content, err)
	}
}

func TestLargeFileIsWrittenWhole(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "large"), bytes.Repeat([]byte("1234567"), 3<<20)
	if err := ReplaceFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, content) {
		t.Errorf("the file has %d bytes with error %v, expected the %d that were written", len(actual), err, len(content))
	}
}

func TestCreateFileBelowAFileFails(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	if err := CreateFile(path, []byte("secret"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := CreateFile(filepath.Join(path, "child"), nil, 0o600); !errors.Is(err, syscall.ENOTDIR) {
		t.Errorf("error is %v, expected %v", err, syscall.ENOTDIR)
	}
	requireOnlyFile(t, path, "secret", 0o600)
}

// A sync that is repeated after EIO can succeed although the data is lost.
func TestRetryInterruptedRepeatsOnlyEINTR(t *testing.T) {
	results, callCount := []error{syscall.EINTR, os.NewSyscallError("fdatasync", syscall.EINTR), syscall.EIO, nil}, 0
	err := RetryInterrupted(func() error {
		callCount++
		return results[callCount-1]
	})
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("error is %v after %d calls, expected %v", err, callCount, syscall.EIO)
	}
}
