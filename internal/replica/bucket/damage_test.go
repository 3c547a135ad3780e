package bucket

import (
	"errors"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/testkit/s3test"
	"github.com/tevora-clearing/tessera/proof"
)

// selectObject returns the first object of each kind, which has old blocks or their postings.
func (r *testReplica) selectObject(directory, suffix string) string {
	names := r.objects.ListObjects(r.owner + "/" + directory + "/")
	return names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })]
}

var objectKinds = [][2]string{{"blocks", ".archive"}, {"tables", ".table"}, {"index", ".table"}, {"index", ".postings"}}

func TestDamagedObjectGivesNoWrongAnswerAndIsRepaired(t *testing.T) {
	t.Parallel()
	damages := map[string]s3test.Damage{
		// The replacement is a valid object of the same kind.
		"replaced": func(s *s3test.Storage, name string) {
			others := slices.DeleteFunc(s.ListObjects(strings.Split(name, "/")[1]+"/"), func(other string) bool { return path.Ext(other) != path.Ext(name) })
			s.WriteObject(name, s.ReadObject(others[len(others)-1]))
		},
	}
	for name, damage := range s3test.Damages {
		damages[name] = damage
	}
	for name, damage := range damages {
		for _, kind := range objectKinds {
			t.Run(name+"_"+kind[0]+kind[1], func(t *testing.T) {
				t.Parallel()
				r := newTestReplica(t, s3test.NewDirectoryStorage(t))
				r.growThrough(2000)
				damage(r.objects, r.selectObject(kind[0], kind[1]))
				r.restart()
				if r.countFailures() == 0 {
					t.Fatal("no read noticed the damage")
				}
				_, err := r.checkSuspects()
				requireNoError(t, err)
				if status := r.GetStatus(); r.countFailures() == 0 || status.DamagedBlocks+status.UnindexedBlocks == 0 {
					t.Fatalf("before the repair, every read succeeds or status is %+v", status)
				}
				if count := r.copyFromPeers(name != "deleted"); count > 200 || (count == 0) != (kind[0] == "index") {
					t.Fatalf("the repair copied %d blocks", count)
				}
				r.restart()
				r.requireWholeHistory()
			})
		}
	}
}

// The other shard is valid in itself, and has none of the keys.
func TestShardCannotReplaceAnother(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	r.growThrough(4000)
	first := r.root.Load().Runs[0]
	if first.countShards() < 2 {
		t.Fatalf("the first run is %+v, expected several shards", first)
	}
	for _, name := range r.objects.ListObjects(first.formatDirectory(1) + "/1") {
		r.objects.WriteObject(path.Join(path.Dir(name), "0"+path.Base(name)[1:]), r.objects.ReadObject(name))
	}
	r.restart()
	if r.countFailures() == 0 {
		t.Fatal("no search read the shard")
	}
}

func TestDamageIsFoundWithoutAQuery(t *testing.T) {
	t.Parallel()
	for _, kind := range objectKinds {
		for _, name := range []string{"deleted", "corrupted"} {
			t.Run(name+"_"+kind[0]+kind[1], func(t *testing.T) {
				t.Parallel()
				r := newTestReplica(t, s3test.NewDirectoryStorage(t))
				r.growThrough(1500)
				s3test.Damages[name](r.objects, r.selectObject(kind[0], kind[1]))
				if name == "deleted" {
					r.auditObjects(r.root.Load())
				}
				for height := uint64(1); name == "corrupted" && height < r.root.Load().Blocks.GetEndHeight(); {
					height, _ = r.scrubFileAt(height)
				}
				if status := r.GetStatus(); status.DamagedBlocks+status.UnindexedBlocks == 0 {
					t.Fatal("the damage was not found")
				}
				r.copyFromPeers(true)
				r.restart()
				r.requireWholeHistory()
			})
		}
	}
}

func (r *testReplica) readAllObjects() map[string][]byte {
	contents := map[string][]byte{}
	for _, name := range r.objects.ListObjects("") {
		contents[name] = r.objects.ReadObject(name)
	}
	return contents
}

func (r *testReplica) replaceAllObjects(contents map[string][]byte) {
	for _, name := range r.objects.ListObjects("") {
		r.objects.DeleteObject(name)
	}
	for name, content := range contents {
		r.objects.WriteObject(name, content)
	}
}

func TestLostOrStaleBucketIsFilledAgain(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"empty", "stale", "empty_and_wiped", "stale_and_wiped", "peer's_and_wiped"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newTestReplica(t, s3test.NewDirectoryStorage(t))
			r.growThrough(1000)
			contents := r.readAllObjects()
			r.growThrough(2500)
			r.replaceAllObjects(contents)
			if strings.HasPrefix(name, "empty") {
				r.replaceAllObjects(nil)
			}
			if strings.HasPrefix(name, "peer's") {
				r.owner = "replica-1"
				for name, content := range contents {
					r.objects.WriteObject(strings.Replace(name, "replica-0", r.owner, 1), content)
				}
			}
			r.restart()
			if strings.HasSuffix(name, "wiped") {
				r.wipe()
			} else if r.countFailures() == 0 {
				t.Fatal("no read noticed the loss")
			}
			_, err := r.refreshRoot()
			requireNoError(t, err)
			r.auditObjects(r.root.Load())
			if count := r.copyFromPeers(true); count < 1000 || (count < 2000) != strings.HasPrefix(name, "stale") {
				t.Fatalf("the replica copied %d blocks", count)
			}
			r.restart()
			r.requireWholeHistory()
		})
	}
}

func TestObjectsThatComeBackNeedNoPeer(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	r.growThrough(2000)
	contents := r.readAllObjects()
	r.replaceAllObjects(nil)
	r.restart()
	r.auditObjects(r.root.Load())
	r.growThrough(3000)
	if firstHeight, _ := r.store.FirstHeight(); firstHeight != 1 || r.countFailures() == 0 {
		t.Fatalf("with another URL the archive starts at %d, or every read succeeds", firstHeight)
	}
	for name, content := range contents {
		r.objects.WriteObject(name, content)
	}
	r.auditObjects(r.root.Load())
	if count := r.copyFromPeers(true); count > 0 {
		t.Fatalf("the replica copied %d blocks", count)
	}
	r.requireWholeHistory()
}

func TestEitherCopyOfTheRootSuffices(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	r.growThrough(1500)
	for _, suffix := range rootSuffixes {
		s3test.Damages["corrupted"](r.objects, r.selectObject(rootDirectory, suffix))
		r.wipe()
		if count := r.copyFromPeers(true); count > 300 {
			t.Fatalf("the replica copied %d blocks", count)
		}
		r.growThrough(r.store.CommittedHeight() + 500)
	}
	r.requireWholeHistory()
}

// These objects have valid signatures, as with a stolen key.
func TestFetchedBlocksMustMatchCertifiedHeaders(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	r.growThrough(1500)
	r.restart()
	r.config.VerifyCertificate = func(*proof.CertifiedHeader) error { return proof.ErrInvalidCertificate }
	requireError(t, r.checkHeight(1), storage.ErrUnavailable)
	r.restart()
	forged := makeEntry(0, forkHeight)
	requireNoError(t, r.verifyEntry(&forged, false))
	if r.verifyEntry(&forged, true) == nil {
		t.Error("a block that its header does not cover is accepted")
	}
	forged.Events = makeEntry(1, forkHeight).Events
	if r.verifyEntry(&forged, false) == nil {
		t.Error("other events are accepted")
	}
}

func TestFileStaysUntilItsUploadIsReadBack(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.RequireServer(t))
	var alteredCount atomic.Int64
	r.objects.Proxy.SetFault(func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, ".archive") {
			content, _ := io.ReadAll(request.Body)
			content[len(content)/2] ^= 1
			request.Body = io.NopCloser(strings.NewReader(string(content)))
			alteredCount.Add(1)
		}
		return false
	})
	r.commitThrough(1500)
	err := errors.Join(r.runSteps(), r.runSteps())
	if err == nil || !strings.Contains(err.Error(), "read back") || alteredCount.Load() == 0 || !r.store.HasLocalBlock(1) || r.GetStatus().Height > 0 {
		t.Fatalf("after %d altered uploads, error is %v and status is %+v", alteredCount.Load(), err, r.GetStatus())
	}
	r.objects.Proxy.SetFault(nil)
	requireNoError(t, r.runSteps())
	r.requireWholeHistory()
}

func TestObjectThatIsLostBeforeItsEvictionIsUploadedAgain(t *testing.T) {
	t.Parallel()
	r := newTestReplica(t, s3test.NewDirectoryStorage(t))
	r.growThrough(300)
	if !r.store.HasLocalBlock(1) {
		t.Fatal("the first file is evicted already")
	}
	r.objects.DeleteObject(r.selectObject("blocks", ".archive"))
	r.growThrough(1500)
	r.requireWholeHistory()
}
