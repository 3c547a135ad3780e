package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"time"
)

// runGatewayBatch settles one file with a chain of sales for each receipt. Its latencies run from the start of the upload.
func runGatewayBatch(ctx context.Context, n *network, p parameters, result *summary) error {
	states, err := n.issueForGateway(ctx, max(p.chainCount, 1))
	if err != nil {
		return err
	}
	var file bytes.Buffer
	prefix := rand.Text()
	for hop := range max(p.hopCount, 1) {
		for index, state := range states {
			fmt.Fprintf(&file, `{"id":"%s-%d-%d","op":"transfer","receipts":["%v"],"from_owner":%q,"to_owner":%q,"to_ledger":%d}`+"\n",
				prefix, hop, index, state.ID, gatewayOwners[hop%2], gatewayOwners[(hop+1)%2], (int(state.Controller)+hop+1)%*ledgerCount)
		}
	}
	return measureGateway(ctx, p, result, func(ctx context.Context, gateway *gatewayClient) ([]time.Duration, error) {
		return gateway.postBatch(ctx, file.Bytes())
	})
}

func (g *gatewayClient) postBatch(ctx context.Context, file []byte) (latencies []time.Duration, err error) {
	start := time.Now()
	response, err := g.postBody(ctx, "batch", "", bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for range bytes.Lines(file) {
		lines.Scan()
		if !bytes.Contains(lines.Bytes(), []byte(`"outcome":"SAVED"`)) {
			return nil, fmt.Errorf("result %d is %.300q, expected SAVED", len(latencies), lines.Bytes())
		}
		latencies = append(latencies, time.Since(start))
	}
	return latencies, lines.Err()
}
