package ledger

import "github.com/tevora-clearing/tessera/message"

// VisitStatements calls visit for each well-formed message of a prepared batch.
// The statement is valid until Release.
func (b *PreparedBatch) VisitStatements(visit func(*message.Statement)) {
	for _, prepared := range b.messages {
		if prepared.err == nil {
			visit(&prepared.Statement)
		}
	}
}
