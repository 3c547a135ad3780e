package query

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
)

func queryRecentObservations(t *testing.T, service *Service, recent auditquery.RecentRange) auditquery.Page {
	t.Helper()
	body, _ := json.Marshal(recent)
	client := looptest.NewClient(session.Client{Role: session.RoleAuditor}, 16<<20)
	service.HandleQuery(client.Reply, auditquery.QueryRecentObservations, body)
	batch := client.TakeResponse()
	if len(batch.Queries) != 1 {
		t.Fatalf("response is {%v}, expected a page", batch)
	}
	page, err := auditquery.ParsePage(batch.Queries[0].Body)
	if err != nil {
		t.Fatal(err)
	}
	return page
}

func TestRecentObservationsAreBoundedByAgeAndSize(t *testing.T) {
	const blockCount = 200
	for name, test := range map[string]struct {
		interval                  time.Duration
		blockBytes                int
		baseHeight, pageItemCount int
	}{
		"age":  {time.Second, 1, blockCount - 21, 21},
		"size": {0, 1 << 20, blockCount - 128, 4},
	} {
		replica, observations := &fakeReplica{committedHeight: blockCount}, make([]byte, test.blockBytes)
		service, host := newTestService(replica)
		for height := range uint64(blockCount) {
			host.AdvanceTime(test.interval)
			service.observations.addBlock(height+1, observedBlock{observations, host.Loop.Now()})
		}
		for after, expectedCount := range map[int]int{test.baseHeight - 1: 0, test.baseHeight: test.pageItemCount} {
			page := queryRecentObservations(t, service, auditquery.RecentRange{After: uint64(after), PageBytes: 1 << 30})
			if page.Cursor != uint64(test.baseHeight) || len(page.Items) != expectedCount {
				t.Errorf("%s: the page after %d has cursor %d and %d items, expected %d and %d", name, after, page.Cursor, len(page.Items), test.baseHeight, expectedCount)
			}
		}
	}
}

func TestRecentObservationsNeedNoEarlierQueryAndNoBulkBudget(t *testing.T) {
	replica := &fakeReplica{committedHeight: 1}
	service, _ := newTestService(replica)
	service.CacheObservations(1, nil, nil)
	service.getAccount(looptest.NewClient(session.Client{}, 0).Reply).chargeWork(costArchive, time.Minute)
	recent := auditquery.RecentRange{PageBytes: auditquery.PageBytes}
	if page := queryRecentObservations(t, service, recent); len(page.Items) != 1 {
		t.Errorf("page is %+v, expected 1 item", page)
	}
	replica.committedHeight = 9
	if page := queryRecentObservations(t, service, recent); len(page.Items) != 0 || page.Cursor != 9 {
		t.Errorf("page is %+v after a state transfer, expected cursor 9 and no item", page)
	}
}
