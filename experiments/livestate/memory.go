package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
)

type memoryBackend struct {
	store        *table.Store
	tables       [2]*table.Table
	snapshotPath string
}

func openMemory(directory string) (backend, error) {
	m := &memoryBackend{store: table.NewStore(table.Options{}), snapshotPath: filepath.Join(directory, "snapshot")}
	m.tables[receiptTable] = m.store.NewTable("receipts", idSize, recordSize)
	m.tables[registryTable] = m.store.NewTable("registry", sha256.Size, 0)
	if err := m.restoreSnapshot(); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	m.store.Begin()
	return m, nil
}

func (m *memoryBackend) restoreSnapshot() error {
	file, err := os.Open(m.snapshotPath)
	if err != nil {
		return err
	}
	defer file.Close()
	root, err := os.ReadFile(m.snapshotPath + rootSuffix)
	if err != nil {
		return err
	}
	restorer, chunk := m.store.NewRestorer(), make([]byte, table.ChunkSize)
	defer restorer.Abort()
	restorer.Files = []storagetypes.DataFile{incrementFile{}}
	input := io.MultiReader(bytes.NewReader(root), file)
	for {
		size, err := input.Read(chunk)
		if errors.Is(err, io.EOF) {
			return errors.Join(restorer.Finish(), m.store.Install(restorer))
		}
		if err := errors.Join(err, restorer.AddChunk(chunk[:size])); err != nil {
			return err
		}
	}
}

func (m *memoryBackend) getValue(table byte, key []byte) ([]byte, bool) {
	return m.tables[table].Get(key)
}

func (m *memoryBackend) putValue(table byte, key, value []byte) { m.tables[table].Put(key, value) }

func (m *memoryBackend) deleteValue(table byte, key []byte) { m.tables[table].Delete(key) }

func (m *memoryBackend) commitBlock() error {
	defer m.store.Begin()
	return m.store.Commit()
}

func (m *memoryBackend) saveAndClose() error {
	defer m.store.Close()
	m.store.Rollback()
	file, err := os.Create(m.snapshotPath)
	if err != nil {
		return err
	}
	root, _, err := m.store.Checkpoint().WriteFiles(func(storagetypes.FileAccess) (storagetypes.DataFileWriter, error) {
		return incrementFile{file: file}, nil
	})
	return errors.Join(err, os.WriteFile(m.snapshotPath+rootSuffix, root, 0o600))
}

const rootSuffix = ".root"

// incrementFile is the only data file of a first checkpoint.
type incrementFile struct {
	storagetypes.DataFile
	file *os.File
}

func (f incrementFile) AppendChunk(chunk []byte) error {
	_, err := f.file.Write(chunk)
	return err
}

func (f incrementFile) Commit() (storagetypes.DataFile, error) { return f, f.file.Sync() }
func (f incrementFile) Close() error                           { return f.file.Close() }
func (incrementFile) Description() *storagetypes.FileDescription {
	return new(storagetypes.FileDescription)
}
func (incrementFile) Release() {}
