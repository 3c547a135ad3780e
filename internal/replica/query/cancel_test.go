package query

import (
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/session"
)

func TestAbandonedQueryReadsNoBlock(t *testing.T) {
	cancelQuery := func(f *feedFixture) { f.service.CancelQuery(f.client.Reply) }
	for name, test := range map[string]struct {
		isWaiting         bool
		abandonQuery      func(*feedFixture)
		expectedReadCount int
	}{
		"not abandoned": {isWaiting: true, abandonQuery: func(*feedFixture) {}, expectedReadCount: 1},
		"waiting":       {isWaiting: true, abandonQuery: cancelQuery},
		"running":       {abandonQuery: cancelQuery},
		"closed stream": {abandonQuery: func(f *feedFixture) {
			f.client.Sessions.CloseSession(0)
			f.service.Sweep()
		}},
	} {
		f := newFeedFixture(t, session.RoleAuditor)
		f.commitBlock(seller)
		if test.isWaiting {
			f.votedHeight = f.committedHeight + 1
		}
		f.sendQuery(api.QueryFeed, api.FeedQuery{OwnerAccess: api.OwnerAccess{Owner: seller}, FromHeight: 1, ToHeight: 1})
		test.abandonQuery(f)
		f.commitBlock()
		f.service.ServeDeferred()
		f.host.FinishTasks()
		if f.readCount != test.expectedReadCount || len(f.service.cancelable) > 0 {
			t.Errorf("%s: %d blocks were read and %d queries remain, expected %d and 0", name, f.readCount, len(f.service.cancelable), test.expectedReadCount)
		}
	}
}
