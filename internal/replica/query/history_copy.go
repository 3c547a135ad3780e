package query

import (
	"errors"

	"github.com/tevora-clearing/tessera/api"
)

// Clients take a pruned or empty answer as final. A replica that is still copying
// its history therefore gives none that the missing blocks could change.

var errCopyingHistory = newError(api.ErrorCode_UNAVAILABLE, "the answer depends on blocks that this replica is still copying from its peers")

func (s *Service) isCopyingHistory() bool {
	return s.config.IsCopyingHistory != nil && s.config.IsCopyingHistory()
}

// checkHistoryCopy returns the error of a finished query. A copy can have ended since wasCopying, or damage can have started one.
func (s *Service) checkHistoryCopy(q request, wasCopying bool, err error) error {
	var coded codedError
	isPartial := q.meter.needsOlderBlocks || errors.As(err, &coded) && coded.code == api.ErrorCode_PRUNED
	if isPartial && (wasCopying || s.isCopyingHistory()) {
		return errCopyingHistory
	}
	return err
}
