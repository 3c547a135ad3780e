package server

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestReplicaIsNotReadyWhileItRebuildsItsIndex(t *testing.T) {
	for isIndexIncomplete, expected := range map[bool]int{false: http.StatusOK, true: http.StatusServiceUnavailable} {
		response, sample := httptest.NewRecorder(), replicaSample{isIndexIncomplete: isIndexIncomplete}
		sample.Ready = true
		writeReadiness(response, &sample)
		if response.Code != expected {
			t.Errorf("with isIndexIncomplete %t, the status is %d, expected %d", isIndexIncomplete, response.Code, expected)
		}
	}
}
