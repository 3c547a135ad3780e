package ledger_test

import "github.com/tevora-clearing/tessera/message"

func (s *script) migrateWarrants(a *arguments) {
	s.submitToLedger(a, &message.Request{Kind: message.RequestMigrateWarrants, Payload: message.EncodeWarrantNumbers(a.values)})
}

func (s *script) acceptWarrantGaps(a *arguments) {
	s.submitToLedger(a, &message.Request{Kind: message.RequestAcceptWarrantGaps, GapCount: a.getInteger("count", 0)})
}
