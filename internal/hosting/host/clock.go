package host

import (
	"hash/fnv"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now reads the machine's clock: its oscillator, plus the time spent suspended. No one clock of the
// kernel will do for leases. Those that count suspension follow NTP, which may slew them by 8.3%.
func Now() time.Duration {
	return machine.now(read(unix.CLOCK_BOOTTIME), slewed(), read(unix.CLOCK_MONOTONIC_RAW))
}

// ClockID names the clock that Now reads, which starts afresh when the machine boots. It is 0 if that cannot be told.
func ClockID() uint64 {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a kernel without the file has none
	sum := fnv.New64a()
	_, _ = sum.Write(append(boot, offsets...)) // documented never to fail
	return sum.Sum64() | 1
}

var machine clock

type clock struct{ suspended atomic.Int64 }

// now takes three readings, made in this order. The first two are slewed alike, and differ by the
// time spent suspended, less the time between them. So the greatest difference yet is the truest.
func (c *clock) now(boot, monotonic, raw time.Duration) time.Duration {
	for {
		known := c.suspended.Load()
		if found := int64(boot - monotonic); found <= known || c.suspended.CompareAndSwap(known, found) {
			return raw + time.Duration(max(known, found))
		}
	}
}

// slewed reads CLOCK_MONOTONIC through Go, which needs no system call for it. It is never early.
func slewed() time.Duration { return startedAt + time.Since(started) }

var started, startedAt = time.Now(), read(unix.CLOCK_MONOTONIC)

func read(id uintptr) time.Duration {
	var now unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, id, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}

// kernelWait is what to ask of the kernel's timer, which is slewed. A long wait ends early and is
// set again, so that none is late by more than a tenth of a second.
func kernelWait(d time.Duration) time.Duration {
	if d > time.Second {
		return d - d/8
	}
	return max(d, 1)
}
