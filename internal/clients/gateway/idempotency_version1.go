package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tevora-clearing/tessera/internal/clients/orderstore"
	"github.com/tevora-clearing/tessera/internal/common/durable"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/receipt"
)

// version1Directory has one file per idempotency key, as earlier releases wrote them. It is only read.
// The empty value stands for a profile without one, which saves a system call per key.
type version1Directory string

func findVersion1Directory(profile identity.Profile) version1Directory {
	path := filepath.Join(profile.Directory, "gateway", "requests")
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	return version1Directory(path)
}

type version1File struct {
	FormatVersion int             `json:"format_version"`
	Fingerprint   receipt.Digest  `json:"fingerprint"`
	Request       []byte          `json:"request"`
	InputStates   []receipt.State `json:"input_states"`
}

func (d version1Directory) getPath(key string) string {
	name := hashKey(key)
	return filepath.Join(string(d), name[:2], name+".json")
}

// findRecord returns the Fingerprint and Request of an Idempotency-Key header, or fs.ErrNotExist.
func (d version1Directory) findRecord(ctx context.Context, header string) (orderstore.Record, error) {
	if d == "" {
		return orderstore.Record{}, fs.ErrNotExist
	}
	for _, key := range listKeySpellings(header) {
		record, err := timing.AwaitCall(ctx, func() (orderstore.Record, error) { return readVersion1File(d.getPath(key)) })
		if ctx.Err() != nil {
			return record, fmt.Errorf("%w: %w", orderstore.ErrUnavailable, ctx.Err())
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return record, err
		}
	}
	return orderstore.Record{}, fs.ErrNotExist
}

func readVersion1File(path string) (record orderstore.Record, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return record, err
	}
	var file version1File
	err = json.Unmarshal(content, &file)
	switch {
	case err != nil:
		return record, fmt.Errorf("%s: %w", path, err)
	case file.FormatVersion != 1:
		return record, fmt.Errorf("%s: format_version is %d, expected 1", path, file.FormatVersion)
	}
	record = orderstore.Record{Fingerprint: file.Fingerprint, Request: append(appendStates(nil, file.InputStates), file.Request...)}
	// The file's creator may have failed before its own sync.
	return record, durable.SyncDirectory(filepath.Dir(path))
}
