package replica

import (
	"slices"
	"testing"
)

func TestLeaderWithoutFreeMemoryAcceptsOnlyTheForwardReserve(t *testing.T) {
	var leader Replica
	request := make([]byte, 1024-entryOverheadBytes)
	leader.handleForwardedRequests(1, appendList(nil, slices.Repeat([][]byte{request}, maxBlockRequests)))
	if count, expected := len(leader.pool.arrivals), forwardReserveBytes/measureRequest(request); count != expected {
		t.Errorf("the leader accepted %d forwarded requests, expected %d", count, expected)
	}
}
