// Package faulttest runs a story about some files again and again, and fails or kills it at each of its system calls in turn.
//
// The story runs in a child process, on the real code. The kernel's seccomp hands each of its calls on files to the test, which
// lets it go on, fails it, or kills the child.
package faulttest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
)

// Story is some work on the files in a folder.
type Story struct {
	// Prepare fills the folder, and nothing fails meanwhile. It may be nil.
	Prepare func(dir string) error
	// Play does the work. It takes no error for the end, and says what it tries and what is confirmed. Any goroutine may say something.
	Play func(dir string, say func(line string))
	// Judge is given the folder as it was left, and all that was said.
	Judge func(dir string, said []string) error
}

// Fault is what befalls a story from one of its calls on.
type Fault struct {
	// Errno fails so many Calls. With none, the child is killed just before the first.
	Errno syscall.Errno
	Calls int
}

// Faults are the kill, and the failures of a disk and of a process at its limits: once, for a while, and for good.
var Faults = []Fault{{}, {syscall.EIO, 1}, {syscall.EMFILE, 4}, {syscall.ENOSPC, 1 << 20}}

// folderVariable gives a child its folder.
const folderVariable = "EPOCHRELAY_STORY_FOLDER"

// Sweep plays a story with each fault at each call, or at a sample under -short. Call it first in a test, and outside any bubble.
func Sweep(t *testing.T, story Story) {
	t.Helper()
	if dir := os.Getenv(folderVariable); dir != "" {
		story.playAsChild(t, dir)
	}
	root := t.TempDir()
	calls, err := story.run(t.Name(), root, Fault{}, -1)
	if errors.Is(err, errNoSeccomp) {
		t.Skip(err)
	}
	require.NoError(t, err, "with no fault")
	require.NotEmpty(t, calls)
	const fewPlays = 40
	all := len(calls) * len(Faults)
	plays := sweeptest.Size(all, fewPlays)
	var players errgroup.Group
	players.SetLimit(runtime.GOMAXPROCS(0))
	for play := range plays {
		fault, at := Faults[play%len(Faults)], play*all/plays/len(Faults)
		players.Go(func() error {
			met, err := story.run(t.Name(), root, fault, at)
			assert.NoError(t, err, "%+v at call %d, after %v", fault, at, met[min(len(met), max(0, at-3)):min(len(met), at+1)])
			return nil
		})
	}
	require.NoError(t, players.Wait())
	t.Logf("%d plays, of a story with %d calls", plays, len(calls))
}

// childsSocket takes the child's listener to the test, and childsPipe what it says.
const childsSocket, childsPipe = 3, 4

func (s Story) playAsChild(t *testing.T, dir string) {
	t.Helper()
	if s.Prepare != nil {
		require.NoError(t, s.Prepare(dir))
	}
	if err := handOverCalls(childsSocket); err != nil {
		t.Skip(errNoSeccomp, ": ", err)
	}
	said := os.NewFile(childsPipe, "said")
	s.Play(dir, func(line string) { _, _ = fmt.Fprintln(said, line) }) // the test reads it to its end
	syscall.Exit(0)
}

// run plays a story once and judges it. It returns the calls that it made.
func (s Story) run(test, root string, fault Fault, at int) (calls []string, err error) {
	dir, err := os.MkdirTemp(root, "")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir) //nolint:errcheck // the test's end does so too
	sockets, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer syscall.Close(sockets[0]) //nolint:errcheck // read only
	heard, says, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer heard.Close() //nolint:errcheck // read only
	var output, said bytes.Buffer
	child := exec.Command(os.Args[0], "-test.v", "-test.run=^"+strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^")+"$")
	// A signal would have a call begin again, and so count twice.
	child.Env = append(os.Environ(), folderVariable+"="+dir, "GODEBUG=asyncpreemptoff=1", "GOMAXPROCS=2")
	child.Stdout, child.Stderr, child.ExtraFiles = &output, &output, []*os.File{os.NewFile(uintptr(sockets[1]), "socket"), says}
	if err := errors.Join(child.Start(), child.ExtraFiles[0].Close(), says.Close()); err != nil {
		return nil, err
	}
	var ending sync.WaitGroup
	var ended error
	ending.Go(func() { _, _ = said.ReadFrom(heard) }) // a pipe fails only at its end
	ending.Go(func() { ended = child.Wait() })
	w := watcher{dir: dir, child: child.Process, fault: fault, at: at}
	err = w.watch(sockets[0])
	ending.Wait()
	switch {
	case strings.Contains(output.String(), errNoSeccomp.Error()):
		return nil, errNoSeccomp
	case err != nil || (ended != nil && !w.killed):
		return w.calls, fmt.Errorf("the story has crashed: %w\n%s", errors.Join(err, ended), &output)
	}
	if err := s.Judge(dir, strings.Split(strings.TrimSpace(said.String()), "\n")); err != nil {
		return w.calls, fmt.Errorf("%w\n%s", err, &output)
	}
	return w.calls, nil
}
