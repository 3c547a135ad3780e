package bucket

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/compaction"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/proof"
)

var errNotStarted = errors.New("the replica is starting")

// fetchedFrame is a frame that matches its table.
type fetchedFrame struct {
	file  *storedFile
	index int
	data  []byte
}

type decodedFrame struct {
	heights              storage.HeightRange
	hasCertifiedContents bool
	entries              []storagetypes.Entry
	isVerified           []atomic.Bool
}

// ReadEntry implements storage.Remote.
func (a *Archive) ReadEntry(height uint64) (storagetypes.Entry, error) {
	current, err := a.getReadableRoot()
	if err != nil {
		return storagetypes.Entry{}, err
	}
	if !current.Blocks.Contains(height) {
		return storagetypes.Entry{}, fmt.Errorf("%w: height %d", storage.ErrPruned, height)
	}
	frame, err := a.loadDecodedFrame(height)
	if err != nil {
		return storagetypes.Entry{}, wrapAsUnavailable(err)
	}
	index := slices.IndexFunc(frame.entries, func(entry storagetypes.Entry) bool { return entry.Height == height })
	if index < 0 {
		return storagetypes.Entry{}, wrapAsUnavailable(fmt.Errorf("the frame of height %d lacks it", height))
	}
	if !frame.isVerified[index].Load() {
		if err := a.verifyEntry(&frame.entries[index], frame.hasCertifiedContents); err != nil {
			return storagetypes.Entry{}, wrapAsUnavailable(fmt.Errorf("block %d: %w", height, err))
		}
		frame.isVerified[index].Store(true)
	}
	return frame.entries[index].Clone(), nil
}

// verifyEntry does not rely on the replica's signatures, so a stolen key forges no block.
func (a *Archive) verifyEntry(entry *storagetypes.Entry, hasCertifiedContents bool) error {
	certified, err := proof.ParseCertifiedHeader(entry.CertifiedHeader)
	if err != nil {
		return err
	}
	header, events := &certified.Header, blockdata.Events{Encoded: entry.Events}
	if header.Height != entry.Height || int64(header.Time) != entry.Time || events.BuildTree() != nil || events.Root() != header.EventsRoot ||
		hasCertifiedContents && !compaction.HasCertifiedContents(entry) {
		return errors.New("it does not match its header")
	}
	return a.config.VerifyCertificate(&certified)
}

// NeedsDecode implements storage.Remote.
func (a *Archive) NeedsDecode(height uint64) bool { return a.findDecodedFrame(height) == nil }

func (a *Archive) findDecodedFrame(height uint64) *decodedFrame {
	for _, key := range a.caches.decodedFrames.Keys() {
		if frame, _ := a.caches.decodedFrames.Peek(key); frame != nil && frame.heights.Contains(height) {
			a.caches.decodedFrames.Get(key)
			return frame
		}
	}
	return nil
}

func (a *Archive) loadDecodedFrame(height uint64) (*decodedFrame, error) {
	if frame := a.findDecodedFrame(height); frame != nil {
		return frame, nil
	}
	fetched, err := a.fetchFrame(height)
	if err != nil {
		return nil, err
	}
	a.maybeReadAhead(fetched)
	location := fetched.file.chunks[fetched.index]
	return a.caches.decodedFrames.getOrFetch(string(location.hash[:]), func() (*decodedFrame, error) {
		a.caches.decodeSlots <- struct{}{}
		defer func() { <-a.caches.decodeSlots }()
		entries, err := compaction.DecodeFrame(fetched.data)
		return &decodedFrame{location.getHeights(), fetched.file.hasCertifiedContents, entries, make([]atomic.Bool, len(entries))}, err
	})
}

// fetchFrame tries each file with height, because a repair adds files and removes none.
func (a *Archive) fetchFrame(height uint64) (frame fetchedFrame, err error) {
	if !a.isStarted.Load() {
		return frame, errNotStarted
	}
	for _, file := range slices.Backward(a.caches.files.Values()) {
		if file.Contains(height) {
			frame, err = a.fetchFrameOfFile(file.uploadedFile, height)
			if !isDamage(err) {
				return frame, err
			}
		}
	}
	if file, isListed := a.findListedFile(height); isListed {
		frame, err = a.fetchFrameOfFile(file, height)
		if !isDamage(err) {
			return frame, err
		}
	}
	for file, err := range a.iterateFiles(newRange(height, height+1)) {
		if err == nil {
			frame, err = a.fetchFrameOfFile(file, height)
		}
		if !isDamage(err) {
			return frame, err
		}
	}
	a.scrubber.reportSuspect(fmt.Sprint(height), func() error { return a.checkSuspectBlock(height) })
	return frame, fmt.Errorf("block %d has no intact object, and awaits its repair", height)
}

func (a *Archive) fetchFrameOfFile(file uploadedFile, height uint64) (frame fetchedFrame, err error) {
	frame.file, err = a.loadFile(file)
	if err != nil {
		return frame, err
	}
	frame.index = frame.file.findFrame(height)
	if frame.index == len(frame.file.chunks) {
		return frame, fmt.Errorf("%w: the table of %s lacks height %d", errDamaged, file.Name, height)
	}
	location := frame.file.chunks[frame.index]
	frame.data, err = a.caches.frames.getOrFetch(string(location.hash[:]), func() ([]byte, error) { return a.readChunks(formatFileName(file), 0, location) })
	return frame, err
}
