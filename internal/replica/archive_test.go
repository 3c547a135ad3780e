package replica

import (
	"fmt"
	"io"
	"testing"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/auditquery"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

func TestOnlyPrunedBlocksAreReportedAsPruned(t *testing.T) {
	for cause, expected := range map[error]api.ErrorCode{
		storagetypes.ErrPruned:  api.ErrorCode_PRUNED,
		storagetypes.ErrCorrupt: api.ErrorCode_UNAVAILABLE,
		io.ErrUnexpectedEOF:     api.ErrorCode_UNAVAILABLE,
	} {
		r := &Replica{host: inlineTaskHost{}, sessions: sessions{clients: map[ClientID]*session{}}}
		client := r.sessions.openSession(Client{})
		r.answerFromArchive(query{replyAddress: replyAddress{session: client}}, auditquery.Page{}, auditquery.HeightRange{Through: 1},
			func(height uint64) ([]byte, error) { return nil, fmt.Errorf("height %d: %w", height, cause) })
		if actual := client.response.Errors[0].Code; actual != expected {
			t.Errorf("the code for %q is %v, expected %v", cause, actual, expected)
		}
	}
}
