// Package api defines the envelope between a client and one replica. It does
// no I/O; package service has the gRPC stub. Applications use package client.
package api

//go:generate ./generate.sh

// Limits of the envelope. A replica answers an entry that exceeds one with
// ErrorCode_INVALID; gRPC ends a stream whose batch exceeds its byte or entry limit.
const (
	// MaxRequestBatchBytes bounds an encoded RequestBatch.
	MaxRequestBatchBytes = 16 << 20
	// MaxResponseBatchBytes bounds an encoded ResponseBatch.
	MaxResponseBatchBytes = 64 << 20
	// MaxRequestBatchEntries bounds the entries of a RequestBatch.
	MaxRequestBatchEntries = 1 << 18
	// MaxResponseBatchEntries bounds the encoded fields of a ResponseBatch and of
	// its ReadResults, plus its accepted tags.
	MaxResponseBatchEntries = 1 << 19
	// MaxReadReceipts bounds the receipt IDs of one Read.
	MaxReadReceipts = 4096
)

// IsRetryable reports whether the same entry can succeed later.
func (code ErrorCode) IsRetryable() bool {
	return code == ErrorCode_OVERLOADED || code == ErrorCode_UNAVAILABLE || code == ErrorCode_INTERNAL
}
