package query

import "github.com/tevora-clearing/tessera/internal/common/auditquery"

// clampHeights returns the committed part of heights, within one page.
func (s *Service) clampHeights(heights auditquery.HeightRange) auditquery.HeightRange {
	committedHeight := s.config.Engine.CommittedHeight()
	heights.After = min(heights.After, committedHeight)
	heights.Through = max(heights.After, min(heights.Through, committedHeight, heights.After+auditquery.MaxPageBlocks))
	return heights
}

// newPageResponse returns a page with one item for each of heights that fits.
func newPageResponse(pageHeight uint64, heights auditquery.HeightRange, readItem func(height uint64) ([]byte, error)) response {
	return response{build: func() ([]byte, error) {
		return encodePage(auditquery.Page{Height: pageHeight}, heights, auditquery.PageBytes, readItem)
	}}
}

// encodePage adds items to page until it has pageBytes.
func encodePage(page auditquery.Page, heights auditquery.HeightRange, pageBytes int, readItem func(height uint64) ([]byte, error)) ([]byte, error) {
	for height, size := heights.After+1, 0; height <= heights.Through && size < pageBytes; height++ {
		item, err := readItem(height)
		if err != nil {
			return nil, classifyArchiveError(err)
		}
		page.Items, size = append(page.Items, item), size+len(item)
	}
	return page.Encode(), nil
}

func (s *Service) handleEvents(q request, heights auditquery.HeightRange) (response, error) {
	heights = s.clampHeights(heights)
	return newPageResponse(heights.Through, heights, func(height uint64) ([]byte, error) {
		_, events, err := q.meter.ReadCommit(height)
		if heights.EventKind != 0 {
			events = auditquery.SelectEvents(events, heights.EventKind)
		}
		return events, err
	}), nil
}
