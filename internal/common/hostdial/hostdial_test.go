package hostdial

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

const testHost = "replica.test"

var firstAddresses, secondAddresses = []netip.Addr{netip.MustParseAddr("127.0.0.1")}, []netip.Addr{netip.MustParseAddr("127.0.0.2")}

// fakeNameServers behaves like a resolver that waits 5 s for each of the first silentCount name servers.
type fakeNameServers struct {
	silentCount int
	delay       time.Duration
	addresses   []netip.Addr
}

func (f fakeNameServers) lookUp(ctx context.Context, _ string, skippedCount int) ([]netip.Addr, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(time.Duration(max(f.silentCount-skippedCount, 0))*5*time.Second + f.delay):
	}
	if f.silentCount == maxNameServerCount || f.addresses == nil {
		return nil, &net.DNSError{IsNotFound: f.silentCount < maxNameServerCount}
	}
	return f.addresses, nil
}

// expectAddresses resolves testHost within a second, and then lets the lookup finish.
func expectAddresses(t *testing.T, d *dialer, servers fakeNameServers, expected []netip.Addr) {
	t.Helper()
	d.lookUp = servers.lookUp
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if actual, err := d.resolveHost(ctx, testHost); !slices.Equal(actual, expected) || (err == nil) != (expected != nil) {
		t.Errorf("with %+v, the addresses are %v with error %v, expected %v", servers, actual, err, expected)
	}
	time.Sleep(time.Minute)
	synctest.Wait()
}

func TestSilentNameServersAreSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for silentCount := range maxNameServerCount {
			expectAddresses(t, new(dialer), fakeNameServers{silentCount: silentCount, addresses: firstAddresses}, firstAddresses)
		}
	})
}

func TestLastAddressesAreUsedUntilNameServerAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := new(dialer)
		expectAddresses(t, d, fakeNameServers{delay: 9 * time.Second, addresses: firstAddresses}, nil)
		expectAddresses(t, d, fakeNameServers{silentCount: maxNameServerCount}, firstAddresses)
		expectAddresses(t, d, fakeNameServers{silentCount: maxNameServerCount}, firstAddresses)
		expectAddresses(t, d, fakeNameServers{addresses: secondAddresses}, secondAddresses)
		expectAddresses(t, d, fakeNameServers{}, nil)
	})
}

func TestDialTriesEachAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	d := &dialer{lookUp: fakeNameServers{addresses: slices.Concat(secondAddresses, firstAddresses)}.lookUp}
	connection, err := d.dialAddress(t.Context(), net.JoinHostPort(testHost, port))
	if err != nil {
		t.Fatal(err)
	}
	_ = connection.Close()
}

func TestSameAddressesAreSkippedInEachQuery(t *testing.T) {
	dial := skipFirstAddresses(func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }, 2)
	for _, address := range []string{"a", "a", "b", "c", "a", "b", "c"} {
		if _, err := dial(t.Context(), "udp", address); errors.Is(err, errSkippedNameServer) != (address != "c") {
			t.Errorf("the error for name server %s is %v", address, err)
		}
	}
}
