package statement

import (
	"bytes"
	"math/big"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// pageBytes is the size at which a page ends. The first is shorter, because a client holds those of all ledgers.
	pageBytes        = 1 << 20
	firstPageDivisor = 8
	// maxWindowIDCount bounds the memory of a replay, to about 80 MiB. A longer statement takes one replay for each window.
	maxWindowIDCount = 1 << 18
	// cachedWindowCount windows, of up to about 24 MiB, stay in memory until their last page is read.
	cachedWindowCount = 4
)

// window is the result of one replay.
type window struct {
	idRange
	// encoded has the holdings of ids[index] between offsets[index] and offsets[index+1].
	encoded     []byte
	ids         []receipt.ID
	offsets     []int
	outstanding map[string]*big.Int
}

func newWindow(holdings *holdingSet, outstanding map[string]*big.Int) *window {
	result := &window{idRange: holdings.idRange, ids: holdings.listSortedIDs(), offsets: make([]int, 1, len(holdings.byID)+1), outstanding: outstanding}
	for _, id := range result.ids {
		copies := holdings.byID[id]
		slices.SortFunc(copies, func(a, b *api.Holding) int { return bytes.Compare(a.AppendTo(nil), b.AppendTo(nil)) })
		for _, holding := range copies {
			result.encoded = holding.AppendTo(result.encoded)
		}
		result.offsets = append(result.offsets, len(result.encoded))
	}
	return result
}

// Pager reads the pages of statements. It is safe for concurrent use.
type Pager struct {
	windows               *lru.Cache[Selector, *window]
	pageBytes, maxIDCount int
}

// NewPager returns a Pager with an empty cache.
func NewPager() *Pager {
	windows, _ := lru.New[Selector, *window](cachedWindowCount) // It fails only for a size below 1.
	return &Pager{windows: windows, pageBytes: pageBytes, maxIDCount: maxWindowIDCount}
}

// ClearCache frees the windows of the statements that no client has finished.
func (p *Pager) ClearCache() { p.windows.Purge() }

// ReadPage returns the holdings from startID on. Replicas have different checkpoints, and so different windows. A page depends on neither.
func (p *Pager) ReadPage(source Source, selector Selector, startID receipt.ID) (page api.StatementPage, err error) {
	maxBytes, isFirst := p.pageBytes, startID == receipt.ID{}
	if isFirst {
		maxBytes /= firstPageDivisor
	}
	current, _ := p.windows.Get(selector)
	for cursor := &startID; cursor != nil; cursor = current.end {
		if current == nil || !current.contains(*cursor) {
			p.windows.Remove(selector)
			current, err = computeWindow(source, selector, *cursor, p.maxIDCount)
			if err != nil {
				return api.StatementPage{}, err
			}
		}
		if selector.IsStock && isFirst {
			page.Outstanding = current.outstanding
		}
		for index, _ := slices.BinarySearchFunc(current.ids, *cursor, compareIDs); index < len(current.ids); index++ {
			if len(page.Holdings) >= maxBytes {
				page.NextID = &current.ids[index]
				p.windows.Add(selector, current)
				return page, nil
			}
			page.Holdings = append(page.Holdings, current.encoded[current.offsets[index]:current.offsets[index+1]]...)
		}
	}
	p.windows.Remove(selector)
	return page, nil
}
