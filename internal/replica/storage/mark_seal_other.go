//go:build !linux

package storage

func newSeal(_, _ string) Seal { return nil }
