//go:build !linux

package server

func readCPUTimes() cpuTimes { return cpuTimes{} }
