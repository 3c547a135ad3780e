package server

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	maxStreams = 4096
	// maxStreamsPerCertificate is generous, because processes that each hold a part of a quorum would wait for each other.
	maxStreamsPerCertificate = 1024
	// batchOverheadBytes is the memory of a response batch beyond its encoding.
	batchOverheadBytes = 512
	// pauseResponseBytes of unsent responses stop the reading of a stream's requests.
	pauseResponseBytes = 8 << 20
	// maxResponseBytes bounds the unsent responses of all streams of one
	// certificate. Past it, a stream that is behind is ended.
	maxResponseBytes = 2 * api.MaxResponseBatchBytes
)

// streamTable holds the open client streams. It is safe for concurrent use.
type streamTable struct {
	mutex  sync.Mutex
	queues map[session.ClientID]*responseQueue
	lastID session.ClientID
}

func (t *streamTable) addStream(client *identity.Client) (session.ClientID, *responseQueue, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ownCount, certificateBytes := 0, new(atomic.Int64)
	for _, queue := range t.queues {
		if queue.client.PublicKey == client.PublicKey {
			ownCount, certificateBytes = ownCount+1, queue.certificateBytes
		}
	}
	if len(t.queues) >= maxStreams || ownCount >= maxStreamsPerCertificate {
		return 0, nil, status.Errorf(codes.Unavailable, "%d streams are open (limit %d), %d of them with this certificate (limit %d); retry later, or run fewer processes",
			len(t.queues), maxStreams, ownCount, maxStreamsPerCertificate)
	}
	if t.queues == nil {
		t.queues = make(map[session.ClientID]*responseQueue)
	}
	queue := &responseQueue{client: client, certificateBytes: certificateBytes}
	queue.filled.L, queue.drained.L = &queue.mutex, &queue.mutex
	t.lastID++
	t.queues[t.lastID] = queue
	return t.lastID, queue, nil
}

func (t *streamTable) removeStream(id session.ClientID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.queues, id)
}

func (t *streamTable) findQueue(id session.ClientID) *responseQueue {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.queues[id]
}

func (t *streamTable) countStreams() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.queues)
}

// findEarliestExpiries returns, by role, the connected client whose certificate expires first.
func (t *streamTable) findEarliestExpiries() map[identity.Role]*identity.Client {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	clients := map[identity.Role]*identity.Client{}
	for _, queue := range t.queues {
		if earliest := clients[queue.client.Role]; earliest == nil || queue.client.Expiry.Before(earliest.Expiry) {
			clients[queue.client.Role] = queue.client
		}
	}
	return clients
}

func (t *streamTable) endRevokedStreams(manifest *proof.Manifest, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, queue := range t.queues {
		if err := queue.client.CheckValidity(manifest, now); err != nil {
			queue.end(newAuthenticationError(err))
		}
	}
}

// responseQueue holds one stream's unsent responses. It is safe for concurrent use.
type responseQueue struct {
	client *identity.Client
	// certificateBytes sums the unsent bytes of all streams of client.
	certificateBytes *atomic.Int64

	mutex           sync.Mutex
	filled, drained sync.Cond
	batches         []*api.ResponseBatch
	queuedBytes     int
	sendingBytes    int
	err             error
}

// push never blocks.
func (q *responseQueue) push(batch *api.ResponseBatch) {
	sizeBytes := batch.SizeVT() + batchOverheadBytes
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if unsentBytes := q.certificateBytes.Load(); unsentBytes > maxResponseBytes && q.queuedBytes > 0 {
		q.setError(status.Errorf(codes.Unavailable, "the client has not read %d bytes of responses, limit is %d", unsentBytes, maxResponseBytes))
	}
	if q.err == nil {
		q.batches = append(q.batches, batch)
		q.queuedBytes += sizeBytes
		q.certificateBytes.Add(int64(sizeBytes))
		q.filled.Signal()
	}
}

// end discards the queue and makes its blocking methods return err.
func (q *responseQueue) end(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.setError(err)
}

func (q *responseQueue) setError(err error) {
	if q.err == nil && err != nil {
		q.certificateBytes.Add(-int64(q.queuedBytes))
		q.err, q.batches, q.queuedBytes = err, nil, 0
		q.filled.Signal()
		q.drained.Signal()
	}
}

func (q *responseQueue) waitForCapacity() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.queuedBytes+q.sendingBytes > pauseResponseBytes && q.err == nil {
		q.drained.Wait()
	}
	return q.err
}

// sendAll passes each batch to send, until send fails or the queue is ended.
func (q *responseQueue) sendAll(send func(*api.ResponseBatch) error) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.err == nil {
		if len(q.batches) == 0 {
			q.filled.Wait()
			continue
		}
		batches := q.batches
		q.batches, q.queuedBytes, q.sendingBytes = nil, 0, q.queuedBytes
		q.mutex.Unlock()
		var err error
		for index := 0; index < len(batches) && err == nil; index++ {
			err = send(batches[index])
		}
		q.mutex.Lock()
		q.certificateBytes.Add(-int64(q.sendingBytes))
		q.sendingBytes = 0
		q.drained.Signal()
		q.setError(err)
	}
	return q.err
}
