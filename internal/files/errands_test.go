package files

import (
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnErrandThatHangsHoldsUpNothingElse(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	dir := t.TempDir()
	open := func() int {
		fd, err := syscall.Open(dir, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
		require.NoError(t, err)
		t.Cleanup(func() { _ = syscall.Close(fd) })
		return fd
	}
	held := open()
	require.NoError(t, syscall.Flock(held, syscall.LOCK_EX))
	calls := []Call{{Number: syscall.SYS_FSYNC, Args: [5]uintptr{1 << 30}}, {Number: syscall.SYS_FLOCK, Args: [5]uintptr{uintptr(open()), syscall.LOCK_EX}}}
	errands, err := StartErrands(calls)
	require.NoError(t, err)
	errands.Run()
	runtime.GC()
	require.False(t, errands.Ran())

	require.NoError(t, syscall.Flock(held, syscall.LOCK_UN))
	for !errands.Ran() {
		runtime.Gosched()
	}
	require.False(t, errands.Ran())
	require.Equal(t, syscall.EBADF, calls[0].Errno)
	require.ErrorIs(t, syscall.Flock(held, syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
	errands.Close()
}
