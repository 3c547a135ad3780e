//go:build !linux

package sharedmachine

func ReadCPUTimes() cpuTimes { return cpuTimes{} }
