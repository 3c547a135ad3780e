package query

import (
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
)

func TestLargeQueryIsRefusedBeforeDecoding(t *testing.T) {
	service, _ := newTestService(new(fakeReplica))
	client := looptest.NewClient(session.Client{}, 16<<20)
	service.HandleQuery(client.Reply, api.QueryKeys, []byte(`{"retired":[0`+strings.Repeat(",0", 64<<10)+`]}`))
	client.ExpectError(t, api.ErrorCode_INVALID)
}

func TestWaitingJobsDoNotRetainTheirBatch(t *testing.T) {
	service, _ := newTestService(&fakeReplica{votedHeight: 1})
	client := looptest.NewClient(session.Client{}, 1<<20)
	looptest.ExpectBatchReleased(t, make([]byte, receiptIDBytes), func(entry []byte) {
		service.HandleQuery(client.Reply, api.QueryHeight, entry)
		service.HandleRead(client.Reply, &api.Read{ReceiptIds: entry})
	})
	if service.DeferredCount() != 2 {
		t.Errorf("%d jobs wait, expected 2", service.DeferredCount())
	}
}
