package storage

import (
	"slices"
	"sort"
)

// HeightRange excludes EndHeight.
type HeightRange struct {
	FirstHeight uint64 `json:"first_height"`
	EndHeight   uint64 `json:"end_height"`
}

// Contains reports whether height is in r.
func (r HeightRange) Contains(height uint64) bool {
	return r.FirstHeight <= height && height < r.EndHeight
}

// Overlaps reports whether r and other have a height in common.
func (r HeightRange) Overlaps(other HeightRange) bool {
	return max(r.FirstHeight, other.FirstHeight) < min(r.EndHeight, other.EndHeight)
}

// HeightSet has ascending ranges with a gap between any two.
type HeightSet []HeightRange

// searchRange returns the index of the first range that reaches height.
func (h HeightSet) searchRange(height uint64) int {
	return sort.Search(len(h), func(index int) bool { return h[index].EndHeight >= height })
}

// findRangeBelow returns the last range with a height below endHeight, or the zero value.
func (h HeightSet) findRangeBelow(endHeight uint64) HeightRange {
	index := sort.Search(len(h), func(index int) bool { return h[index].FirstHeight >= endHeight })
	if index == 0 {
		return HeightRange{}
	}
	return h[index-1]
}

// AddRange changes h in place.
func (h *HeightSet) AddRange(added HeightRange) {
	ranges, start := *h, h.searchRange(added.FirstHeight)
	end := start
	for ; end < len(ranges) && ranges[end].FirstHeight <= added.EndHeight; end++ {
		added = HeightRange{min(added.FirstHeight, ranges[end].FirstHeight), max(added.EndHeight, ranges[end].EndHeight)}
	}
	*h = slices.Replace(ranges, start, end, added)
}

// ContainsRange reports whether h has every height of expected.
func (h HeightSet) ContainsRange(expected HeightRange) bool {
	ranges := h[h.searchRange(expected.EndHeight):]
	return expected.FirstHeight >= expected.EndHeight || len(ranges) > 0 && ranges[0].FirstHeight <= expected.FirstHeight
}

// Contains reports whether height is in h.
func (h HeightSet) Contains(height uint64) bool {
	return h.ContainsRange(HeightRange{height, height + 1})
}

// Intersect returns a new set of the heights that are also in limits.
func (h HeightSet) Intersect(limits HeightRange) (result HeightSet) {
	for _, heights := range h {
		if heights.Overlaps(limits) {
			result = append(result, HeightRange{max(heights.FirstHeight, limits.FirstHeight), min(heights.EndHeight, limits.EndHeight)})
		}
	}
	return result
}

// Subtract returns a new set without the heights of removed, which must ascend.
func (h HeightSet) Subtract(removed ...HeightRange) (result HeightSet) {
	for _, heights := range h {
		for _, hole := range removed {
			if !hole.Overlaps(heights) {
				continue
			}
			if heights.FirstHeight < hole.FirstHeight {
				result = append(result, HeightRange{heights.FirstHeight, hole.FirstHeight})
			}
			heights.FirstHeight = hole.EndHeight
		}
		if heights.FirstHeight < heights.EndHeight {
			result = append(result, heights)
		}
	}
	return result
}

// GetEndHeight returns the height after the highest one, or 0.
func (h HeightSet) GetEndHeight() uint64 {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].EndHeight
}

// CountHeights returns the size of h.
func (h HeightSet) CountHeights() (count uint64) {
	for _, heights := range h {
		count += heights.EndHeight - heights.FirstHeight
	}
	return count
}
