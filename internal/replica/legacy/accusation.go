package legacy

import (
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
	livemessage "github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

func parseAccusation(kind message.RequestKind, payload []byte) (proof.Accusation, error) {
	return proof.ParseAccusation(livemessage.RequestKind(kind), payload)
}
