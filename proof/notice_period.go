package proof

import (
	"fmt"
	"time"
)

// Limits of the notice period, which is how long a receipt must have been frozen before it can be reassigned.
const (
	// DefaultNoticePeriod applies to a manifest that names none.
	DefaultNoticePeriod = 7 * 24 * time.Hour
	MaxNoticePeriod     = 3650 * 24 * time.Hour
)

// GetNoticePeriod returns how long a receipt must have been frozen before it can be reassigned.
func (m *Manifest) GetNoticePeriod() time.Duration {
	if m.NoticePeriodSeconds == 0 {
		return DefaultNoticePeriod
	}
	return time.Duration(m.NoticePeriodSeconds) * time.Second
}

// SetNoticePeriod sets period, rounded up to whole seconds. The caller then signs m. An update cannot shorten the period.
func (m *Manifest) SetNoticePeriod(period time.Duration) error {
	if period <= 0 || period > MaxNoticePeriod {
		return fmt.Errorf("%w: the notice period is %v, expected 1s to %v", ErrInvalidManifest, period, MaxNoticePeriod)
	}
	m.NoticePeriodSeconds = uint32((period + time.Second - 1) / time.Second)
	if period == DefaultNoticePeriod {
		m.NoticePeriodSeconds = 0
	}
	return nil
}
