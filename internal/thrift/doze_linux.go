package thrift

import (
	"encoding/binary"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// leastDoze is the shortest pause in which enough gathers to pay for looking.
const leastDoze = time.Millisecond

// Doze stops the whole process for a moment, and returns once the other goroutines
// have dealt with all that arrived meanwhile. It does so only while [Begin] has the
// process on one processor, and otherwise returns false at once.
//
// A thread that waits for sockets is woken by every packet, at the sender's expense
// too, and each time finds its caches cold. A timer cannot prevent that: only a
// thread that sleeps without giving up the processor leaves nobody to be woken.
func Doze(d time.Duration) bool {
	if d < leastDoze || !single.Load() || bell() == nil {
		return false
	}
	until := time.Now().Add(d)
	yield()
	if left := time.Until(until); left > 0 {
		// A signal cuts it short, as when the collector wants to stop the world.
		pause := syscall.NsecToTimespec(left.Nanoseconds())
		_, _, _ = syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&pause)), 0, 0)
	}
	// The runtime looks at sockets only when it has nothing to run. It hears the bell
	// in the same look.
	rung := false
	_ = bell().Read(func(fd uintptr) (done bool) {
		done, rung = rung, true
		return done || WriteNow(fd, ring) == 0
	})
	yield()
	return true
}

var ring = binary.NativeEndian.AppendUint64(nil, 1)

// bell returns a file that is reported readable after each write to it, or nil.
var bell = sync.OnceValue(func() syscall.RawConn {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	raw, _ := os.NewFile(uintptr(fd), "bell").SyscallConn()
	return raw
})

// yield lets every goroutine run that can. Now and then the scheduler takes one that
// has yielded out of turn, so once is not enough.
func yield() {
	runtime.Gosched()
	runtime.Gosched()
}
