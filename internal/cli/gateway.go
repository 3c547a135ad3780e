package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tevora-clearing/tessera/internal/clients/gateway"
	"github.com/tevora-clearing/tessera/internal/common/connlimit"
	"github.com/tevora-clearing/tessera/internal/common/heapsize"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/replica/offheap"
)

const (
	gatewayHeaderTimeout  = 10 * time.Second
	gatewayRequestTimeout = 30 * time.Second // for the header and the body
	// gatewayIdleTimeout outlasts the 10 minutes of some load balancers, which answer 502 if the gateway closes first.
	gatewayIdleTimeout     = 11 * time.Minute
	gatewayShutdownTimeout = 5 * time.Second
)

func init() { registerCommand(newGatewayCommand) }

func newGatewayCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use: "gateway", Short: "Serve the HTTP API and the web console", Args: cobra.NoArgs,
		Long: "Serves the HTTP API and the web console. Whoever has the token file can sign with every key of the profile.\n" +
			"Give other users a limited token from `tessera gateway token create`.",
	}
	flags := command.Flags()
	address := flags.String("listen", "127.0.0.1:8480", "`address` to listen on; any but a loopback address needs TLS")
	tokenFile := flags.String("token-file", "", "`file` with the bearer token, created if missing (default: gateway/token in the profile)")
	certificateFile := flags.String("tls-certificate", "", "PEM `file` with the server's certificate chain")
	keyFile := flags.String("tls-key", "", "PEM `file` with the server's private key")
	pathPrefix := flags.String("path-prefix", "", "`path` under which a reverse proxy serves the gateway, if the proxy does not remove it")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	command.AddCommand(newTokenCommand(env), newGatewayPruneCommand(env))
	command.RunE = func(command *cobra.Command, _ []string) error {
		heapsize.ApplyMemoryLimit()
		prepareServiceHeap()
		requestLog := env.stderr // It has its own queue, which counts dropped requests.
		env.startServiceLog()
		s, err := env.openSession()
		if err != nil {
			return err
		}
		defer s.Close()
		// The first requests then know every retirement, and even an idle gateway follows all ledgers.
		s.client.RefreshManifest(command.Context())
		listener, url, err := listenForGateway(*address, *certificateFile, *keyFile)
		if err != nil {
			return err
		}
		defer listener.Close()
		tokenPath := cmp.Or(*tokenFile, filepath.Join(env.directory, "gateway", "token"))
		token, err := gateway.LoadOrCreateToken(tokenPath)
		if err != nil {
			return err
		}
		if err := env.printResult(map[string]string{"url": url, "token_file": tokenPath}, func(output io.Writer) {
			writeTable(output, nil, [][]string{{"Console", url + "/"}, {"API description", url + "/openapi.yaml"}, {"Token file", tokenPath}})
		}); err != nil {
			return err
		}
		handler, closeHandler := gateway.NewHandler(s.client, s.profile, token, requestLog)
		return errors.Join(serveGateway(command.Context(), listener, gateway.WithPathPrefix(handler, *pathPrefix)), closeHandler())
	}
	return command
}

// prepareServiceHeap lets a small, busy heap grow far between collections, and a large one by less than the runtime would. Each collection
// of a gateway scans the stacks of all requests in progress (journal/client-cost.md); an auditor's tables have no pointers.
func prepareServiceHeap() {
	const maxExtraBytes, hugeHeapBytes, hugeHeapDivisor = 512 << 20, 2 << 30, 4
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	offheap.AdviseHugeHeap(int(min(hugeHeapBytes, heapsize.ReadUsableBytes()/hugeHeapDivisor)))
	heapsize.ApplyPolicy(heapsize.Policy{Interval: 3 * time.Second, MaxExtraBytes: maxExtraBytes})
}

func listenForGateway(address, certificateFile, keyFile string) (listener net.Listener, url string, err error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	switch {
	case err != nil:
		return nil, "", newUsageError("--listen: %w", err)
	case certificateFile == "" && !resolved.IP.IsLoopback():
		return nil, "", newUsageError("--listen %s is not a loopback address, so the token needs --tls-certificate and --tls-key", address)
	}
	listener, err = net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, "", err
	}
	if certificateFile == "" {
		return listener, "http://" + listener.Addr().String(), nil
	}
	getCertificate, err := identity.NewCertificateLoader(certificateFile, keyFile)
	if err != nil {
		listener.Close()
		return nil, "", fmt.Errorf("load --tls-certificate and --tls-key: %w", err)
	}
	return tls.NewListener(listener, &tls.Config{GetCertificate: getCertificate}), "https://" + listener.Addr().String(), nil
}

// maxIdleGatewayConnections bounds the connections without a request. A further one closes an earlier one.
const maxIdleGatewayConnections = 1 << 14

// serveGateway serves until ctx ends. Orders in progress are then answered as PENDING.
func serveGateway(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: gatewayHeaderTimeout, ReadTimeout: gatewayRequestTimeout, IdleTimeout: gatewayIdleTimeout,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnState:   connlimit.NewAPIPool(maxIdleGatewayConnections).TrackIdleHTTPState,
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.Background(), gatewayShutdownTimeout)
	defer cancel()
	return server.Shutdown(shutdownContext)
}
