package session

import (
	"bytes"
	"io"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestStreamsOfOneCertificateHaveOneMemoryLimit(t *testing.T) {
	registry := NewRegistry(1000, nil)
	reserve := func(id ClientID, key byte, size int) bool {
		return Reply{Session: registry.OpenSession(Client{ID: id, Key: receipt.PublicKey{key}})}.ReserveMemory(size)
	}
	actual, expected := [...]bool{reserve(1, 1, 500), reserve(2, 1, 100), reserve(3, 2, 100)}, [...]bool{true, false, true}
	if actual != expected || registry.PendingBytes() != 600 || registry.OverloadedCount() != 1 {
		t.Errorf("reservations are %v with %d bytes and %d refusals, expected %v with 600 and 1", actual, registry.PendingBytes(), registry.OverloadedCount(), expected)
	}
}

func TestClosedSessionStaysChargedAndGetsNoResponse(t *testing.T) {
	registry := NewRegistry(1000, func(ClientID, *api.ResponseBatch) { t.Error("a closed session got a response") })
	closed := registry.OpenSession(Client{ID: 1})
	closed.ChargeMemory(100)
	Reply{Session: closed}.SendError(api.ErrorCode_INVALID, io.EOF)
	registry.CloseSession(1)
	registry.FlushResponses()
	pendingBytes := registry.OpenSession(Client{ID: 2}).PendingBytes()
	registry.CloseSession(2)
	closed.ChargeMemory(-100)
	if pendingBytes != 100 || len(registry.accounts) != 0 {
		t.Errorf("a new stream had %d pending bytes and %d accounts remain, expected 100 and 0", pendingBytes, len(registry.accounts))
	}
}

func TestIdleClientLearnsOfEachFaultOnce(t *testing.T) {
	var announced []byte
	registry := NewRegistry(0, func(_ ClientID, batch *api.ResponseBatch) { announced = append(announced, batch.FaultyLedgers...) })
	registry.OpenSession(Client{})
	for range 2 {
		registry.AnnounceFaults(label.NewSet(7))
		registry.FlushResponses()
	}
	if !bytes.Equal(announced, []byte{7}) {
		t.Errorf("announced ledgers are %v, expected [7]", announced)
	}
}

func TestEntryAboveTheLimitIsAcceptedOnlyAlone(t *testing.T) {
	reply := Reply{Session: NewRegistry(1000, nil).OpenSession(Client{})}
	actual, expected := [...]bool{reply.ReserveMemory(1001), reply.ReserveMemory(1)}, [...]bool{true, false}
	if actual != expected {
		t.Errorf("reservations are %v, expected %v", actual, expected)
	}
}
