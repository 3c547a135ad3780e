// Package message defines what a ledger consumes and produces: client
// requests, channel messages between ledgers, events and read results. Each
// has one canonical encoding. Decoded values may alias the encoded bytes.
package message
