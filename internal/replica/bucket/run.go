package bucket

import (
	"fmt"
	"sort"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storage/postings"
)

const (
	// defaultShardBytes is the most that a shard takes on average, and so the work between two changes of the root.
	defaultShardBytes = 8 << 20
	// defaultPartBytes bounds an object, and a writer's memory. Only a shard with a very frequent key has several.
	defaultPartBytes = 16 << 20
	chunkPages       = 8
	chunkBytes       = chunkPages * postings.PageBytes
	// scanChunks is how many chunks a merge or a verification fetches at once.
	scanChunks = 32
	// groupShards is the number of shards in one directory.
	groupShards = 256
)

// run has all postings of a range of heights. It is divided into shards by the first bits of their hashes, so that
// a search reads one table and one chunk however large the run is. A shard has the pages of a local run.
type run struct {
	storage.HeightRange
	// Generation is that of the root when the run was planned. It makes the name unique.
	Generation   uint64 `json:"generation"`
	IndexVersion string `json:"index_version"`
	// LastTime is at least the time of the last block.
	LastTime  int64 `json:"last_time"`
	ShardBits uint8 `json:"shard_bits"`
	PartBytes int64 `json:"part_bytes"`
	SizeBytes int64 `json:"size_bytes"`
}

func (r run) countShards() uint64 { return 1 << r.ShardBits }

func (r run) getShardHashes() uint64 { return postings.HashLimit >> r.ShardBits }

func (r run) formatDirectory(shard uint64) string {
	return fmt.Sprintf("index/%020d_%d_%d_%s_%d", r.FirstHeight, r.EndHeight, r.Generation, r.IndexVersion, shard/groupShards)
}

func (r run) formatTableName(shard uint64) string {
	return fmt.Sprintf("%s/%d.table", r.formatDirectory(shard), shard)
}

func (r run) formatPartName(shard uint64, offset int64) string {
	return fmt.Sprintf("%s/%d_%d.postings", r.formatDirectory(shard), shard, offset/r.PartBytes)
}

func (c chunk) getLastPosting() postings.Posting {
	return postings.Posting{Hash: c.key[0], Height: c.key[1]}
}

// readShardChunks reads from the first of chunks on, up to count and to the end of its part.
func (a *Archive) readShardChunks(source run, shard uint64, chunks []chunk, count int) ([]byte, error) {
	offset := chunks[0].offset
	partOffset := offset - offset%source.PartBytes
	count = min(count, len(chunks), int((partOffset+source.PartBytes-offset)/chunkBytes))
	return a.readChunks(source.formatPartName(shard, offset), partOffset, chunks[:count]...)
}

// seekShard returns a reader at the first posting of target's shard that is not before target. With isScan, it reads
// ahead and caches no pages. Damage is reported to the scrubber.
func (a *Archive) seekShard(source run, target postings.Posting, isScan bool) (*postings.Reader, error) {
	shard := target.Hash / source.getShardHashes()
	reportDamage := func(err error) error {
		if isDamage(err) {
			a.scrubber.reportSuspect(source.formatTableName(shard), func() error { return a.checkShard(source, shard) })
		}
		return err
	}
	t, err := a.caches.shardTables.getOrFetch(source.formatTableName(shard), func() (*table, error) { return a.readTable(source.formatTableName(shard)) })
	if err != nil {
		return nil, reportDamage(err)
	}
	last := t.chunks[len(t.chunks)-1]
	reader := &postings.Reader{Range: postings.Range(source.HeightRange), PageCount: uint64(last.offset+last.size) / postings.PageBytes}
	reader.ReadPages = func(pageNumber uint64) (data []byte, err error) {
		chunks := t.chunks[pageNumber/chunkPages:]
		if isScan {
			data, err = a.readShardChunks(source, shard, chunks, scanChunks)
		} else {
			data, err = a.caches.pages.getOrFetch(string(chunks[0].hash[:]), func() ([]byte, error) { return a.readShardChunks(source, shard, chunks, 1) })
		}
		if err != nil {
			return nil, reportDamage(err)
		}
		return data[pageNumber%chunkPages*postings.PageBytes:], nil
	}
	firstChunk := sort.Search(len(t.chunks), func(index int) bool { return !t.chunks[index].getLastPosting().IsBefore(target) })
	return reader, reader.SeekFromPage(uint64(firstChunk)*chunkPages, target)
}

// verifyShard reads all of a shard.
func (a *Archive) verifyShard(source run, shard uint64) error {
	t, err := a.readTable(source.formatTableName(shard))
	for index := 0; err == nil && index < len(t.chunks); {
		var data []byte
		data, err = a.readShardChunks(source, shard, t.chunks[index:], scanChunks)
		index += (len(data) + chunkBytes - 1) / chunkBytes
	}
	return err
}

// shardWriter uploads the pages of a shard. Its errors are sticky.
type shardWriter struct {
	archive *Archive
	output  run
	shard   uint64
	table   table
	// part has the pages from partOffset on. Those from chunkStart on are in no chunk yet.
	part       []byte
	partOffset int64
	chunkStart int
	// lastPosting precedes the one whose addition ends a page.
	lastPosting postings.Posting
	err         error
}

// writeShard stores the ascending postings that scan visits, and reads them back.
func (a *Archive) writeShard(output run, shard uint64, scan func(visit func(postings.Posting)) error) (sizeBytes int64, _ error) {
	w := &shardWriter{archive: a, output: output, shard: shard}
	pages := postings.NewWriter(postings.Range(output.HeightRange), w.appendPage)
	err := scan(func(posting postings.Posting) {
		pages.AddPosting(posting)
		w.lastPosting = posting
	})
	if err != nil {
		return 0, err
	}
	pages.Finish()
	w.finishChunk()
	w.finishPart()
	if w.err != nil {
		return 0, w.err
	}
	return w.partOffset, a.writeTable(output.formatTableName(shard), &w.table)
}

func (w *shardWriter) appendPage(page []byte) {
	w.part = append(w.part, page...)
	if len(w.part)-w.chunkStart == chunkBytes {
		w.finishChunk()
	}
	if int64(len(w.part)) == w.output.PartBytes {
		w.finishPart()
	}
}

func (w *shardWriter) finishChunk() {
	if w.chunkStart < len(w.part) {
		key := [2]uint64{w.lastPosting.Hash, w.lastPosting.Height}
		w.table.chunks, w.chunkStart = append(w.table.chunks, newChunk(key, w.partOffset+int64(w.chunkStart), w.part[w.chunkStart:])), len(w.part)
	}
}

func (w *shardWriter) finishPart() {
	if w.err == nil && len(w.part) > 0 {
		w.err = w.archive.writeVerified(w.output.formatPartName(w.shard, w.partOffset), w.part)
	}
	w.partOffset, w.part, w.chunkStart = w.partOffset+int64(len(w.part)), nil, 0
}
