package server

import (
	"encoding/gob"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/tracing"
)

// servePhases responds with a tracing.Page. It does not wait for the event loop.
func (s *server) servePhases(response http.ResponseWriter, request *http.Request) {
	text := request.FormValue("cursor")
	cursor, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		http.Error(response, fmt.Sprintf("cursor is %.40q, expected a non-negative integer", text), http.StatusBadRequest)
		return
	}
	traffic := &s.transport.Counters
	page := tracing.Page{
		// The loop defers most events during an execution, so that is not idle time.
		LoopTime:    s.loop.getStatistics().busyTime + time.Duration(s.stageNanoseconds[eventloop.ExecuteStage].Load()),
		FastestSync: s.disk.getBaseline(),
		SendTime:    time.Duration(traffic.WriteNanoseconds.Load()), SentBytes: traffic.SentBytes.Load(),
	}
	page.SyncCount, page.SyncTime = s.disk.getTotals()
	page.Records, page.NextCursor = s.trace.ListRecords(cursor)
	_ = gob.NewEncoder(response).Encode(page) // It fails only if the client has left.
}
