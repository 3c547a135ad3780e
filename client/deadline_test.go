package client

import (
	"testing"
	"testing/synctest"
)

func TestDeadlinesDifferWithinOneMicrosecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var options Options
		if first, second := options.computeDeadline(), options.computeDeadline(); first == second {
			t.Errorf("both deadlines are %v, expected distinct ones", first)
		}
	})
}
