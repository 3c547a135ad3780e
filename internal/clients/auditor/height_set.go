package auditor

import (
	"slices"
	"sort"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
)

// maxHeightRanges bounds a heightSet. Past it, the lowest gap is filled, because a block must not be audited twice.
const maxHeightRanges = 1 << 10

// heightSet holds heights as ascending ranges that neither overlap nor touch.
type heightSet []auditquery.HeightRange

// addHeight reports whether height, which must be positive, is new.
func (s *heightSet) addHeight(height uint64) (isNew bool) {
	ranges, added := *s, auditquery.HeightRange{After: height - 1, Through: height}
	first := sort.Search(len(ranges), func(index int) bool { return ranges[index].Through >= added.After })
	end := first
	for ; end < len(ranges) && ranges[end].After <= height; end++ {
		if ranges[end].After < height && height <= ranges[end].Through {
			return false
		}
		added.After, added.Through = min(added.After, ranges[end].After), max(added.Through, ranges[end].Through)
	}
	ranges = slices.Replace(ranges, first, end, added)
	if len(ranges) > maxHeightRanges {
		ranges[1].After = ranges[0].After
		ranges = ranges[1:]
	}
	*s = ranges
	return true
}

// listMissing returns the heights of bounds that are not in s.
func (s *heightSet) listMissing(bounds auditquery.HeightRange) (missing heightSet) {
	for _, held := range *s {
		through := min(held.After, bounds.Through)
		if bounds.After < through {
			missing = append(missing, auditquery.HeightRange{After: bounds.After, Through: through})
		}
		bounds.After = max(bounds.After, held.Through)
	}
	if bounds.After < bounds.Through {
		missing = append(missing, bounds)
	}
	return missing
}
