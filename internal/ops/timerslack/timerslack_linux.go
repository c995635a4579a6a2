package timerslack

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// slowMonitorThread lets the kernel delay the wake-ups of the runtime's monitor thread by monitorSlack.
//
// After every blocking system call, that thread polls each 20 µs, and a virtual machine takes about as
// long to set the timer. Only a thread itself may set its slack. So all threads set it, and then
// goroutines occupy every thread that can run one, and restore the default there.
func slowMonitorThread() {
	const monitorSlack = time.Millisecond
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(monitorSlack), 0); errno != 0 {
		return
	}
	const defaultSlack = 50 * time.Microsecond
	restoreSlack := func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(defaultSlack), 0, 0, 0) }
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	restoreSlack()
	restored, finished := make(chan struct{}), make(chan struct{})
	defer close(finished)
	threads, _ := os.ReadDir("/proc/self/task")
	for range 2 * len(threads) {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			restoreSlack()
			restored <- struct{}{}
			<-finished
		}()
		<-restored
	}
}
