package sharedmachine

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// readNiceValue returns the nice value of the calling thread.
func readNiceValue() int {
	// The system call returns 20 minus the nice value, and cannot fail for the caller itself.
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
	return 20 - priority
}

// setNiceValue sets the nice value of every thread, and later threads inherit it.
// Without CAP_SYS_NICE or RLIMIT_NICE the kernel refuses a lower value, which only costs speed.
func setNiceValue(value int) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		_ = unix.Setpriority(unix.PRIO_PROCESS, threadID, value)
	}
}

// trySetSessionNiceValue sets the nice value of the process's autogroup, if it leads its session.
func trySetSessionNiceValue(value int) bool {
	sessionID, err := unix.Getsid(0)
	if err != nil || sessionID != os.Getpid() {
		return false
	}
	err = os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(value)), 0)
	return err == nil
}
