//go:build ruleguard

package main

// golangci-lint compiles the project's lint rules in the module that it checks.
import _ "github.com/quasilyte/go-ruleguard/dsl"
