//go:build !linux

package sharedmachine

func readNiceValue() int { return 0 }

// setNiceValue has an effect only on Linux.
func setNiceValue(int) {}

func trySetSessionNiceValue(int) bool { return false }
