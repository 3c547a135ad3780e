package archive

import (
	"iter"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// IterateMessages yields the author and the encoding of each message that a committed block has received, by channel or by relay.
func IterateMessages(deliveries []*proof.Delivery, requests [][]byte) iter.Seq2[label.LedgerID, []byte] {
	return func(yield func(label.LedgerID, []byte) bool) {
		for _, delivery := range deliveries {
			for _, batch := range delivery.Batches {
				for _, encoded := range batch.Messages {
					if !yield(delivery.Sender(), encoded) {
						return
					}
				}
			}
		}
		for _, request := range requests {
			for _, statement := range listRelayedStatements(request) {
				if !yield(statement.author, statement.encoded) {
					return
				}
			}
		}
	}
}

type relayedStatement struct {
	author  label.LedgerID
	encoded []byte
}

// listRelayedStatements returns nothing for a request that relays nothing or does not decode, and so had no effect.
func listRelayedStatements(encodedRequest []byte) (statements []relayedStatement) {
	if len(encodedRequest) > 0 && message.RequestKind(encodedRequest[0]) == message.RequestAuthorityRelay {
		request, _ := message.ParseRequest(encodedRequest)
		return parseAuthorityRelay(request.Payload)
	}
	proofs, _ := parseRelayedStatements(encodedRequest)
	for index := range proofs {
		statements = append(statements, relayedStatement{proofs[index].Author(), proofs[index].Message})
	}
	return statements
}

// parseAuthorityRelay decodes the payload of a request that occurs only in blocks of rules versions 2 and 3.
func parseAuthorityRelay(payload []byte) []relayedStatement {
	reader := codec.NewReader(payload)
	statements := make([]relayedStatement, reader.ReadCount("relayed statement", proof.MaxRelayStatements))
	for index := range statements {
		statements[index] = relayedStatement{label.LedgerID(reader.ReadUint8()), reader.ReadBytes()}
	}
	if reader.Finish() != nil {
		return nil
	}
	return statements
}
