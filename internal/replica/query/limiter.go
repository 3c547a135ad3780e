package query

import (
	"fmt"

	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// maxArchiveQueries bounds the queries that read the archive at one time.
	maxArchiveQueries = 32
	// maxClientArchiveQueries bounds those of one certificate.
	maxClientArchiveQueries = 8
)

// archiveLimiter counts the running archive queries, in total and by certificate key.
type archiveLimiter struct {
	totalCount int
	counts     map[receipt.PublicKey]int
}

func (l *archiveLimiter) acquireSlot(key receipt.PublicKey) error {
	if l.totalCount >= maxArchiveQueries || l.counts[key] >= maxClientArchiveQueries {
		return fmt.Errorf("archive queries are at their limit of %d, or %d for one certificate", maxArchiveQueries, maxClientArchiveQueries)
	}
	l.totalCount++
	l.counts[key]++
	return nil
}

func (l *archiveLimiter) releaseSlot(key receipt.PublicKey) {
	l.totalCount--
	l.counts[key]--
	if l.counts[key] == 0 {
		delete(l.counts, key)
	}
}
