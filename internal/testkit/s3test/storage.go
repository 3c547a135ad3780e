package s3test

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
)

const storagePrefix = "tessera"

// Storage is a test's object storage: a Server behind a Proxy or, if SeaweedFS is not installed, a directory.
// Its methods bypass the Proxy, and fail the test on an error.
type Storage struct {
	URL string
	// Server and Proxy are nil for a directory.
	Server *Server
	Proxy  *Proxy

	t         testing.TB
	client    *minio.Client
	directory string
}

// NewStorage needs an earlier SetCredentials. The test's end removes the storage.
func NewStorage(t testing.TB) *Storage {
	if FindExecutable() == "" {
		return NewDirectoryStorage(t)
	}
	s := &Storage{t: t}
	var err error
	s.Server, err = StartServer(t.Context(), t.TempDir())
	s.requireNoError(err)
	t.Cleanup(s.Server.Stop)
	s.Proxy = StartProxy(s.Server)
	t.Cleanup(s.Proxy.Close)
	s.URL = s.Proxy.FormatURL(storagePrefix)
	s.client, err = s.Server.NewClient()
	s.requireNoError(err)
	return s
}

// NewDirectoryStorage is NewStorage without a Server.
func NewDirectoryStorage(t testing.TB) *Storage {
	directory := t.TempDir()
	return &Storage{t: t, directory: directory, URL: "file://" + directory}
}

// RequireServer is NewStorage for a test that needs the Proxy. It skips the test if SeaweedFS is not installed.
func RequireServer(t testing.TB) *Storage {
	if FindExecutable() == "" {
		t.Skipf("the test needs SeaweedFS: set %s to the path of weed", ExecutableVariable)
	}
	return NewStorage(t)
}

func (s *Storage) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// ListObjects returns the ascending names that contain substring.
func (s *Storage) ListObjects(substring string) (names []string) {
	addName := func(name string) {
		if strings.Contains(name, substring) && !strings.HasSuffix(name, ".tmp") {
			names = append(names, name)
		}
	}
	if s.Server == nil {
		s.requireNoError(fs.WalkDir(os.DirFS(s.directory), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				addName(name)
			}
			return nil // A replica may have removed the directory.
		}))
		return names
	}
	for object := range s.client.ListObjectsIter(s.t.Context(), BucketName, minio.ListObjectsOptions{Prefix: storagePrefix + "/", Recursive: true}) {
		s.requireNoError(object.Err)
		addName(strings.TrimPrefix(object.Key, storagePrefix+"/"))
	}
	return names
}

// ReadObject returns the contents of an object.
func (s *Storage) ReadObject(name string) []byte {
	if s.Server == nil {
		content, err := os.ReadFile(filepath.Join(s.directory, name))
		s.requireNoError(err)
		return content
	}
	object, err := s.client.GetObject(s.t.Context(), BucketName, storagePrefix+"/"+name, minio.GetObjectOptions{})
	s.requireNoError(err)
	defer object.Close()
	content, err := io.ReadAll(object)
	s.requireNoError(err)
	return content
}

// WriteObject creates or replaces an object.
func (s *Storage) WriteObject(name string, content []byte) {
	if s.Server == nil {
		path := filepath.Join(s.directory, name)
		s.requireNoError(os.MkdirAll(filepath.Dir(path), 0o700))
		s.requireNoError(os.WriteFile(path, content, 0o600))
		return
	}
	_, err := s.client.PutObject(s.t.Context(), BucketName, storagePrefix+"/"+name, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
	s.requireNoError(err)
}

// DeleteObject deletes an object, if it exists.
func (s *Storage) DeleteObject(name string) {
	if s.Server == nil {
		s.requireNoError(os.RemoveAll(filepath.Join(s.directory, name)))
		return
	}
	s.requireNoError(s.client.RemoveObject(s.t.Context(), BucketName, storagePrefix+"/"+name, minio.RemoveObjectOptions{}))
}

// Damage is a change of one object.
type Damage func(s *Storage, name string)

// Damages has each kind of Damage by its name.
var Damages = map[string]Damage{
	"deleted": (*Storage).DeleteObject,
	"truncated": func(s *Storage, name string) {
		content := s.ReadObject(name)
		s.WriteObject(name, content[:len(content)/3])
	},
	// Every chunk that is verified at once gets an inverted bit.
	"corrupted": func(s *Storage, name string) {
		const strideBytes = 97
		content := s.ReadObject(name)
		for index := len(content) - 1; index >= 0; index -= strideBytes {
			content[index] ^= 1
		}
		s.WriteObject(name, content)
	},
}
