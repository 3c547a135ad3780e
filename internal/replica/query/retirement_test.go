package query

import (
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
)

// Its answer could match that of a liar who hides the entries that the last blocks have stranded.
func TestReplicaThatIsBehindListsNoStrandedEntries(t *testing.T) {
	queryPartialArchive(t, reclaim.QueryStranded, reclaim.StrandedQuery{MinHeight: 4}, false, nil).ExpectError(t, api.ErrorCode_UNAVAILABLE)
}
