// Package hostdial opens TCP connections to named hosts while name servers are slow or down.
//
// The system's resolver waits 5 s for each silent name server, which is longer than most timeouts
// of the protocols. Every connection is authenticated afterwards, so an outdated address does no harm.
package hostdial

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// connectTimeout bounds the TCP handshake with one address. It does not include the lookup.
	connectTimeout = 3 * time.Second
	// hedgeDelay is how long one name server or address is tried before the next is tried too.
	hedgeDelay = 200 * time.Millisecond
	// maxNameServerCount is the number of lines of resolv.conf that resolvers use.
	maxNameServerCount = 3
	// refreshTimeout is how long a host whose addresses are known waits for its lookup.
	refreshTimeout = maxNameServerCount * hedgeDelay
)

var errSkippedNameServer = errors.New("the name server was skipped")

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

type dialer struct {
	// lookUp resolves host without the first skippedCount name servers.
	lookUp  func(ctx context.Context, host string, skippedCount int) ([]netip.Addr, error)
	lookups singleflight.Group
	// lastAddresses maps a host name to the []netip.Addr of its last successful lookup.
	lastAddresses sync.Map
}

var defaultDialer = &dialer{lookUp: lookUpInSystem}

// Dial connects to address, which is a host name or an IP address with a port.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	return defaultDialer.dialAddress(ctx, address)
}

func (d *dialer) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	connector := net.Dialer{Timeout: connectTimeout}
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return connector.DialContext(ctx, "tcp", address)
	}
	addresses, err := d.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	return runHedged(ctx, len(addresses), func(ctx context.Context, index int) (net.Conn, error) {
		return connector.DialContext(ctx, "tcp", net.JoinHostPort(addresses[index].Unmap().String(), port))
	}, func(surplus net.Conn) { _ = surplus.Close() })
}

// resolveHost returns the last addresses of host if no name server answers in time.
// The lookup outlasts ctx, so that a caller with a short timeout has its result at the next attempt.
func (d *dialer) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	lookup := d.lookups.DoChan(host, func() (any, error) { return d.lookUpHost(host) })
	var timeout <-chan time.Time
	if _, isKnown := d.lastAddresses.Load(host); isKnown {
		timeout = time.After(refreshTimeout)
	}
	var err error
	select {
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no name server has answered", Name: host, IsTimeout: true}
	case result := <-lookup:
		err = result.Err
	case <-timeout:
	}
	if addresses, isKnown := d.lastAddresses.Load(host); isKnown {
		return addresses.([]netip.Addr), nil
	}
	return nil, cmp.Or[error](err, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true})
}

// lookUpHost updates lastAddresses. It asks the later name servers while the earlier ones are silent.
func (d *dialer) lookUpHost(host string) ([]netip.Addr, error) {
	var notFoundErr error
	found, err := runHedged(context.Background(), maxNameServerCount, func(ctx context.Context, index int) ([]netip.Addr, error) {
		addresses, err := d.lookUp(ctx, host, index)
		if dnsErr, isDNS := errors.AsType[*net.DNSError](err); index == 0 && isDNS && dnsErr.IsNotFound {
			notFoundErr = err
			return nil, nil // This is an answer, so no other name server is asked.
		}
		return addresses, err
	}, func([]netip.Addr) {})
	switch {
	case err != nil:
		return nil, err
	case len(found) == 0:
		d.lastAddresses.Delete(host)
		return nil, notFoundErr
	}
	d.lastAddresses.Store(host, found)
	return found, nil
}

func lookUpInSystem(ctx context.Context, host string, skippedCount int) ([]netip.Addr, error) {
	resolver := net.DefaultResolver
	if skippedCount > 0 {
		resolver = &net.Resolver{PreferGo: true, Dial: skipFirstAddresses(new(net.Dialer).DialContext, skippedCount)}
	}
	return resolver.LookupNetIP(ctx, "ip", host)
}

// skipFirstAddresses returns a dialFunc that always fails for the first skippedCount addresses that it is called with.
func skipFirstAddresses(dial dialFunc, skippedCount int) dialFunc {
	var mutex sync.Mutex
	var skipped []string
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		mutex.Lock()
		if len(skipped) < skippedCount && !slices.Contains(skipped, address) {
			skipped = append(skipped, address)
		}
		isSkipped := slices.Contains(skipped, address)
		mutex.Unlock()
		if isSkipped {
			return nil, errSkippedNameServer
		}
		return dial(ctx, network, address)
	}
}

// runHedged starts up to count attempts, each hedgeDelay after the last or at a failure. It returns the first
// success and passes later ones to discard. If all fail, it returns the error of the first attempt.
func runHedged[T any](ctx context.Context, count int, attempt func(ctx context.Context, index int) (T, error), discard func(T)) (result T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	returned := make(chan struct{})
	defer close(returned)
	defer cancel()
	successes, failures, errs := make(chan T), make(chan struct{}, count), make([]error, count)
	runAttempt := func(index int) {
		value, err := attempt(ctx, index)
		if err != nil {
			errs[index] = err
			failures <- struct{}{}
			return
		}
		select {
		case successes <- value:
		case <-returned:
			discard(value)
		}
	}
	for startedCount, failedCount := 0, 0; failedCount < count; {
		var hedge <-chan time.Time
		if startedCount < count {
			go runAttempt(startedCount)
			startedCount, hedge = startedCount+1, time.After(hedgeDelay)
		}
		select {
		case result = <-successes:
			return result, nil
		case <-failures:
			failedCount++
		case <-hedge:
		}
	}
	return result, errs[0]
}
