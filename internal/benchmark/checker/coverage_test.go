package checker_test

import (
	"maps"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/benchmark/calllog"
)

func TestUncheckedPromisesAreReported(t *testing.T) {
	for _, hasArchiveReads := range []bool{true, false} {
		records := newValidHistory()
		maps.DeleteFunc(records, func(_ string, record *calllog.Record) bool {
			return record.Type == calllog.TypeFault || (record.Type == calllog.TypeEndorsements && !hasArchiveReads)
		})
		result, err := checkEncoded(encodeRecords(t, records))
		if err != nil {
			t.Fatal(err)
		}
		var text strings.Builder
		result.WriteText(&text)
		if !strings.Contains(text.String(), "isolation_check_count is 0") || strings.Contains(text.String(), "archive_check_count is 0") == hasArchiveReads {
			t.Errorf("with hasArchiveReads=%t and no fault, the report is:\n%s", hasArchiveReads, text.String())
		}
	}
}
