// Package connlimit bounds the connections that a port holds for unauthenticated
// peers. A listener that stopped accepting at its limit would let idle connections
// lock everyone else out, so a Pool closes an old connection instead.
package connlimit

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"
)

const (
	// A Pool gets at most an eighth of the process's file descriptors, and that of an HTTP API half.
	descriptorLimitDivisor, apiDescriptorLimitDivisor = 8, 2
	// apiGracePeriod is the time that a client of an HTTP API has to start a request before its connection can be evicted.
	apiGracePeriod   = time.Second
	fullPollInterval = 5 * time.Millisecond
)

// Pool holds unauthenticated connections. It is safe for concurrent use.
type Pool struct {
	capacity int
	// gracePeriod is the age below which Add does not evict a connection, but waits.
	gracePeriod time.Duration

	mutex    sync.Mutex
	members  list.List // of *member, oldest first
	elements map[net.Conn]*list.Element
	hosts    map[string]*host
	// exemptCount is the number of members with isExempt.
	exemptCount int
}

type member struct {
	connection net.Conn
	host       *host
	isActive   bool
	// isExempt members neither count toward the capacity nor are evicted.
	isExempt bool
	addedAt  time.Time
}

// host counts the members from one address, and those of them with isExempt.
type host struct {
	address                  string
	memberCount, exemptCount int
}

// LimitByDescriptors returns maxCount, or 1/divisor of the process's file descriptors if that is less.
func LimitByDescriptors(maxCount int, divisor uint64) int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return maxCount
	}
	return int(min(uint64(maxCount), max(limit.Cur/divisor, 1)))
}

// NewPool returns a Pool for maxCount connections, or fewer if the process has few file descriptors.
func NewPool(maxCount int) *Pool {
	return &Pool{capacity: LimitByDescriptors(maxCount, descriptorLimitDivisor), elements: map[net.Conn]*list.Element{}, hosts: map[string]*host{}}
}

// NewAPIPool is NewPool for TrackIdleHTTPState. A burst of connections waits in the kernel's backlog, because
// a client cannot tell whether a request on a closed connection has had an effect.
func NewAPIPool(maxCount int) *Pool {
	pool := NewPool(maxCount)
	pool.capacity, pool.gracePeriod = LimitByDescriptors(maxCount, apiDescriptorLimitDivisor), apiGracePeriod
	return pool
}

// Add adds a new connection, and closes another one if the Pool is full.
func (p *Pool) Add(connection net.Conn) {
	for !p.tryMakeRoom() {
		time.Sleep(fullPollInterval)
	}
	p.addMember(connection)
}

// tryMakeRoom returns false if the connection to evict is in its grace period.
func (p *Pool) tryMakeRoom() bool {
	p.mutex.Lock()
	if p.members.Len()-p.exemptCount < p.capacity {
		p.mutex.Unlock()
		return true
	}
	evicted := p.selectEviction()
	isDue := time.Since(evicted.addedAt) >= p.gracePeriod
	if isDue {
		p.removeMember(evicted.connection)
		defer evicted.connection.Close() // It fails only if the connection is already closed.
	}
	p.mutex.Unlock()
	return isDue
}

func (p *Pool) addMember(connection net.Conn) {
	address, _, _ := net.SplitHostPort(connection.RemoteAddr().String()) // Addresses without a port count as one host.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hosts[address] == nil {
		p.hosts[address] = &host{address: address}
	}
	p.hosts[address].memberCount++
	p.elements[connection] = p.members.PushBack(&member{connection: connection, host: p.hosts[address], addedAt: time.Now()})
}

// SetActive records whether connection is in a TLS handshake or a request.
func (p *Pool) SetActive(connection net.Conn, isActive bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if element := p.elements[connection]; element != nil {
		element.Value.(*member).isActive = isActive
	}
}

// Remove forgets a connection that is authenticated or closed, if the Pool has it.
func (p *Pool) Remove(connection net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeMember(connection)
}

// TrackHTTPState is an http.Server.ConnState that keeps all the server's connections in the Pool.
func (p *Pool) TrackHTTPState(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		p.Add(connection)
	case http.StateActive, http.StateIdle:
		p.SetActive(connection, state == http.StateActive)
	case http.StateHijacked, http.StateClosed:
		p.Remove(connection)
	}
}

// TrackIdleHTTPState is TrackHTTPState for a server that bounds its requests itself.
// It never closes a connection during a request.
func (p *Pool) TrackIdleHTTPState(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateActive:
		p.updateMember(connection, true)
	case http.StateIdle: // It takes no further descriptor, so it evicts nothing.
		if !p.updateMember(connection, false) {
			p.addMember(connection)
		}
	default:
		p.TrackHTTPState(connection, state)
	}
}

// updateMember has the effect of Remove if isExempt, and otherwise that of addMember, without their allocations.
func (p *Pool) updateMember(connection net.Conn, isExempt bool) (isMember bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	element := p.elements[connection]
	if element == nil {
		return false
	}
	changed := element.Value.(*member)
	p.setExempt(changed, isExempt)
	if !isExempt {
		changed.addedAt = time.Now()
		p.members.MoveToBack(element)
	}
	return true
}

func (p *Pool) setExempt(changed *member, isExempt bool) {
	if changed.isExempt == isExempt {
		return
	}
	difference := -1
	if isExempt {
		difference = 1
	}
	changed.isExempt, changed.host.exemptCount, p.exemptCount = isExempt, changed.host.exemptCount+difference, p.exemptCount+difference
}

// selectEviction takes the host with the most connections, so that a flood
// displaces only itself. It returns the oldest of that host's idle connections or of
// its active ones, whichever are more, so that neither kind displaces the other.
func (p *Pool) selectEviction() *member {
	var busiestHost *host
	maxCount, activeCount := 0, 0
	for element := p.members.Front(); element != nil; element = element.Next() {
		candidate := element.Value.(*member)
		if count := candidate.host.memberCount - candidate.host.exemptCount; count > maxCount {
			busiestHost, maxCount, activeCount = candidate.host, count, 0
		}
		if candidate.isActive && candidate.host == busiestHost {
			activeCount++
		}
	}
	evictsActive := 2*activeCount > maxCount
	for element := p.members.Front(); ; element = element.Next() {
		candidate := element.Value.(*member)
		if candidate.host == busiestHost && candidate.isActive == evictsActive && !candidate.isExempt {
			return candidate
		}
	}
}

func (p *Pool) removeMember(connection net.Conn) {
	element := p.elements[connection]
	if element == nil {
		return
	}
	delete(p.elements, connection)
	removed := p.members.Remove(element).(*member)
	p.setExempt(removed, false)
	removed.host.memberCount--
	if removed.host.memberCount == 0 {
		delete(p.hosts, removed.host.address)
	}
}
