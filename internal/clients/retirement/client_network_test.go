package retirement

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/proof"
)

func TestOneReplicaCannotRefuteARecord(t *testing.T) {
	results := map[string]error{"valid": nil, "invalid": proof.ErrInvalidProof, "revoked": errors.Join(proof.ErrInvalidProof, reclaim.ErrRevokedRelay)}
	// An empty answer stands for a final error.
	for answers, expected := range map[[proof.ReplicaCount]string]struct {
		isProven bool
		err      error
	}{
		{"", "", "invalid", "valid"}:                 {true, nil},
		{"", "", "invalid", ""}:                      {false, client.ErrUnavailable},
		{"", "", "invalid", "invalid"}:               {false, nil},
		{"invalid", "invalid", "", ""}:               {false, nil},
		{"revoked", "revoked", "invalid", "revoked"}: {false, reclaim.ErrRevokedRelay},
	} {
		queryInTurn := func(accept func([]byte) error) (err error) {
			for _, answer := range answers[:proof.QuorumSize] {
				err = errors.ErrUnsupported
				if answer != "" {
					err = accept([]byte(answer))
				}
			}
			return err
		}
		queryAll := func() (bodies [][]byte) {
			for _, answer := range answers {
				if answer != "" {
					bodies = append(bodies, []byte(answer))
				}
			}
			return bodies
		}
		isProven, err := verifyAtReplicas(func(answer []byte) error { return results[string(answer)] }, queryInTurn, queryAll)
		if isProven != expected.isProven || !errors.Is(err, expected.err) {
			t.Errorf("answers %q: result is %v with error %v, expected %+v", answers, isProven, err, expected)
		}
	}
}
