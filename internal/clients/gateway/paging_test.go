package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestListingsOfOneTokenExpireNoCursorOfAnother(t *testing.T) {
	for _, length := range []int{2, maxCachedItems / 2} {
		cache := snapshotCache[int]{limit: maxHoldingsSnapshots}
		getPage := func(tokenName, cursor string, length int) page {
			ctx := context.WithValue(t.Context(), callKey{}, &call{tokenName: tokenName})
			request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/list?limit=1&cursor="+cursor, nil)
			_, selected, err := cache.getPage(request, func() (int, int, error) { return 0, length, nil })
			requireNoError(t, err)
			return selected
		}
		first := getPage("desk", "", 2)
		for range 2 * maxHoldingsSnapshots {
			getPage("dashboard", "", length)
		}
		getPage("desk", *first.NextCursor, 0)
	}
}
