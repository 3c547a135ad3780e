package consensus

import (
	"bytes"
	"testing"

	"github.com/tevora-clearing/tessera/proof"
)

func TestCorruptStatusAnnouncesNoJoin(t *testing.T) {
	for unjoined := proof.SignerSet(1); unjoined <= allReplicas; unjoined++ {
		encoded := EncodeFrame(0, &Status{Challenge: 1<<63 | 1, Unjoined: unjoined})[1:]
		for bit := range 8 * len(encoded) {
			corrupt := bytes.Clone(encoded)
			corrupt[bit/8] ^= 1 << (bit % 8)
			message, err := ParseMessage(corrupt)
			if status, isStatus := message.(*Status); err == nil && isStatus && status.Unjoined != unjoined {
				t.Errorf("with bit %d inverted, Unjoined is %#b, expected %#b or an error", bit, status.Unjoined, unjoined)
			}
		}
	}
}
