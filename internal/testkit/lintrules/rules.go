//go:build ruleguard

// Package gorules has the project's own rules for golangci-lint.
package gorules

import "github.com/quasilyte/go-ruleguard/dsl"

// A reader takes a header for a condition, and overlooks a statement in it. Declarations with := stay allowed.
func rejectStatementInHeader(m dsl.Matcher) {
	m.Match(
		`if $statement; $_ { $*_ }`,
		`if $statement; $_ { $*_ } else { $*_ }`,
		`if $statement; $_ { $*_ } else if $*_ { $*_ }`,
		`if $statement; $_ { $*_ } else if $*_ { $*_ } else { $*_ }`,
		`if $statement; $_ { $*_ } else if $*_ { $*_ } else if $*_ { $*_ }`,
		`if $statement; $_ { $*_ } else if $*_ { $*_ } else if $*_ { $*_ } else { $*_ }`,
		`switch $statement; { $*_ }`,
		`switch $statement; $_ { $*_ }`,
	).
		Where(!m["statement"].Text.Matches(`^[\w, ]+ :=`)).
		Report(`move $statement out of the header, onto its own line`)
}
