package legacy

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

const (
	// maxProvableStatementBytes leaves room in a request for the longest proof and epoch chain.
	maxProvableStatementBytes = message.MaxPayloadSize - 512<<10
	// provableFlag marks the height of a statement within maxProvableStatementBytes, from rules version 3 on.
	provableFlag = 1 << 63
)

// recordInvalidStatement keeps the height of an author's first invalid statement whose evidence
// is certain to fit in a request. Until there is one, it keeps that of the latest.
func (l *Ledger) recordInvalidStatement(author label.LedgerID, size int) {
	key := []byte{byte(author)}
	if previous, found := l.invalidStatements.Get(key); l.faulty.Contains(author) || found && l.isFinalInvalidStatement(previous) {
		return
	}
	value := l.block.Height
	if l.rulesVersion >= rulesVersion3 && size <= maxProvableStatementBytes {
		value |= provableFlag
	}
	l.invalidStatements.Put(key, binary.BigEndian.AppendUint64(nil, value))
}

// isFinalInvalidStatement reports whether a value of invalidStatements stays, and pins its block, until its author is faulty.
func (l *Ledger) isFinalInvalidStatement(value []byte) bool {
	return l.GetStoredRulesVersion() < rulesVersion3 || binary.BigEndian.Uint64(value)&provableFlag != 0
}
