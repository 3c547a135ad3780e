package gateway

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/internal/common/strictjson"
)

const (
	defaultPageSize = 100
	maxPageSize     = 10_000
	// maxCachedItems bounds the total length of the lists in one snapshotCache, apart from the latest.
	maxCachedItems = 2_000_000
	// maxListIdleTime is how long after its latest page an unfinished list counts as in use.
	maxListIdleTime = 5 * time.Minute
)

var errCursorExpired = errors.New("the list of this cursor is no longer kept; start again without a cursor")

// parsePage returns the limit parameter and decodes the cursor parameter, if any, into cursor.
func parsePage(request *http.Request, cursor any) (limit int, err error) {
	limit, err = parseLimit(request, defaultPageSize)
	return limit, cmp.Or(err, decodeCursor(request.URL.Query().Get("cursor"), cursor))
}

func parseLimit(request *http.Request, defaultLimit int) (int, error) {
	text := request.URL.Query().Get("limit")
	if text == "" {
		return defaultLimit, nil
	}
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 1 || limit > maxPageSize {
		return 0, wallet.NewInputError("limit is %.64q, expected 1 to %d", text, maxPageSize)
	}
	return limit, nil
}

func decodeCursor(text string, cursor any) error {
	if text == "" {
		return nil
	}
	if encoded, err := base64.RawURLEncoding.DecodeString(text); err != nil || strictjson.Unmarshal(encoded, cursor) != nil {
		return wallet.NewInputError("cursor is %.64q, expected the next_cursor of an earlier response", text)
	}
	return nil
}

func encodeCursor(cursor any) *string {
	encoded, err := json.Marshal(cursor)
	if err != nil {
		panic(err) // Cursors hold only numbers and strings.
	}
	return new(base64.RawURLEncoding.EncodeToString(encoded))
}

// page is the part of a list from start up to end.
type page struct {
	start, end int
	NextCursor *string `json:"next_cursor"`
}

func selectPage(length int, offset uint32, limit int, newCursor func(nextOffset uint32) any) page {
	selected := page{start: min(int(offset), length), end: min(int(offset)+limit, length)}
	if selected.end < length {
		selected.NextCursor = encodeCursor(newCursor(uint32(selected.end)))
	}
	return selected
}

// snapshotCache keeps the most recently paged lists, so that the pages of one
// list are consistent and it is computed once.
type snapshotCache[T any] struct {
	limit     int
	mutex     sync.Mutex
	snapshots []*snapshot[T]
}

type snapshot[T any] struct {
	id, path string
	// tokenName is that of the request for the first page.
	tokenName string
	list      T
	length    int
	// inUseUntil is zero once the last page has been served. The cache's mutex guards it.
	inUseUntil time.Time
}

type snapshotCursor struct {
	ID     string `json:"id"`
	Offset uint32 `json:"offset"`
}

// getPage returns the list of request and the page of it that request selects.
// It calls compute for the first page.
func (c *snapshotCache[T]) getPage(request *http.Request, compute func() (list T, length int, err error)) (list T, selected page, err error) {
	var cursor snapshotCursor
	limit, err := parsePage(request, &cursor)
	if err != nil {
		return list, selected, err
	}
	current := &snapshot[T]{id: rand.Text(), path: request.URL.Path}
	if caller, hasCall := request.Context().Value(callKey{}).(*call); hasCall {
		current.tokenName = caller.tokenName
	}
	if cursor.ID == "" {
		current.list, current.length, err = compute()
	} else {
		current, err = c.findSnapshot(cursor.ID, request.URL.Path)
	}
	if err != nil {
		return list, selected, err
	}
	selected = selectPage(current.length, cursor.Offset, limit, func(nextOffset uint32) any {
		c.keepSnapshot(current)
		return snapshotCursor{ID: current.id, Offset: nextOffset}
	})
	if selected.NextCursor == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		current.inUseUntil = time.Time{}
	}
	return current.list, selected, nil
}

func (c *snapshotCache[T]) findSnapshot(id, path string) (*snapshot[T], error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, kept := range c.snapshots {
		if kept.id == id && kept.path == path {
			return kept, nil
		}
	}
	return nil, errCursorExpired
}

func (c *snapshotCache[T]) keepSnapshot(current *snapshot[T]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.snapshots = append(slices.DeleteFunc(c.snapshots, func(kept *snapshot[T]) bool { return kept == current }), current)
	current.inUseUntil = time.Now().Add(maxListIdleTime)
	itemCount := -current.length
	for _, kept := range c.snapshots {
		itemCount += kept.length
	}
	for len(c.snapshots) > c.limit || itemCount > maxCachedItems {
		index := c.selectEviction(itemCount > maxCachedItems)
		itemCount -= c.snapshots[index].length
		c.snapshots = slices.Delete(c.snapshots, index, index+1)
	}
}

// selectEviction returns the index of the oldest list that is not in use, or else of the oldest list of the
// token that has the most lists or, with countsItems, items. It never selects the latest list.
func (c *snapshotCache[T]) selectEviction(countsItems bool) (selectedIndex int) {
	usage := map[string]int{}
	for _, kept := range c.snapshots {
		if countsItems {
			usage[kept.tokenName] += kept.length
		} else {
			usage[kept.tokenName]++
		}
	}
	for index, kept := range c.snapshots[:len(c.snapshots)-1] {
		if time.Now().After(kept.inUseUntil) {
			return index
		}
		if usage[kept.tokenName] > usage[c.snapshots[selectedIndex].tokenName] {
			selectedIndex = index
		}
	}
	return selectedIndex
}
