package s3test

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"sync/atomic"
)

// Fault sees each request first. It reports whether it has answered, in which case the server does not get the request.
type Fault func(response http.ResponseWriter, request *http.Request) (isAnswered bool)

// Proxy forwards requests to a Server. It is safe for concurrent use.
type Proxy struct {
	// FailedCount counts the requests that could not be forwarded.
	FailedCount atomic.Int64

	listener *httptest.Server
	fault    atomic.Pointer[Fault]
}

// StartProxy listens on a free loopback port.
func StartProxy(server *Server) *Proxy {
	const maxIdleConnections = 1024
	p := new(Proxy)
	forwarder := &httputil.ReverseProxy{
		// The Host header stays, because the signature covers it.
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "http", server.Address
		},
		Transport: &http.Transport{MaxIdleConnsPerHost: maxIdleConnections, DisableCompression: true},
		ErrorLog:  slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) {
			p.FailedCount.Add(1)
			panic(http.ErrAbortHandler)
		},
	}
	p.listener = httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if fault := p.fault.Load(); fault == nil || *fault == nil || !(*fault)(response, request) {
			forwarder.ServeHTTP(response, request)
		}
	}))
	return p
}

// FormatURL returns the archive URL of prefix in the server's bucket.
func (p *Proxy) FormatURL(prefix string) string {
	return fmt.Sprintf("s3://%s/%s?endpoint=%s", BucketName, prefix, p.listener.URL)
}

// SetFault applies to later requests. Nil forwards them all.
func (p *Proxy) SetFault(fault Fault) { p.fault.Store(&fault) }

// Close ends all requests.
func (p *Proxy) Close() {
	p.listener.CloseClientConnections()
	p.listener.Close()
}
