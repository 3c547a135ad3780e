//go:build !linux

package client

import "net"

// newUploadSampler reports no upload progress, which needs Linux's TCP_INFO.
func newUploadSampler(net.Conn) func() uploadSample {
	return func() uploadSample { return uploadSample{} }
}
