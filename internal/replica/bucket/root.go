package bucket

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/proof"
)

const rootDirectory = "roots"

// rootSuffixes name the two copies of a root.
var rootSuffixes = []string{".a", ".b"}

// root states what a replica has stored. Its size does not grow with the history, apart from a few runs and one writer per start.
// A root stays true, because blocks never change: an old one only covers fewer of them. It is immutable.
type root struct {
	Version int    `json:"version"`
	Owner   string `json:"owner"`
	// Lineage is drawn for a root without a predecessor. Generation counts its successors.
	Lineage    uint64 `json:"lineage,string"`
	Generation uint64 `json:"generation"`

	// Blocks never shrinks, so a block whose object is lost is never reported as pruned.
	Blocks storage.HeightSet `json:"blocks"`
	// FirstTimes has the time of the first block of each range.
	FirstTimes map[uint64]int64 `json:"first_times"`
	// LastHeader is the hash of the highest block's header.
	LastHeader []byte `json:"last_header"`
	// GapHeaders has an earlier LastHeader by the height after it, until Blocks has that height.
	GapHeaders map[uint64][]byte `json:"gap_headers,omitempty"`
	// Writers has, for each process that has uploaded files, the height after their last. A copy of the network
	// inherits the root but not the process, so the files that either uploads after the fork are in no root of the other.
	Writers map[uint64]uint64 `json:"writers"`

	// Runs ascend and are disjoint.
	Runs []run      `json:"runs"`
	Jobs []indexJob `json:"jobs,omitempty"`
	// Garbage are the runs whose objects are to be deleted.
	Garbage []run `json:"garbage,omitempty"`

	// name is empty for a root that was never written.
	name    string
	encoded []byte
}

func newEmptyRoot(owner string) *root {
	return &root{Version: formatVersion, Owner: owner, Lineage: rand.Uint64()}
}

func parseRoot(encoded []byte) (*root, error) {
	parsed := new(root)
	err := json.Unmarshal(encoded, parsed)
	if parsed.Version != formatVersion {
		return nil, fmt.Errorf("%w: the root of archive_url has version %d, expected %d", storage.ErrVersion, parsed.Version, formatVersion)
	}
	parsed.setEncoding(encoded)
	return parsed, err
}

// setEncoding derives a name that no other root has, so that none is ever overwritten. The most complete root has the highest.
func (r *root) setEncoding(encoded []byte) {
	hash := sha256.Sum256(encoded)
	r.name, r.encoded = fmt.Sprintf("%020d_%020d_%016x_%x", r.Blocks.CountHeights(), r.Generation, r.Lineage, hash[:8]), encoded
}

// deriveSuccessor returns a changed copy.
func (r *root) deriveSuccessor(change func(*root)) (*root, error) {
	next := *r
	next.Blocks, next.Runs, next.Jobs, next.Garbage = slices.Clone(r.Blocks), slices.Clone(r.Runs), slices.Clone(r.Jobs), slices.Clone(r.Garbage)
	next.Generation, next.FirstTimes = r.Generation+1, map[uint64]int64{}
	maps.Copy(next.FirstTimes, r.FirstTimes)
	next.GapHeaders, next.Writers = maps.Clone(r.GapHeaders), map[uint64]uint64{}
	maps.Copy(next.Writers, r.Writers)
	change(&next)
	encoded, err := json.Marshal(&next)
	next.setEncoding(encoded)
	return &next, err
}

// hasFile accepts a nil root.
func (r *root) hasFile(file uploadedFile) bool {
	return r != nil && file.EndHeight <= r.Writers[file.writer]
}

func (r *root) addBlocks(heights storage.HeightRange, firstTime int64, lastHeader proof.Hash) {
	if heights.EndHeight > r.Blocks.GetEndHeight() {
		r.GapHeaders, r.LastHeader = r.collectEndHeaders(), lastHeader[:]
	}
	r.Blocks.AddRange(heights)
	r.FirstTimes[heights.FirstHeight] = firstTime
	maps.DeleteFunc(r.FirstTimes, func(height uint64, _ int64) bool { return r.Blocks.Contains(height - 1) })
	maps.DeleteFunc(r.GapHeaders, func(height uint64, _ []byte) bool { return r.Blocks.Contains(height) })
}

// collectEndHeaders returns GapHeaders together with LastHeader.
func (r *root) collectEndHeaders() map[uint64][]byte {
	headers := map[uint64][]byte{}
	maps.Copy(headers, r.GapHeaders)
	if len(r.Blocks) > 0 {
		headers[r.Blocks.GetEndHeight()] = r.LastHeader
	}
	return headers
}

// collectIndexedHeights omits the runs of a release with other index keys.
func (r *root) collectIndexedHeights() (indexed storage.HeightSet) {
	for _, stored := range r.Runs {
		if stored.IndexVersion == storage.IndexVersion {
			indexed.AddRange(stored.HeightRange)
		}
	}
	return indexed
}

// listRunsWithin returns the runs with one of heights.
func (r *root) listRunsWithin(heights storage.HeightRange) []run {
	return slices.DeleteFunc(slices.Clone(r.Runs), func(stored run) bool { return !stored.Overlaps(heights) })
}

// discardIndex turns the runs and jobs that overlap heights into garbage.
func (r *root) discardIndex(heights storage.HeightRange) {
	r.Garbage = append(r.Garbage, r.listRunsWithin(heights)...)
	r.Runs = slices.DeleteFunc(r.Runs, func(stored run) bool { return stored.Overlaps(heights) })
	r.Jobs = slices.DeleteFunc(r.Jobs, func(job indexJob) bool {
		if job.Output.Overlaps(heights) {
			r.Garbage = append(r.Garbage, job.Output)
		}
		return job.Output.Overlaps(heights)
	})
}

// recordProgress stores job, and replaces its sources once it is complete.
func (r *root) recordProgress(job indexJob) {
	r.Jobs = slices.DeleteFunc(r.Jobs, func(other indexJob) bool { return other.Output == job.Output })
	if job.NextShard < job.Output.countShards() {
		r.Jobs = append(r.Jobs, job)
		return
	}
	r.discardIndex(job.Output.HeightRange)
	job.Output.SizeBytes = job.WrittenBytes
	r.Runs = append(r.Runs, job.Output)
	slices.SortFunc(r.Runs, func(first, second run) int { return cmp.Compare(first.FirstHeight, second.FirstHeight) })
}
