package server

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestSlowClientIsPausedAndThenDisconnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, queue, _ := new(streamTable).addStream(&identity.Client{})
		batch := &api.ResponseBatch{Queries: []*api.QueryResult{{Body: make([]byte, pauseResponseBytes)}}}
		queue.push(batch)
		var code atomic.Value
		go func() { code.Store(status.Code(queue.waitForCapacity())) }()
		synctest.Wait()
		if code.Load() != nil {
			t.Fatalf("waitForCapacity returned %v, expected it to block", code.Load())
		}
		for range maxResponseBytes / pauseResponseBytes {
			queue.push(batch)
		}
		synctest.Wait()
		if code.Load() != codes.Unavailable || len(queue.batches) != 0 {
			t.Errorf("code is %v with %d queued batches, expected Unavailable and none", code.Load(), len(queue.batches))
		}
	})
}

func TestStreamLimitIsPerCertificate(t *testing.T) {
	var table streamTable
	for index := range maxStreamsPerCertificate + 1 {
		if _, _, err := table.addStream(&identity.Client{}); (err == nil) != (index < maxStreamsPerCertificate) {
			t.Fatalf("stream %d: error is %v, expected an error only past %d streams", index, err, maxStreamsPerCertificate)
		}
	}
	table.removeStream(1)
	for _, key := range []receipt.PublicKey{{}, {1}} {
		if _, _, err := table.addStream(&identity.Client{PublicKey: key}); err != nil {
			t.Errorf("key %s: error is %v, expected none", key, err)
		}
	}
}

func TestHundredsOfProcessesShareCertificate(t *testing.T) {
	var table streamTable
	for index := range 1000 {
		if _, _, err := table.addStream(&identity.Client{}); err != nil {
			t.Fatalf("stream %d: %v", index, err)
		}
	}
}

func TestUnreadRequestsOfCertificateAreBounded(t *testing.T) {
	usage := new(certificateUsage)
	large, small := uploadMeter{usage: usage}, uploadMeter{usage: usage}
	for range 2 * maxUnreadRequestBytes / api.MaxRequestBatchBytes {
		if err := large.addBytes(api.MaxRequestBatchBytes); err != nil {
			t.Fatal(err)
		}
		large.removeMessage(api.MaxRequestBatchBytes)
	}
	if largeErr, smallErr := large.addBytes(maxUnreadRequestBytes+1), small.addBytes(maxSmallUploadBytes); largeErr == nil || smallErr != nil {
		t.Errorf("the errors are %v and %v, expected one for the large upload only", largeErr, smallErr)
	}
	large.closeMeter()
	large.removeMessage(1)
	if actual := usage.unreadBytes.Load(); actual != maxSmallUploadBytes {
		t.Errorf("unreadBytes is %d, expected %d", actual, maxSmallUploadBytes)
	}
}
