// Package e2e tests the tessera binary on real replica processes. It has only
// tests, which -short skips.
package e2e
