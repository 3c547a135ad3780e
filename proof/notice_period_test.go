package proof_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/proof"
)

func TestUpdateCannotShortenNoticePeriod(t *testing.T) {
	const day = 24 * time.Hour
	for _, test := range []struct {
		current, next time.Duration
		isAllowed     bool
	}{
		{proof.DefaultNoticePeriod, 8 * day, true},
		{proof.DefaultNoticePeriod, 6 * day, false},
		{time.Second, proof.DefaultNoticePeriod, true},
		{8 * day, proof.DefaultNoticePeriod, false},
		{8 * day, 8 * day, true},
	} {
		current, next := &proof.Manifest{Version: 1}, &proof.Manifest{Version: 2}
		if err := errors.Join(current.SetNoticePeriod(test.current), next.SetNoticePeriod(test.next)); err != nil {
			t.Fatal(err)
		}
		if err := current.CheckUpdate(next); (err == nil) != test.isAllowed {
			t.Errorf("update from %v to %v: error is %v, expected isAllowed %v", test.current, test.next, err, test.isAllowed)
		}
	}
}

func TestManifestDigestCoversNoticePeriod(t *testing.T) {
	digests := map[[32]byte]bool{}
	for _, seconds := range []uint32{0, 1, 2} {
		digests[(&proof.Manifest{NoticePeriodSeconds: seconds}).Digest()] = true
	}
	if len(digests) != 3 {
		t.Errorf("three notice periods have %d digests", len(digests))
	}
}
