package bucket

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

const (
	// A reader that moves from one frame to the next has readAheadFrames prefetched, and a long forward scan maxReadAheadFrames.
	maxReadAheadFrames = 16
	readAheadFrames    = 6
	// unlistedHeightSpan is the number of heights that share one prefetch while their file is unknown.
	unlistedHeightSpan = 16
)

// maybeReadAhead serves scans in both directions, and the restoring of a delivery's proof from later blocks.
// It looks further ahead from the third consecutive frame on, so that a lookup near the end of a frame stays cheap.
func (a *Archive) maybeReadAhead(frame fetchedFrame) {
	heights := frame.file.chunks[frame.index].getHeights()
	if previous := a.findDecodedFrame(heights.FirstHeight - 1); previous != nil {
		count := maxReadAheadFrames
		if a.NeedsDecode(previous.heights.FirstHeight - 1) {
			count = readAheadFrames
		}
		for isKnown := true; isKnown && count > 0; count-- {
			a.PrefetchBlock(heights.EndHeight)
			heights, _, isKnown = a.locateFrame(heights.EndHeight)
		}
	} else if !a.NeedsDecode(heights.EndHeight) {
		for count, isKnown := readAheadFrames, true; isKnown && count > 0; count-- {
			a.PrefetchBlock(heights.FirstHeight - 1)
			heights, _, isKnown = a.locateFrame(heights.FirstHeight - 1)
		}
	}
}

// locateFrame sends no request. It returns the heights of the frame with height or, without that file's table, those of the file.
func (a *Archive) locateFrame(height uint64) (heights storage.HeightRange, isFetched, isKnown bool) {
	for _, file := range slices.Backward(a.caches.files.Values()) {
		if !file.Contains(height) {
			continue
		}
		if index := file.findFrame(height); index < len(file.chunks) {
			location := file.chunks[index]
			return location.getHeights(), a.caches.frames.Contains(string(location.hash[:])), true
		}
	}
	file, isKnown := a.findListedFile(height)
	return file.HeightRange, false, isKnown
}

// PrefetchBlock implements storage.Remote. Several blocks of one frame take one slot.
func (a *Archive) PrefetchBlock(height uint64) {
	if current := a.root.Load(); current == nil || !current.Blocks.Contains(height) || !a.NeedsDecode(height) {
		return
	}
	heights, isFetched, isKnown := a.locateFrame(height)
	if !isKnown {
		heights = newRange(height-height%unlistedHeightSpan, 0)
	}
	if isFetched {
		return
	}
	if _, isRunning := a.caches.prefetches.LoadOrStore(heights, nil); isRunning {
		return
	}
	select {
	case a.caches.prefetchSlots <- struct{}{}:
		go func() {
			_, _ = a.fetchFrame(height) // The read that follows reports an error.
			a.caches.prefetches.Delete(heights)
			<-a.caches.prefetchSlots
		}()
	default:
		a.caches.prefetches.Delete(heights)
	}
}
