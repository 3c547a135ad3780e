package statesync

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// maxChunksInFlight bounds the unanswered chunk requests to one peer.
	maxChunksInFlight = 4
	// chunkWindow bounds the chunks in memory that await their predecessors or the disk.
	chunkWindow = 32
)

// download is the transfer of one snapshot from all peers that offer it, or of one damaged
// data file from any peer.
type download struct {
	target       Offer // zero for a data file
	pollCount    int
	writer       *downloadWriter // nil until a peer has described the snapshot
	isOpen       bool            // storedCount is known
	isWriting    bool
	storedCount  int
	chunks       map[int][]byte // verified, not yet stored
	sources      [proof.ReplicaCount]chunkSource
	progressTime clock.Instant
}

// chunkSource tracks the requests to one peer. A timeout only repeats them, and
// a late response still counts, so a slow peer never aborts the download.
type chunkSource struct {
	inFlight     []int
	activityTime clock.Instant
	responseTime clock.Instant
	timeout      time.Duration
	// hasTimedOut limits inFlight to one, because the earlier responses may be queued.
	hasTimedOut bool
}

func (d *download) isRepair() bool { return d.target.Height == 0 }

func (d *download) computeWindowEnd() int {
	return min(d.storedCount+chunkWindow, len(d.writer.addresses))
}

// selectChunk returns the first missing chunk that nobody was asked for. An idle
// source otherwise repeats the first missing one, so that a peer that withholds
// chunks cannot stall the window.
func (d *download) selectChunk(source *chunkSource) (selected int, found bool) {
	for index := d.storedCount; index < d.computeWindowEnd(); index++ {
		if d.chunks[index] != nil {
			continue
		}
		if !slices.ContainsFunc(d.sources[:], func(other chunkSource) bool { return slices.Contains(other.inFlight, index) }) {
			return index, true
		}
		if !found && len(source.inFlight) == 0 {
			selected, found = index, true
		}
	}
	return selected, found
}

func (f *fetcher) requestChunks(now clock.Instant) {
	d := f.download
	for peer := range f.iteratePeers {
		source := &d.sources[peer]
		if !d.isOpen || (!d.isRepair() && !slices.Contains(f.offers[peer], d.target)) {
			*source = chunkSource{}
			continue
		}
		source.timeout = max(source.timeout, minRequestTimeout)
		if len(source.inFlight) > 0 && now >= source.activityTime.Add(source.timeout) {
			source.inFlight, source.hasTimedOut, source.timeout = nil, true, min(2*source.timeout, maxRequestTimeout)
		}
		if len(source.inFlight) == 0 {
			source.activityTime = now
		}
		for len(source.inFlight) == 0 || (!source.hasTimedOut && len(source.inFlight) < maxChunksInFlight) {
			index, found := d.selectChunk(source)
			if !found {
				break
			}
			source.inFlight = append(source.inFlight, index)
			address := d.writer.addresses[index]
			f.host.Send(peer, &Message{Kind: KindChunkRequest, Height: d.target.Height, Index: uint32(index), Digests: address.fileHashes, Count: address.index})
		}
	}
}

func (f *fetcher) handleChunk(now clock.Instant, from uint8, response *Message) {
	d, index := f.download, int(response.Index)
	if d == nil || !d.isOpen || index >= d.computeWindowEnd() || sha256.Sum256(response.Data) != d.writer.addresses[index].hash {
		return
	}
	source := &d.sources[from]
	source.inFlight = slices.DeleteFunc(source.inFlight, func(requested int) bool { return requested == index })
	source.timeout = min(max(source.timeout/2, 2*now.Sub(cmp.Or(source.responseTime, now))), maxRequestTimeout)
	source.activityTime, source.responseTime, source.hasTimedOut = now, now, false
	if index >= d.storedCount && d.chunks[index] == nil {
		d.chunks[index], d.progressTime = slices.Clone(response.Data), now
	}
}

// storeChunks passes the chunks that are next in order to the writer.
func (f *fetcher) storeChunks() {
	d := f.download
	if d.isWriting || (d.isOpen && d.chunks[d.storedCount] == nil) {
		return
	}
	var chunks [][]byte
	for index := d.storedCount; d.chunks[index] != nil; index++ {
		chunks = append(chunks, d.chunks[index])
	}
	f.writeInBackground(&d.isWriting, func() error { return d.writer.appendChunks(chunks) }, func(now clock.Instant) {
		d.isOpen, d.progressTime = true, now
		for ; d.storedCount < d.writer.storedCount; d.storedCount++ {
			delete(d.chunks, d.storedCount)
		}
		if d.writer.isComplete() {
			f.closeDownload()
		}
	})
}
