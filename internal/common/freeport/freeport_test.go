package freeport

import (
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"
)

func TestUnboundPortRangesDoNotOverlap(t *testing.T) {
	// With random bases, about 13 pairs of these ranges would overlap.
	const rangeCount, portCount = 200, 5
	basePorts := make([]int, rangeCount)
	var group errgroup.Group
	for index := range basePorts {
		group.Go(func() (err error) {
			basePorts[index], err = FindRange(portCount)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	slices.Sort(basePorts)
	for index, next := range basePorts[1:] {
		if next-basePorts[index] < portCount {
			t.Errorf("ranges of %d ports start at %d and %d, expected no overlap", portCount, basePorts[index], next)
		}
	}
}
