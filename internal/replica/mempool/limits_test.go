package mempool

import (
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestRequestsDoNotRetainTheirBatch(t *testing.T) {
	f := newFixture(t, 0, 1<<20)
	looptest.ExpectBatchReleased(t, f.encodeRead(0), func(entry []byte) { f.HandleSubmit(f.client.Reply, entry) })
	looptest.ExpectBatchReleased(t, blockdata.AppendList(nil, [][]byte{f.encodeRead(1)}), func(body []byte) { f.HandleForwardedRequests(1, body) })
	if f.Len() != 2 {
		t.Errorf("the pool has %d requests, expected 2", f.Len())
	}
}

func (f *fixture) openSecondClient() session.Reply {
	return session.Reply{Session: f.client.Sessions.OpenSession(session.Client{ID: 1, Key: receipt.PublicKey{1}})}
}

func TestInvalidRequestsDelayOthersByOneBoundedBatch(t *testing.T) {
	const requestBytes, requestCount = 128 << 10, 200
	f := newFixture(t, 0, 64<<20)
	for range requestCount {
		f.HandleSubmit(f.client.Reply, make([]byte, requestBytes))
	}
	f.HandleSubmit(f.openSecondClient(), f.encodeRead(0))
	f.admitAll()
	if f.QueuedCount() != 1 || f.InvalidCount() > 8 {
		t.Fatalf("the first batch had %d valid and %d invalid requests, expected 1 and at most 8", f.QueuedCount(), f.InvalidCount())
	}
	for f.ArrivalCount() > 0 {
		f.admitAll()
	}
	if f.InvalidCount() > 16 {
		t.Errorf("%d invalid requests were verified, expected at most 16", f.InvalidCount())
	}
	f.host.AdvanceTime(30 * time.Second)
	f.HandleSubmit(f.client.Reply, f.encodeRead(1))
	f.admitAll()
	if expectedBytes := 2 * measureRequest(f.encodeRead(1)); f.QueuedCount() != 2 || f.client.Sessions.PendingBytes() != expectedBytes {
		t.Errorf("%d requests hold %d bytes, expected 2 and %d", f.QueuedCount(), f.client.Sessions.PendingBytes(), expectedBytes)
	}
}

func TestParticipantCannotFillTheDiskReserve(t *testing.T) {
	f := newFixture(t, 0, 64<<20)
	f.config.CheckStorage = func() (api.ErrorCode, error) { return api.ErrorCode_OVERLOADED, errors.New("the disk is full") }
	for number := range 1000 {
		f.HandleSubmit(f.client.Reply, f.encodeRead(number))
	}
	admittedCount := f.Len()
	if admittedCount == 0 || admittedCount > 300 {
		t.Errorf("%d of 1000 reads were admitted, expected 1 to 300", admittedCount)
	}
	f.HandleSubmit(f.client.Reply, []byte{byte(message.RequestUpdateManifest)})
	f.HandleSubmit(f.openSecondClient(), f.encodeRead(-1))
	if f.Len() != admittedCount+1 {
		t.Errorf("the pool has %d requests, expected %d: only the second client has a budget", f.Len(), admittedCount+1)
	}
}

func TestFollowerCannotFillTheDiskReserve(t *testing.T) {
	f := newFixture(t, 0, 64<<20)
	f.config.CheckStorage = func() (api.ErrorCode, error) { return api.ErrorCode_OVERLOADED, errors.New("the disk is full") }
	frame := blockdata.AppendList(nil, [][]byte{f.encodeHeavyRead(time.Minute)})
	for range 100 {
		f.HandleForwardedRequests(1, frame)
	}
	admittedCount := f.Len()
	f.HandleForwardedRequests(2, frame)
	if admittedCount > 10 || f.Len() != admittedCount+1 {
		t.Errorf("the followers added %d and %d requests, expected at most 10 and exactly 1", admittedCount, f.Len()-admittedCount)
	}
}

func TestParticipantHasATotalForALongShortage(t *testing.T) {
	f, shortage := newFixture(t, 0, 64<<20), errors.New("the disk is full")
	f.config.CheckStorage = func() (api.ErrorCode, error) { return api.ErrorCode_OVERLOADED, shortage }
	countAdmittedReads := func(duration time.Duration) (admittedCount int) {
		for range duration / time.Second {
			f.host.AdvanceTime(time.Second)
			if _, err := f.checkLoad(f.client.Reply.Session, f.encodeRead(0)); err == nil {
				admittedCount++
			}
		}
		return admittedCount
	}
	if firstCount, laterCount := countAdmittedReads(12*time.Hour), countAdmittedReads(time.Hour); firstCount < 5000 || laterCount > 0 {
		t.Errorf("%d reads were admitted in 12 hours and %d afterwards, expected at least 5000 and 0", firstCount, laterCount)
	}
	for _, shortage = range []error{nil, shortage} {
		if count := countAdmittedReads(time.Minute); count != 60 {
			t.Errorf("%d of 60 reads were admitted after the first shortage, with shortage %v", count, shortage)
		}
	}
}
