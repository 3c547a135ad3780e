package gateway

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

// Many clients and proxies read the response only after they have sent the whole body.
func TestEarlyErrorReachesClientThatKeepsSending(t *testing.T) {
	const bodyBytes = 8 * maxBodyBytes
	server := httptest.NewServer(newHandlerWithoutReplicas(t))
	defer server.Close()
	for token, expected := range map[string]int{"other": http.StatusUnauthorized, "token": http.StatusBadRequest} {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		requireNoError(t, err)
		defer connection.Close()
		_, err = fmt.Fprintf(connection, "POST /v1/transfer HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", token, bodyBytes, make([]byte, bodyBytes))
		requireNoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if response.StatusCode != expected {
			t.Errorf("status is %d, expected %d", response.StatusCode, expected)
		}
	}
}

func TestNoResponseLeavesPathOfProxy(t *testing.T) {
	handler := WithPathPrefix(newHandlerWithoutReplicas(t), "metals/")
	for path, expected := range map[string]string{
		"/metals": "200 ", "/metals/console/main.js": "200 ", "/metals/v1/keys": "401 ", "/metalsx/": "404 ",
		"//v1/keys": "401 ", "/v1": "401 ", "/console": "302 ./", "/metals/console/": "302 ../",
	} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://gateway"+path, nil))
		if actual := fmt.Sprint(response.Code, " ", response.Header().Get("Location")); actual != expected {
			t.Errorf("%s: status and location are %q, expected %q", path, actual, expected)
		}
	}
}
