package gateway

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
)

func TestOneTokenLeavesReadSlotsForOthers(t *testing.T) {
	sdk, profile := newProfileWithoutReplicas(t)
	g := newGateway(t.Context(), sdk, profile, "token")
	g.readSlots = newSharedLimit(8)
	limitedToken, err := g.limitedTokens.CreateToken(LimitedToken{Name: "desk", TokenLimits: TokenLimits{IsReadOnly: true}})
	requireNoError(t, err)
	sendRead := func(token string, handle handler) error {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/network", nil)
		request.Header.Set("Authorization", "Bearer "+token)
		current, err := g.authenticateRequest(request)
		requireNoError(t, err)
		current.memory = g.memory.newReservation(current.tokenName)
		_, err = g.handleCall(current, map[string]endpoint{http.MethodGet: {handle: handle}}, &observedResponse{ResponseWriter: httptest.NewRecorder()}, request)
		return err
	}
	// Each read holds its slot while it sends the next. Once one is refused, the other token reads.
	var holdSlot handler
	holdSlot = func(*http.Request) (any, error) {
		if sendRead(limitedToken, holdSlot) != nil {
			requireNoError(t, sendRead("token", func(*http.Request) (any, error) { return "", nil }))
		}
		return "", nil
	}
	requireNoError(t, sendRead(limitedToken, holdSlot))
}

func TestReserveIsBoundedPerTokenAndInTotal(t *testing.T) {
	slots := newSharedLimit(maxConcurrentReads)
	for index, expected := range slices.Concat([]int64{maxConcurrentReads}, slices.Repeat([]int64{64}, 16), []int64{0}) {
		tokenName := strconv.Itoa(index)
		for range maxConcurrentReads + 1 {
			slots.tryAcquire(tokenName, 1)
		}
		if count := slots.usedByToken[tokenName]; count != expected {
			t.Errorf("token %d holds %d slots, expected %d", index, count, expected)
		}
	}
}
