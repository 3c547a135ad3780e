package gateway

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"strings"
)

// WithPathPrefix serves handler also under prefix, for a reverse proxy that does not remove its path.
func WithPathPrefix(handler http.Handler, prefix string) http.Handler {
	prefix = strings.TrimSuffix("/"+strings.Trim(prefix, "/"), "/")
	stripped := http.StripPrefix(prefix, handler)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if prefix != "" && strings.HasPrefix(request.URL.Path+"/", prefix+"/") {
			stripped.ServeHTTP(response, request)
		} else {
			handler.ServeHTTP(response, request)
		}
	})
}

// normalizeRoot gives the path one leading slash. A proxy that removes its path can leave none or two,
// and the mux would then redirect to a path outside the proxy's.
func normalizeRoot(request *http.Request) {
	request.URL.Path = "/" + strings.TrimLeft(request.URL.Path, "/")
	if request.URL.RawPath != "" {
		request.URL.RawPath = "/" + strings.TrimLeft(request.URL.RawPath, "/")
	}
}

// redirectRelatively exists because http.Redirect makes location absolute, without the proxy's path.
func redirectRelatively(location string) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Location", location)
		response.WriteHeader(http.StatusFound)
	}
}

// buildSecurityPolicy permits the console's one inline script, which must run before any relative URL resolves.
func buildSecurityPolicy() string {
	page, _ := fs.ReadFile(assets, consolePage) // It is embedded.
	_, script, _ := bytes.Cut(page, []byte("<script>"))
	script, _, _ = bytes.Cut(script, []byte("</script>"))
	digest := sha256.Sum256(script)
	return fmt.Sprintf("default-src 'self'; script-src 'self' 'sha256-%s'; img-src 'self' data:; frame-ancestors 'none'; form-action 'none'; base-uri 'none'",
		base64.StdEncoding.EncodeToString(digest[:]))
}

// writeEarlyError answers a request whose body has not been read. It then discards the body until the server's read timeout:
// closing would reset the connection, and a client or proxy that is still sending would get no status.
func writeEarlyError(response http.ResponseWriter, request *http.Request, err error) {
	controller := http.NewResponseController(response)
	_ = controller.EnableFullDuplex() // HTTP/2 needs none of this.
	status, body := prepareError(response, err)
	response.Header().Set("Content-Length", strconv.Itoa(len(body)))
	response.Header().Set("Connection", "close")
	response.WriteHeader(status)
	_, _ = response.Write(body) // Flush returns the same error.
	if controller.Flush() == nil {
		_, _ = io.Copy(io.Discard, request.Body) // The connection closes in any case.
	}
}
