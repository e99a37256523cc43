package service

import (
	"os"
	"runtime/debug"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// After any call that may block, the runtime's monitor thread wakes every 20 µs until the process sleeps, and gives its
	// processor to another thread. On a crowded core that is a third of a move's cost. With timerSlack it looks only so often,
	// and such a call can hold the loop up for twice that. A Go timer may be that much later, but the loop's own stay exact.
	timerSlack = time.Millisecond
	// heapGrowth, in percent, keeps a gateway's heap to about a megabyte.
	heapGrowth = 25
	// A collection takes a quarter of the cores from a process's loops, on a large server for 200 ms. With sharedHeapGrowth
	// a quarter as many orders meet one, for twice the memory.
	sharedHeapGrowth = 400
)

// RunAlone tunes the whole process for the one node that it is to run. A machine may have hundreds of those of relays and sites.
func RunAlone(role node.Role) {
	if role != node.RoleRelay && role != node.RoleSite {
		return
	}
	debug.SetGCPercent(heapGrowth)
	// A build with cgo refuses, which costs only time.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}

// RunTogether tunes the whole process for running all of a machine's nodes. An owner who is short of memory may set GOGC.
func RunTogether() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(sharedHeapGrowth)
	}
}
