package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/benchmark/driver"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// gatewayThreadLimit gives the gateway the 8 cores of its target.
const gatewayThreadLimit = "GOMAXPROCS=8"

var gatewayOwners = [...]string{"gateway-owner", "gateway-buyer"}

type gatewayFigures struct {
	TransfersPerSecond float64 `json:"transfers_per_second"`
	P50                float64 `json:"p50_ms"`
	P99                float64 `json:"p99_ms"`
	// CPUPerTransfer is that of the gateway process alone.
	CPUPerTransfer float64 `json:"cpu_us_per_transfer"`
}

// gatewayClient calls a gateway. Its exported fields are what the gateway prints at its start.
type gatewayClient struct {
	URL       string `json:"url"`
	TokenFile string `json:"token_file"`
	token     string
	transport http.Transport
}

// postBody sends no Idempotency-Key if key is empty.
func (g *gatewayClient) postBody(ctx context.Context, endpoint, key string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, g.URL+"/v1/"+endpoint, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+g.token)
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	return g.transport.RoundTrip(request)
}

func (g *gatewayClient) postTransfer(ctx context.Context, id receipt.ID, destination int, ownerFields string) error {
	body := fmt.Sprintf(`{"receipts":["%v"],"to_ledger":%d%s}`, id, destination, ownerFields)
	response, err := g.postBody(ctx, "transfer", rand.Text(), strings.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer struct{ Outcome string }
	content, err := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusTooManyRequests {
		return client.ErrOverloaded
	}
	err = errors.Join(err, json.Unmarshal(content, &answer))
	if answer.Outcome != client.Saved.String() {
		return errors.Join(err, fmt.Errorf("the response is %s %.300s, expected SAVED", response.Status, content))
	}
	return nil
}

// moveUntil passes state from ledger to ledger until end, and returns the latencies. With an interval, each
// transfer is a sale, whose latency runs from its scheduled time. Otherwise it follows the previous one, and keeps the owner.
func (g *gatewayClient) moveUntil(ctx context.Context, state receipt.State, start, end time.Time, interval time.Duration) (latencies []time.Duration, err error) {
	for ledger := int(state.Controller); err == nil && start.Before(end); {
		ownerFields := ""
		if interval > 0 {
			ownerFields = fmt.Sprintf(`,"from_owner":%q,"to_owner":%q`, gatewayOwners[len(latencies)%2], gatewayOwners[(len(latencies)+1)%2])
		}
		time.Sleep(time.Until(start))
		ledger = (ledger + 1) % *ledgerCount
		err = g.postTransfer(ctx, state.ID, ledger, ownerFields)
		for errors.Is(err, client.ErrOverloaded) && timing.Sleep(ctx, pollInterval) {
			err = g.postTransfer(ctx, state.ID, ledger, ownerFields)
		}
		latencies = append(latencies, time.Since(start))
		start = start.Add(cmp.Or(interval, time.Since(start)))
	}
	return latencies, err
}

// issueForGateway returns about count receipts, equally many of each ledger, whose owner's key is in the profile.
func (n *network) issueForGateway(ctx context.Context, count int) (states []receipt.State, err error) {
	profile := identity.Profile{Directory: n.Directory}
	key, sellerError := profile.EnsureKey(gatewayOwners[0])
	_, buyerError := profile.EnsureKey(gatewayOwners[1])
	err = errors.Join(sellerError, buyerError)
	if err != nil {
		return nil, err
	}
	issuer, err := n.newParticipant("gateway-issuer")
	if err != nil {
		return nil, err
	}
	defer issuer.Client.Close()
	issuer.Owner = client.NewSigner(key)
	for ledger := 0; len(states) < count; ledger = (ledger + 1) % *ledgerCount {
		issued, err := issuer.IssueReceipts(ctx, label.LedgerID(ledger), min((count-1) / *ledgerCount + 1, receipt.MaxOutputs), client.Options{})
		if err != nil {
			return nil, err
		}
		states = append(states, driver.ListStates(issued)...)
	}
	return states, nil
}

// runGateway sends single transfers with idempotency keys through one gateway. The load is closed-loop.
func runGateway(ctx context.Context, n *network, p parameters, result *summary) error {
	p.rate = 0
	return runSteadyGateway(ctx, n, p, result)
}

// runSteadyGateway is runGateway with an open loop, unless p.rate is 0.
func runSteadyGateway(ctx context.Context, n *network, p parameters, result *summary) error {
	states, err := n.issueForGateway(ctx, max(p.connectionCount, 1))
	if err != nil {
		return err
	}
	return measureGateway(ctx, p, result, func(ctx context.Context, gateway *gatewayClient) ([]time.Duration, error) {
		return loadGateway(ctx, gateway, states, p.rate, convertSeconds(p.seconds))
	})
}

// measureGateway starts a gateway and calls sendLoad, which returns the latency of each transfer.
func measureGateway(ctx context.Context, p parameters, result *summary, sendLoad func(context.Context, *gatewayClient) ([]time.Duration, error)) error {
	ctx, cancel := context.WithTimeout(ctx, convertSeconds(p.seconds)+recoveryTimeout)
	defer cancel()
	command := newPinnedCommand(ctx, *gatewayCPUs, "gateway --json --listen 127.0.0.1:0")
	command.Env = append(os.Environ(), gatewayThreadLimit)
	command.Stderr = io.Discard // The request log goes through a pipe, as under systemd.
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	gateway, err := newGatewayClient(output)
	if err != nil {
		return err
	}
	start := time.Now()
	latencies, err := sendLoad(ctx, gateway)
	elapsed := time.Since(start)
	cancel()
	_ = command.Wait() // It reports the signal that cancel has sent.
	if err != nil {
		return err
	}
	slices.Sort(latencies)
	count, cpuTime := float64(len(latencies)), command.ProcessState.UserTime()+command.ProcessState.SystemTime()
	result.Gateway = &gatewayFigures{
		TransfersPerSecond: computeRatio(count, elapsed.Seconds()),
		P50:                float64(latencies[len(latencies)/2].Milliseconds()), P99: float64(latencies[len(latencies)*99/100].Milliseconds()),
		CPUPerTransfer: computeRatio(float64(cpuTime.Microseconds()), count),
	}
	return nil
}

func newGatewayClient(gatewayOutput io.Reader) (*gatewayClient, error) {
	gateway := &gatewayClient{}
	err := json.NewDecoder(gatewayOutput).Decode(gateway)
	if err != nil {
		return nil, fmt.Errorf("start the gateway: %w", err)
	}
	token, err := os.ReadFile(gateway.TokenFile)
	gateway.token = strings.TrimSpace(string(token))
	return gateway, err
}

func loadGateway(ctx context.Context, gateway *gatewayClient, states []receipt.State, rate int, duration time.Duration) ([]time.Duration, error) {
	gateway.transport.MaxIdleConnsPerHost = len(states)
	var spacing time.Duration
	if rate > 0 {
		spacing = time.Second / time.Duration(rate)
	}
	start, latencies := time.Now(), make([][]time.Duration, len(states))
	group, ctx := errgroup.WithContext(ctx)
	for index, state := range states {
		group.Go(func() (err error) {
			latencies[index], err = gateway.moveUntil(ctx, state, start.Add(spacing*time.Duration(index)), start.Add(duration), spacing*time.Duration(len(states)))
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(latencies...), err
}
