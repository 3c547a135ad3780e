package sim

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// A replica that reports a fault also stops submitting the accusation, which a revert would then lose.
func TestFaultIsReportedOnlyAfterItsBlockCommits(t *testing.T) {
	runScenario(t, DefaultOptions(1), func(s scenario) {
		expectFaulty := func(expected label.Set) {
			for _, node := range s.Replicas(issuer) {
				var actual *label.Set
				s.Client.Query(node, auditquery.QueryFaults, nil, func(body []byte, err error) {
					s.requireNoError(errors.Join(err, json.Unmarshal(body, &actual)))
				})
				s.RunFor(50 * time.Millisecond)
				s.expect(actual != nil && *actual == expected, "replica %s reports the faulty ledgers %v, expected %v", node, actual, expected)
			}
		}
		s.Dishonest = label.NewSet(source)
		s.issueReceipt(issuer)
		remove := s.DropPackets(carries[*consensus.Vote])
		declaration := proof.NewRetirement(AuthoritySigner(), s.Manifest.Network, source, "test").Declaration
		call := s.Client.Submit(message.Request{Kind: message.RequestDeclareFaulty, Ledger: issuer, Payload: declaration.AppendTo(nil)}, nil)
		s.RunFor(200 * time.Millisecond)
		expectFaulty(label.Set{})
		remove()
		s.expectSaved(call)
		s.RunFor(100 * time.Millisecond)
		expectFaulty(label.NewSet(source))
	})
}
