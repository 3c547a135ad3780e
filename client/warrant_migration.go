package client

import (
	"context"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// GetWarrantMigration returns the progress on which two replicas of issuer agree. It
// needs the certificate of that operator or of an auditor.
func (c *Client) GetWarrantMigration(ctx context.Context, issuer label.LedgerID) (migration api.WarrantMigration, err error) {
	return queryMatchingJSON[api.WarrantMigration](ctx, c, issuer, api.QueryWarrantMigration, nil)
}

// BuildMigrateWarrants returns the request that supplies up to message.MaxMigratedNumbers
// warrant numbers that no archive has. The ledger ignores a number unless it issued
// exactly that spelling. The request needs no signature.
func (c *Client) BuildMigrateWarrants(issuer label.LedgerID, numbers []string, options Options) *Request {
	return c.buildRequest(message.Request{Kind: message.RequestMigrateWarrants, Ledger: issuer, Payload: message.EncodeWarrantNumbers(numbers)}, options)
}

// BuildAcceptWarrantGaps returns the request that lets issuer issue although up to
// gapCount numbers are unmigrated. The operator signs it.
func (c *Client) BuildAcceptWarrantGaps(issuer label.LedgerID, gapCount uint64, options Options) *Request {
	return c.buildRequest(message.Request{Kind: message.RequestAcceptWarrantGaps, Ledger: issuer, GapCount: gapCount}, options)
}
