package sim

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/internal/replica"
)

// Coverage counts events by name. A zero entry is a branch that was not reached.
type Coverage map[string]uint64

// Add adds the counts of other.
func (c Coverage) Add(other Coverage) {
	for name, count := range other {
		c[name] += count
	}
}

// ListUnreached returns the names whose count is zero, in order.
func (c Coverage) ListUnreached() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c)), func(name string) bool { return c[name] > 0 })
}

// CountIf adds 1 to name if condition holds, and otherwise 0, so that ListUnreached can report it.
func (c Coverage) CountIf(name string, condition bool) {
	count := c[name]
	if condition {
		count++
	}
	c[name] = count
}

// addStatus adds the counters in each named struct field of status.
func (c Coverage) addStatus(status replica.Status) {
	for group, counters := range reflect.ValueOf(status).Fields() {
		if counters.Kind() != reflect.Struct || group.Anonymous {
			continue
		}
		for field, value := range counters.Fields() {
			if value.CanUint() && field.IsExported() {
				c[strings.ToLower(group.Name)+"."+field.Name] += value.Uint()
			}
		}
	}
}
