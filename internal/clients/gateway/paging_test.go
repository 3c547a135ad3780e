package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func getTokenPage(t *testing.T, cache *snapshotCache[int], tokenName, cursor string, length int) page {
	t.Helper()
	ctx := context.WithValue(t.Context(), callKey{}, &call{tokenName: tokenName})
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/list?limit=1&cursor="+cursor, nil)
	_, selected, err := cache.getPage(request, func() (int, int, error) { return 0, length, nil })
	requireNoError(t, err)
	return selected
}

func TestListingsOfOneTokenExpireNoCursorOfAnother(t *testing.T) {
	for _, length := range []int{2, maxCachedItems / 2} {
		cache := snapshotCache[int]{limit: maxHoldingsSnapshots}
		first := getTokenPage(t, &cache, "desk", "", 2)
		for range 2 * maxHoldingsSnapshots {
			getTokenPage(t, &cache, "dashboard", "", length)
		}
		getTokenPage(t, &cache, "desk", *first.NextCursor, 0)
	}
}

func TestFinishedOrAbandonedListingsExpireNoActiveCursor(t *testing.T) {
	for _, isFinished := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			cache := snapshotCache[int]{limit: maxHoldingsSnapshots}
			for index := range maxHoldingsSnapshots {
				first := getTokenPage(t, &cache, strconv.Itoa(index), "", 2)
				if isFinished {
					getTokenPage(t, &cache, strconv.Itoa(index), *first.NextCursor, 0)
				} else {
					time.Sleep(time.Hour)
				}
			}
			first := getTokenPage(t, &cache, "desk", "", 2)
			getTokenPage(t, &cache, "desk", "", 2)
			getTokenPage(t, &cache, "desk", *first.NextCursor, 0)
		})
	}
}
