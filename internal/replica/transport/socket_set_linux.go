package transport

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socketSet finds the sockets that have data. They are in the epoll instance inner, which is the only member of outer, and
// only outer is known to the Go runtime. So one system call decides whether data on any of them wakes the process.
type socketSet struct {
	inner  int
	outer  *os.File
	raw    syscall.RawConn // Of outer.
	events [256]unix.EpollEvent
}

// newSocketSet returns nil if the process has no descriptors left.
func newSocketSet() *socketSet {
	inner, innerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	outer, outerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if errors.Join(innerErr, outerErr, unix.SetNonblock(outer, true), unix.EpollCtl(outer, unix.EPOLL_CTL_ADD, inner, &unix.EpollEvent{Events: unix.EPOLLIN})) != nil {
		_, _ = unix.Close(inner), unix.Close(outer)
		return nil
	}
	set := &socketSet{inner: inner, outer: os.NewFile(uintptr(outer), "epoll")}
	set.raw, _ = set.outer.SyscallConn() // It fails only for a nil file.
	return set
}

// watchSockets calls read after new data has arrived while s is watched, until close.
func (s *socketSet) watchSockets(read func()) {
	_ = s.raw.Read(func(uintptr) (isDone bool) {
		read()
		return false
	})
}

func (s *socketSet) setWatched(isWatched bool) {
	var event unix.EpollEvent
	if isWatched {
		event.Events = unix.EPOLLIN
	}
	// Changing the events of a member fails only after close.
	_ = s.raw.Control(func(outer uintptr) { _ = unix.EpollCtl(int(outer), unix.EPOLL_CTL_MOD, s.inner, &event) })
}

func (s *socketSet) addSocket(socket *detachedSocket) (descriptor int32, err error) {
	descriptor = int32(socket.descriptor)
	return descriptor, unix.EpollCtl(s.inner, unix.EPOLL_CTL_ADD, socket.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: descriptor})
}

func (s *socketSet) removeSocket(descriptor int32) {
	_ = unix.EpollCtl(s.inner, unix.EPOLL_CTL_DEL, int(descriptor), nil) // It fails only for a socket that is no member.
}

// iterateReadable does not block, so it need not notify the Go scheduler. It permits one call at a time.
func (s *socketSet) iterateReadable(yield func(descriptor int32) bool) {
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.inner), uintptr(unsafe.Pointer(&s.events[0])), uintptr(len(s.events)), 0, 0, 0)
	for index := 0; errno == 0 && index < int(count) && yield(s.events[index].Fd); index++ {
	}
}

func (s *socketSet) close() { _, _ = s.outer.Close(), unix.Close(s.inner) }
