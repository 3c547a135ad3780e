package client

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// setPolicyAnswers scripts each replica's policy. Nil stands for an error.
func (n *fakeNetwork) setPolicyAnswers(policies ...*message.Policy) {
	n.setScript(fakeScript{exchange: func(replica proof.ReplicaID, batch *api.RequestBatch, response *api.ResponseBatch) error {
		for _, query := range batch.Queries {
			if policies[replica.Index] == nil || query.Kind != api.QueryPolicy {
				addError(response, query.Tag, api.ErrorCode_INVALID)
			} else {
				response.Queries = append(response.Queries, &api.QueryResult{Tag: query.Tag, Body: encodeQuery(policies[replica.Index])})
			}
		}
		return nil
	}})
}

func TestGetPolicyNeedsAQuorum(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t)
	genesis, changed := &message.Policy{}, &message.Policy{Version: 1, RequireConfirmed: true}
	for name, test := range map[string]struct {
		answers  []*message.Policy
		expected *message.Policy
	}{
		"one liar":  {[]*message.Policy{genesis, changed, changed, changed}, changed},
		"one error": {[]*message.Policy{nil, genesis, genesis, genesis}, genesis},
	} {
		network.setPolicyAnswers(test.answers...)
		actual, err := network.client.GetPolicy(newContext(t, hangTimeout), sourceLedger)
		if err != nil || actual != *test.expected {
			t.Errorf("%s: policy is %+v and error is %v, expected %+v", name, actual, err, *test.expected)
		}
	}
	network.setPolicyAnswers(genesis, genesis, changed, changed)
	_, err := network.client.GetPolicy(newContext(t, pendingTimeout), sourceLedger)
	if !errors.Is(err, ErrUnavailable) {
		t.Errorf("with a liar and a lagging replica, error is %v, expected %v", err, ErrUnavailable)
	}
}
