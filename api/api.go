// Package api defines the envelope between a client and one replica. It does
// no I/O; package service has the gRPC stub. Applications use package client.
package api

//go:generate ./generate.sh

// Limits of the envelope. A replica answers an entry that exceeds one with
// ErrorCode_INVALID; gRPC ends a stream whose batch exceeds its byte limit.
const (
	// MaxRequestBatchBytes bounds an encoded RequestBatch.
	MaxRequestBatchBytes = 16 << 20
	// MaxResponseBatchBytes bounds an encoded ResponseBatch.
	MaxResponseBatchBytes = 64 << 20
	// MaxReadReceipts bounds the receipt IDs of one Read.
	MaxReadReceipts = 4096
)

// IsRetryable reports whether the same entry can succeed later.
func (code ErrorCode) IsRetryable() bool {
	return code == ErrorCode_OVERLOADED || code == ErrorCode_UNAVAILABLE || code == ErrorCode_INTERNAL
}
