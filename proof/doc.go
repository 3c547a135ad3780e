// Package proof verifies what ledgers certify, from public keys alone: the
// network manifest, block headers and their certificates, events, channel
// messages, key epochs and evidence of a dishonest ledger. It does no I/O.
package proof
