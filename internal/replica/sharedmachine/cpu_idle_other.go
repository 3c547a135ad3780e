//go:build !linux

package sharedmachine

func readCPUTimes() cpuTimes { return cpuTimes{} }
