package gateway

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/receipt"
)

func TestKeyOfFormatVersion1ConflictsForEveryToken(t *testing.T) {
	s := newTestSettler(t)
	s.version1 = "testdata/requests-v1"
	operation := newTestOperation(s, "trade-1", "", 1)
	operation.limits.Keys = []receipt.PublicKey{{1}}
	if _, err := s.bindKey(t.Context(), operation); !errors.Is(err, errKeyReused) {
		t.Errorf("error is %v, expected %v", err, errKeyReused)
	}
}
