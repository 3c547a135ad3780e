package knownbug

import (
	"errors"
	"testing"
)

func TestExpectedFailuresPass(t *testing.T) {
	t.Run("assertion (fatal)", func(t *testing.T) {
		ExpectFailure(t, `count is \d`, func(t *testing.T) { t.Fatal("count is 2, expected 1") })
	})
	t.Run("panic", func(t *testing.T) {
		ExpectFailure(t, "panic: overflow", func(*testing.T) { panic("overflow") })
	})
}

func TestOtherResultsFail(t *testing.T) {
	if checkFailure("PASS", []byte("PASS"), nil) == nil {
		t.Error("a passing test was accepted")
	}
	if checkFailure("count is 2", []byte("set-up failed"), errors.New("exit status 1")) == nil {
		t.Error("a failure with other output was accepted")
	}
}
