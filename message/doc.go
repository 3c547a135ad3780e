// Package message defines what a ledger consumes and produces: client
// requests, channel messages between ledgers, events and read results. Each
// has one canonical encoding. Decoded values may alias the encoded bytes.
package message

// resize returns a slice of the given length that reuses the elements of
// values, so that nested slices keep their capacity.
func resize[T any](values []T, length int) []T {
	if length <= cap(values) {
		return values[:length]
	}
	return append(values[:cap(values)], make([]T, length-cap(values))...)
}
