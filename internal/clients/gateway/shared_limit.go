package gateway

import "sync"

const (
	// The reserve of a sharedLimit is this fraction of its limit, and additional to it.
	reserveDivisor = 4
	// A token can use the reserve while it holds at most this fraction of the limit, rounded up.
	tokenShareDivisor = 64
)

// sharedLimit bounds a resource of all tokens. Past the limit, a reserve admits
// the tokens that hold little, so that one token cannot exclude the others.
type sharedLimit struct {
	limit       int64
	mutex       sync.Mutex
	used        int64
	usedByToken map[string]int64
}

func newSharedLimit(limit int64) *sharedLimit {
	return &sharedLimit{limit: limit, usedByToken: map[string]int64{}}
}

// tryAcquire charges amount to tokenName if it fits. usedTotal includes amount.
func (l *sharedLimit) tryAcquire(tokenName string, amount int64) (usedTotal int64, isAcquired bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit := l.limit
	if l.usedByToken[tokenName]+amount <= (l.limit+tokenShareDivisor-1)/tokenShareDivisor {
		limit += l.limit / reserveDivisor
	}
	if l.used+amount > limit {
		return l.used + amount, false
	}
	l.used += amount
	l.usedByToken[tokenName] += amount
	return l.used, true
}

func (l *sharedLimit) releaseAmount(tokenName string, amount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.used -= amount
	l.usedByToken[tokenName] -= amount
	if l.usedByToken[tokenName] == 0 {
		delete(l.usedByToken, tokenName)
	}
}
