package query

import (
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/session"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
)

func TestCachedKeysFollowTheQueryAndTheKeyring(t *testing.T) {
	f := newFeedFixture(t, session.RoleParticipant)
	expectEpochChain := func(knownEpoch uint32, isExpected bool) {
		t.Helper()
		var result api.KeysResult
		f.sendQuery(api.QueryKeys, api.KeysQuery{Epoch: knownEpoch})
		f.takeResult(&result)
		if (len(result.EpochChain) > 0) != isExpected {
			t.Errorf("epoch chain after epoch %d has %d bytes, expected a chain: %t", knownEpoch, len(result.EpochChain), isExpected)
		}
	}
	expectEpochChain(0, false)
	err := f.service.config.Keyring.AddEpochChange(new(prooftest.Chain).ChangeKeys())
	if err != nil {
		t.Fatal(err)
	}
	expectEpochChain(0, true)
	expectEpochChain(1, false)
}
