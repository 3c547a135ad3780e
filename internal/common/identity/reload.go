package identity

import (
	"crypto/sha256"
	"crypto/tls"
	"os"
	"sync"
)

// FileWatcher detects changes to the contents of small files by polling. It is
// not safe for concurrent use.
type FileWatcher struct {
	digests map[string][sha256.Size]byte
}

// NewFileWatcher records the present contents of paths.
func NewFileWatcher(paths ...string) *FileWatcher {
	w := &FileWatcher{digests: map[string][sha256.Size]byte{}}
	for _, path := range paths {
		w.digests[path] = hashFile(path)
	}
	return w
}

// CheckForChange reports whether a file has changed since the previous call.
func (w *FileWatcher) CheckForChange() (hasChanged bool) {
	for path, previous := range w.digests {
		w.digests[path] = hashFile(path)
		hasChanged = hasChanged || w.digests[path] != previous
	}
	return hasChanged
}

func hashFile(path string) [sha256.Size]byte {
	content, _ := os.ReadFile(path) // An unreadable file counts as empty; loading it reports the error.
	return sha256.Sum256(content)
}

// NewCertificateLoader returns a tls.Config.GetCertificate that follows renewals of two
// PEM files. While they are not a valid pair, as between their two writes, it keeps the last one.
func NewCertificateLoader(certificatePath, keyPath string) (func(*tls.ClientHelloInfo) (*tls.Certificate, error), error) {
	watcher := NewFileWatcher(certificatePath, keyPath)
	initial, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	current := &initial
	return func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if watcher.CheckForChange() {
			renewed, err := tls.LoadX509KeyPair(certificatePath, keyPath)
			if err == nil {
				current = &renewed
			}
		}
		return current, nil
	}, nil
}
