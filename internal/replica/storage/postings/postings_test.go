package postings

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

type encodedRun struct {
	heights   Range
	data      []byte
	readCount int
}

func (r *encodedRun) newWriter() *Writer {
	return NewWriter(r.heights, func(page []byte) { r.data = append(r.data, page...) })
}

func (r *encodedRun) newReader() *Reader {
	return &Reader{Range: r.heights, PageCount: uint64(len(r.data) / PageBytes), ReadPages: func(pageNumber uint64) ([]byte, error) {
		r.readCount++
		return r.data[pageNumber*PageBytes:][:PageBytes], nil
	}}
}

// buildRun gives each block key 0, which so spans several pages, and keyCount random keys. It adds them to expected, unless that is nil.
func buildRun(heights Range, keyCount int, expected map[uint64][]uint64) (*encodedRun, Buffer) {
	random := rand.New(rand.NewPCG(heights.FirstHeight, 0))
	var buffer Buffer
	for height := heights.FirstHeight; height < heights.EndHeight && keyCount > 0; height++ {
		keys := []uint64{0, 0}
		for range keyCount {
			keys = append(keys, random.Uint64()>>random.IntN(60))
		}
		buffer = buffer.AppendKeys(height-heights.FirstHeight, keys)
		for _, key := range keys {
			if expected != nil {
				expected[key] = slices.Compact(append(expected[key], height))
			}
		}
	}
	run := &encodedRun{heights: heights}
	writer := run.newWriter()
	buffer.WriteSorted(writer, heights.FirstHeight)
	writer.Finish()
	return run, buffer
}

func mergeRuns(runs []*encodedRun) (merged *encodedRun, err error) {
	merged = &encodedRun{heights: Range{runs[0].heights.FirstHeight, runs[len(runs)-1].heights.EndHeight}}
	var inputs []*Reader
	for _, run := range runs {
		inputs = append(inputs, run.newReader())
		merged.data = slices.Grow(merged.data, len(runs)*len(run.data))
	}
	merger, writer := NewMerger(inputs), merged.newWriter()
	for isComplete := false; !isComplete && err == nil; {
		isComplete, err = merger.MergePostings(writer, 1000)
	}
	writer.Finish()
	return merged, err
}

func TestMergedRunHasEveryPosting(t *testing.T) {
	expected := map[uint64][]uint64{math.MaxUint64: nil}
	var runs []*encodedRun
	for index, keyCount := range []int{30, 0, 1, 50} {
		run, _ := buildRun(Range{uint64(1 + index*2000), uint64(2001 + index*2000)}, keyCount, expected)
		runs = append(runs, run)
	}
	merged, err := mergeRuns(runs)
	if err != nil || merged.data[len(merged.data)-PageBytes] != 2 {
		t.Fatalf("the merge returned %v, expected a root at level 2", err)
	}
	for key, heights := range expected {
		if key%16 > 0 && key != math.MaxUint64 {
			continue
		}
		found, err := merged.newReader().AppendHeights(nil, Posting{Hash: HashKey(key)}, math.MaxInt)
		if err != nil || !slices.Equal(found, heights) {
			t.Fatalf("key %d has heights %v (error %v), expected %v", key, found, err, heights)
		}
	}
	for index := range len(expected[0]) - 1 {
		merged.readCount = 0
		found, _ := merged.newReader().AppendHeights(nil, Posting{Height: expected[0][index]}, 2)
		if !slices.Equal(found, expected[0][index:][:2]) || merged.readCount > 4 {
			t.Fatalf("2 heights from %d are %v after %d page reads, expected at most 4 reads", expected[0][index], found, merged.readCount)
		}
	}
}

func TestBufferAnswersLikeItsRun(t *testing.T) {
	expected := map[uint64][]uint64{}
	run, buffer := buildRun(Range{100, 150}, 20, expected)
	for key := range expected {
		from := Posting{HashKey(key), 120}
		inRun, err := run.newReader().AppendHeights(nil, from, 3)
		inBuffer := buffer.AppendHeights(nil, 100, from, 3)
		if err != nil || !slices.Equal(inRun, inBuffer) {
			t.Fatalf("key %d has heights %v in the run (error %v) and %v in the buffer", key, inRun, err, inBuffer)
		}
	}
}

func TestMergeDetectsEveryDamagedPage(t *testing.T) {
	run, _ := buildRun(Range{1, 100}, 50, nil)
	intact := bytes.Clone(run.data)
	for offset := 0; offset < len(intact); offset += PageBytes {
		for name, damage := range map[string]func(page []byte){
			"changed":   func(page []byte) { page[offset%997] ^= 1 },
			"zeroed":    func(page []byte) { clear(page) },
			"misplaced": func(page []byte) { copy(page, intact[(offset+PageBytes)%len(intact):]) },
		} {
			run.data = bytes.Clone(intact)
			damage(run.data[offset:][:PageBytes])
			_, err := mergeRuns([]*encodedRun{run})
			if !errors.Is(err, storagetypes.ErrCorrupt) {
				t.Errorf("%s page at offset %d: error is %v, expected ErrCorrupt", name, offset, err)
			}
		}
	}
}

// BenchmarkMerge merges seven full buffers, as the first merge of a busy ledger does.
func BenchmarkMerge(b *testing.B) {
	const runCount, blockCount, blockKeyCount = 7, 8, 1 << 15
	random := rand.New(rand.NewPCG(1, 1))
	var runs []Reader
	for index := range uint64(runCount) {
		var buffer Buffer
		for position := range uint64(blockCount * blockKeyCount) {
			buffer = buffer.AppendKeys(position/blockKeyCount, []uint64{random.Uint64N(1 << 21)})
		}
		runs = append(runs, *buffer.NewReader(Range{FirstHeight: index * blockCount, EndHeight: (index + 1) * blockCount}))
	}
	for b.Loop() {
		var inputs []*Reader
		for _, run := range runs {
			inputs = append(inputs, &run)
		}
		writer := NewWriter(Range{EndHeight: runCount * blockCount}, func([]byte) {})
		if _, err := NewMerger(inputs).MergePostings(writer, math.MaxInt); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*runCount*blockCount*blockKeyCount), "ns/posting")
}
