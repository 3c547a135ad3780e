package bucket

import (
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

// timeProbeCount is the number of listings in one round of a search by time, and so the factor by which it narrows.
const timeProbeCount = 16

// BoundHeightByTime implements storage.Remote. Block times never decrease, and a file's name has its last one.
func (a *Archive) BoundHeightByTime(time int64) (olderHeight, laterHeight uint64, err error) {
	current, err := a.getReadableRoot()
	if err != nil || len(current.Blocks) == 0 {
		return 0, math.MaxUint64, nil // The replica's archive then starts with its local files.
	}
	older, later, err := a.findFilesAround(time, current.Blocks[len(current.Blocks)-1])
	olderHeight, laterHeight = 0, math.MaxUint64
	var tables errgroup.Group
	for bound, file := range map[*uint64]uploadedFile{&olderHeight: older, &laterHeight: later} {
		if file.Name != "" && err == nil {
			*bound = file.EndHeight - 1
			tables.Go(func() error {
				_, err := a.loadFile(file) // Its signature proves the name.
				return err
			})
		}
	}
	if err == nil {
		err = tables.Wait()
	}
	return olderHeight, laterHeight, wrapAsUnavailable(err)
}

// findFilesAround returns the last file of heights that ends before time and the first that does not, or zero values.
func (a *Archive) findFilesAround(time int64, heights storage.HeightRange) (older, later uploadedFile, _ error) {
	for previous := (storage.HeightRange{}); heights != previous && heights.FirstHeight < heights.EndHeight; {
		previous = heights
		files, err := a.probeFiles(heights)
		if err != nil {
			return older, later, err
		}
		for _, file := range files {
			switch {
			case file.LastTime < time && file.EndHeight > heights.FirstHeight:
				older, heights.FirstHeight = file, file.EndHeight
			case file.LastTime >= time && file.FirstHeight < heights.EndHeight:
				later, heights.EndHeight = file, file.FirstHeight
			}
		}
	}
	return older, later, nil
}

// probeFiles returns the files that follow evenly spaced heights, in no order.
func (a *Archive) probeFiles(heights storage.HeightRange) ([]uploadedFile, error) {
	span := heights.EndHeight - heights.FirstHeight
	pages := make([][]uploadedFile, min(timeProbeCount, span))
	var listings errgroup.Group
	for index := range pages {
		height := heights.FirstHeight + span*uint64(index)/uint64(len(pages))
		listings.Go(func() error {
			// The end bounds the listings of lost files.
			for file, err := range a.iterateFiles(newRange(height, min(heights.EndHeight, height+groupHeights))) {
				if err != nil {
					return err
				}
				pages[index] = append(pages[index], file)
				if len(pages[index]) == firstListLimit || file.EndHeight >= heights.EndHeight {
					break
				}
			}
			return nil
		})
	}
	err := listings.Wait()
	return slices.Concat(pages...), err
}
