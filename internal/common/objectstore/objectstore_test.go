package objectstore_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/objectstore"
	"github.com/tevora-clearing/tessera/internal/testkit/s3test"
)

func TestMain(m *testing.M) {
	s3test.SetCredentials()
	m.Run()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t *testing.T, url, credentialsPath string) *objectstore.Store {
	location, err := objectstore.ParseLocation(url)
	requireNoError(t, err)
	store, err := location.Open("replica", credentialsPath)
	requireNoError(t, err)
	return store
}

func writeText(t *testing.T, store *objectstore.Store, name, text string) {
	requireNoError(t, store.WriteObject(t.Context(), name, strings.NewReader(text), int64(len(text))))
}

func TestBothKindsOfStoreAgree(t *testing.T) {
	t.Parallel()
	for _, newStorage := range []func(testing.TB) *s3test.Storage{s3test.NewStorage, s3test.NewDirectoryStorage} {
		storage := newStorage(t)
		store := openStore(t, storage.URL, "")
		for _, name := range []string{"a/20_x", "a/10_x", "a/30_x", "ab/15_x"} {
			writeText(t, store, name, "0123456789")
		}
		for limits, expected := range map[[2]int64]string{{0, 1 << 30}: "0123456789", {0, 1}: "0", {2, 3}: "234", {9, 2}: "9", {10, 2}: "", {50, 2}: ""} {
			if data, err := store.ReadRange(t.Context(), "a/10_x", limits[0], limits[1]); err != nil || string(data) != expected {
				t.Errorf("%s: range %v is %q with error %v, expected %q", storage.URL, limits, data, err, expected)
			}
		}
		for startAfter, expected := range map[string]string{"": "[{10_x 10} {20_x 10}]", "20": "[{20_x 10} {30_x 10}]", "20_x": "[{30_x 10}]", "4": "[]"} {
			if objects, err := store.ListObjects(t.Context(), "a", startAfter, 2); err != nil || fmt.Sprint(objects) != expected {
				t.Errorf("%s: objects after %q are %v with error %v, expected %s", storage.URL, startAfter, objects, err, expected)
			}
		}
		requireNoError(t, errors.Join(store.DeleteObject(t.Context(), "ab/15_x"), store.DeleteObject(t.Context(), "ab/15_x")))
		objects, listErr := store.ListAllObjects(t.Context(), "ab")
		if _, err := store.ReadRange(t.Context(), "ab/15_x", 0, 1); !errors.Is(err, objectstore.ErrNotFound) || listErr != nil || len(objects) > 0 {
			t.Errorf("%s: a deleted object has error %v, and the listing is %v with error %v", storage.URL, err, objects, listErr)
		}
		if names := storage.ListObjects(""); !slices.Equal(names, []string{"replica/a/10_x", "replica/a/20_x", "replica/a/30_x"}) {
			t.Errorf("%s: names are %q", storage.URL, names)
		}
	}
}

func requireUnavailable(t *testing.T, store *objectstore.Store) {
	t.Helper()
	_, readErr := store.ReadRange(t.Context(), "a/b", 0, 1)
	_, listErr := store.ListAllObjects(t.Context(), "a")
	if readErr == nil || errors.Is(readErr, objectstore.ErrNotFound) || listErr == nil {
		t.Fatalf("errors are %v and %v, expected two that say nothing about the objects", readErr, listErr)
	}
}

func TestMissingDirectoryIsAnOutage(t *testing.T) {
	requireUnavailable(t, openStore(t, "file://"+filepath.Join(t.TempDir(), "unmounted"), ""))
}

func TestServerFailuresAreNotMissingObjects(t *testing.T) {
	t.Parallel()
	storage := s3test.RequireServer(t)
	requireUnavailable(t, openStore(t, strings.Replace(storage.URL, s3test.BucketName, "missing", 1), ""))
	credentialsPath := filepath.Join(t.TempDir(), "credentials")
	requireNoError(t, os.WriteFile(credentialsPath, []byte("[default]\naws_access_key_id = other\naws_secret_access_key = other\n"), 0o600))
	requireUnavailable(t, openStore(t, storage.URL, credentialsPath))

	store := openStore(t, storage.URL, "")
	writeText(t, store, "a/b", "text")
	var stalledCount atomic.Int64
	storage.Proxy.SetFault(func(_ http.ResponseWriter, request *http.Request) bool {
		stalledCount.Add(1)
		<-request.Context().Done()
		return true
	})
	if _, err := store.ReadRange(t.Context(), "a/b", 0, 1); err == nil {
		t.Fatal("a stalled read succeeded")
	}
	errs := make(chan error, 20)
	for range cap(errs) {
		go func() {
			_, err := store.ReadRange(t.Context(), "a/b", 0, 1)
			errs <- err
		}()
	}
	for range cap(errs) {
		if err := <-errs; err == nil || errors.Is(err, objectstore.ErrNotFound) {
			t.Fatalf("a stalled read has error %v", err)
		}
	}
	if count := stalledCount.Load(); count != 2 {
		t.Errorf("%d requests reached the stalled server, expected the first and one probe", count)
	}
	storage.Proxy.SetFault(nil)
	_, err := store.ReadRange(t.Context(), "a/b", 0, 1)
	requireNoError(t, err)
}

func TestErrorsShowNoSecret(t *testing.T) {
	const endpoint = "endpoint=http://127.0.0.1:1"
	for _, url := range []string{
		"s3://key:SECRET@bucket?" + endpoint, "s3://key:SECRET/x@bucket?" + endpoint, "s3://bucket?secret_key=SECRET&" + endpoint,
		"s3://bucket?endpoint=http://key:SECRET@127.0.0.1:1", "s3://bucket?use_path_style=SECRET&" + endpoint, "s3://bucket?endpoint=http://127.0.0.1:1/SECRET",
		"gs://SECRET", "/SECRET", "file://SECRET/path", "file:SECRET", "file:///path?SECRET", "s3://?" + endpoint,
	} {
		if _, err := objectstore.ParseLocation(url); err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%s has error %v, expected one without the secret", url, err)
		}
	}
	location, err := objectstore.ParseLocation("s3://bucket?" + endpoint)
	requireNoError(t, err)
	credentialsPath := filepath.Join(t.TempDir(), "credentials")
	requireNoError(t, os.WriteFile(credentialsPath, []byte("[default]\naws_secret_access_key SECRET\n"), 0o600))
	if _, err := location.Open("", credentialsPath); err == nil || strings.Contains(err.Error(), "SECRET") {
		t.Errorf("an invalid credentials file has error %v, expected one without the secret", err)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	if _, err := location.Open("", ""); err == nil {
		t.Error("a store without credentials was opened")
	}
}
