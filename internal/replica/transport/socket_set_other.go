//go:build !linux

package transport

import "errors"

// socketSet exists only on Linux. Elsewhere each frame wakes the process.
type socketSet struct{}

func newSocketSet() *socketSet { return nil }

func (*socketSet) watchSockets(func())                      {}
func (*socketSet) setWatched(bool)                          {}
func (*socketSet) addSocket(*detachedSocket) (int32, error) { return 0, errors.ErrUnsupported }
func (*socketSet) removeSocket(int32)                       {}
func (*socketSet) iterateReadable(func(int32) bool)         {}
func (*socketSet) close()                                   {}
