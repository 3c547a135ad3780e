package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/proof"
)

func TestAbandonedQueryIsCanceledAtReplica(t *testing.T) {
	t.Parallel()
	network, ctx := startFakeNetwork(t), newContext(t, hangTimeout)
	callContext, abandonCall := context.WithCancel(ctx)
	tags := make(chan uint64, 2)
	network.setScript(fakeScript{exchange: func(_ proof.ReplicaID, batch *api.RequestBatch, _ *api.ResponseBatch) error {
		for _, query := range batch.Queries {
			if query.Kind == api.QueryHistory || query.Kind == api.QueryCancel {
				tags <- query.Tag
				abandonCall()
			}
		}
		return nil
	}})
	_, _ = network.client.QueryReplica(callContext, proof.ReplicaID{}, api.QueryHistory, nil) // It ends with callContext.
	requireNoError(t, ctx.Err())
	queryTag := <-tags
	select {
	case canceledTag := <-tags:
		if canceledTag != queryTag {
			t.Errorf("canceled tag is %d, expected %d", canceledTag, queryTag)
		}
	case <-ctx.Done():
		t.Error("the replica got no cancellation")
	}
}

func TestFeedReadEndsOnlyIfNoCallTakesItOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pending pendingReads
		read := pending.startRead(t.Context(), feedReadKey{}, func(ctx context.Context) (FeedPage, error) {
			<-ctx.Done()
			return FeedPage{}, ctx.Err()
		})
		defer read.cancel()
		for range 3 {
			pending.keepRead(feedReadKey{}, read)
			time.Sleep(abandonedReadTimeout - time.Second)
			if pending.takeRead(feedReadKey{}) != read {
				t.Fatal("the read has ended, expected it to continue for the next call")
			}
		}
		pending.keepRead(feedReadKey{}, read)
		time.Sleep(abandonedReadTimeout + time.Second)
		if read.ctx.Err() == nil {
			t.Errorf("the read continues after %v without a call", abandonedReadTimeout)
		}
	})
}
