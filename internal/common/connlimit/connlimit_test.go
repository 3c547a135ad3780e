package connlimit

import (
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
)

type fakeConnection struct {
	net.Conn
	hostIndex byte
	isClosed  bool
}

func (c *fakeConnection) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.hostIndex)}
}

func (c *fakeConnection) Close() error {
	c.isClosed = true
	return nil
}

func addConnection(pool *Pool, hostIndex byte, isActive bool) *fakeConnection {
	connection := &fakeConnection{hostIndex: hostIndex}
	pool.Add(connection)
	pool.SetActive(connection, isActive)
	return connection
}

func TestFloodDisplacesOnlyItself(t *testing.T) {
	const capacity, floodCount = 8, 100
	for _, isFloodActive := range []bool{false, true} {
		pool := NewPool(capacity)
		authenticated := addConnection(pool, 1, isFloodActive)
		pool.Remove(authenticated)
		otherHost, otherKind := addConnection(pool, 2, isFloodActive), addConnection(pool, 1, !isFloodActive)
		var flood []*fakeConnection
		for range floodCount {
			flood = append(flood, addConnection(pool, 1, isFloodActive))
		}
		if authenticated.isClosed || otherHost.isClosed || otherKind.isClosed {
			t.Errorf("active flood %t: closed are authenticated=%t, other host=%t, other kind=%t, expected none",
				isFloodActive, authenticated.isClosed, otherHost.isClosed, otherKind.isClosed)
		}
		for index, connection := range flood {
			if expected := index < floodCount-(capacity-2); connection.isClosed != expected {
				t.Fatalf("active flood %t: connection %d has closed=%t, expected %t", isFloodActive, index, connection.isClosed, expected)
			}
		}
	}
}

func TestIdleTrackingKeepsRequests(t *testing.T) {
	pool := NewPool(1)
	var inRequest, idle, latest fakeConnection
	pool.TrackIdleHTTPState(&inRequest, http.StateNew)
	pool.TrackIdleHTTPState(&inRequest, http.StateActive)
	pool.TrackIdleHTTPState(&idle, http.StateIdle)
	pool.TrackIdleHTTPState(&latest, http.StateNew)
	if inRequest.isClosed || !idle.isClosed || latest.isClosed {
		t.Errorf("closed are inRequest=%t, idle=%t, latest=%t, expected only idle", inRequest.isClosed, idle.isClosed, latest.isClosed)
	}
}

func TestBurstWaitsInsteadOfClosingNewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, connections := NewAPIPool(2), make([]fakeConnection, 20)
		for index := range connections {
			pool.TrackIdleHTTPState(&connections[index], http.StateNew)
			if index > 0 { // The first connection never sends a request.
				time.AfterFunc(apiGracePeriod/2, func() { pool.TrackIdleHTTPState(&connections[index], http.StateActive) })
			}
		}
		time.Sleep(apiGracePeriod)
		for index := range connections {
			if connections[index].isClosed != (index == 0) {
				t.Errorf("connection %d has closed=%t, expected only the first to be closed", index, connections[index].isClosed)
			}
		}
	})
}

func TestFloodClosesNoHonestHandshake(t *testing.T) {
	for name, hostStep := range map[string]byte{"same_address": 0, "many_addresses": 1} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "the honest handshake is closed", func(t *testing.T) {
				const capacity = 8
				pool := NewPool(capacity)
				honest := addConnection(pool, 0, true)
				for index := range byte(capacity) {
					addConnection(pool, (1+index)*hostStep, true)
				}
				if honest.isClosed {
					t.Error("the honest handshake is closed")
				}
			})
		})
	}
}
