package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/testbed/launch"
)

var (
	// For kills and full disks at length, run `go test ./cmd/epochrelay -run 'AKilled|AFull' -interruptions 100 -timeout 1h`.
	interruptions = flag.Int("interruptions", 0, "how often each command that writes is killed, and given a full disk (3, or 1 if it plays in real time)")
	ownMounts     = flag.Bool("own-mounts", false, "set by the test that starts itself again in a mount namespace")
)

// trial is a writer, with its folder as it was before it ran and as one whole run leaves it.
type trial struct {
	writer
	t            *testing.T
	in, template string
	old, fresh   map[string]string
	// took and changes measure that whole run.
	took    time.Duration
	changes int
	draws   *rand.Rand
	// dismiss ends what runs beside it.
	dismiss func()
}

func eachWriter(t *testing.T, try func(*trial)) {
	for i, w := range writers() {
		t.Run(w.name, func(t *testing.T) {
			t.Parallel()
			r := &trial{writer: w, t: t, in: inputs(t), template: t.TempDir(), draws: rand.New(rand.NewPCG(1, uint64(i))), dismiss: func() {}}
			for _, line := range w.earlier {
				require.NoError(t, r.together(t.Context(), r.template, line).Wait())
			}
			r.line = strings.ReplaceAll(r.line, "$THEN", lastRecorded(t, r.template).Format(time.RFC3339Nano))
			defer func() { r.dismiss() }()
			dir := t.TempDir()
			r.reset(dir)
			r.old = r.read(dir)
			changes, began := watch(t, dir), time.Now()
			status, said := r.run(dir, nil)
			require.Zero(t, status, said)
			r.took, r.fresh = time.Since(began), r.read(dir)
			r.changes = awaitChanges(changes, -1)
			try(r)
		})
	}
}

// lastRecorded is when the agents of a run under dir last wrote to their record, if there was one.
func lastRecorded(t *testing.T, dir string) (last time.Time) {
	days, _ := filepath.Glob(filepath.Join(dir, "run", launch.DisksFolder, "*", record.Folder, "*.jsonl"))
	for _, day := range days {
		info, err := os.Stat(day)
		require.NoError(t, err)
		if info.ModTime().After(last) {
			last = info.ModTime()
		}
	}
	return last
}

func (r *trial) rounds() int {
	if r.plays() || r.name == "spread-play" {
		return max(*interruptions, 1)
	}
	return cmp.Or(*interruptions, 3)
}

func (r *trial) command(ctx context.Context, dir, line string) *exec.Cmd {
	self, _ := os.Executable()
	cmd := exec.CommandContext(ctx, self, strings.Fields(strings.ReplaceAll(line, "$IN", r.in))...)
	cmd.Dir, cmd.Env, cmd.SysProcAttr = dir, append(os.Environ(), "TMPDIR="+dir), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (r *trial) together(ctx context.Context, dir, lines string) *errgroup.Group {
	group := new(errgroup.Group)
	for line := range strings.SplitSeq(lines, " & ") {
		group.Go(func() error {
			if said, err := r.command(ctx, dir, line).CombinedOutput(); err != nil {
				return fmt.Errorf("%s: %w: %s", line, err, said)
			}
			return nil
		})
	}
	return group
}

// reset starts a round.
func (r *trial) reset(dir string) {
	if r.dismiss(); r.beside != "" {
		elsewhere := r.t.TempDir()
		r.restore(elsewhere)
		ctx, cancel := context.WithCancel(r.t.Context())
		others := r.together(ctx, elsewhere, r.beside)
		r.dismiss = func() {
			cancel()
			_ = others.Wait()
			r.awaitChildren(elsewhere)
		}
	}
	r.restore(dir)
}

func (r *trial) awaitChildren(dir string) {
	require.Eventually(r.t, func() bool { return len(children(dir+"/")) == 0 }, time.Minute, time.Millisecond)
}

func (r *trial) restore(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		require.NoError(r.t, os.RemoveAll(filepath.Join(dir, entry.Name())))
	}
	said, err := exec.Command("cp", "-a", r.template+"/.", dir).CombinedOutput()
	require.NoError(r.t, err, "%s", said)
	require.NoError(r.t, os.WriteFile(filepath.Join(dir, "printed"), nil, 0o600))
}

// run gives the exit status, once the command and its children have gone. It is killed when wait returns.
func (r *trial) run(dir string, wait func()) (status int, said string) {
	cmd := r.command(r.t.Context(), dir, r.line)
	output, err := cmd.StderrPipe()
	require.NoError(r.t, err)
	if cmd.Stdout = cmd.Stderr; r.prints {
		file, err := os.Create(filepath.Join(dir, "printed"))
		require.NoError(r.t, err)
		defer func() { _ = file.Close() }()
		cmd.Stdout = file
	}
	require.NoError(r.t, cmd.Start())
	if wait != nil {
		go func() { wait(); _ = cmd.Process.Kill() }()
	}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if said += lines.Text() + "\n"; r.until != "" && strings.Contains(lines.Text(), r.until) {
			_ = cmd.Process.Signal(os.Interrupt)
		}
	}
	_ = cmd.Wait()
	r.awaitChildren(dir)
	return cmd.ProcessState.ExitCode(), said
}

// read gives the files as a user finds them, without a run's scratch and log, or the disks that a share resumes on.
func (r *trial) read(dir string) map[string]string {
	found := map[string]string{}
	require.NoError(r.t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		scratch := strings.Contains(name, files.Staging) || strings.Contains(name, "/"+launch.WorkFolder+"/") || strings.HasPrefix(name, "shares/m2/disks/") ||
			strings.HasPrefix(name, "epochrelay-train")
		if err != nil || entry.IsDir() || scratch || filepath.Ext(name) == ".log" {
			return err
		}
		text, err := os.ReadFile(filepath.Join(dir, name))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		found[name] = string(text)
		return err
	}))
	return found
}

// requireFresh fails unless the folder is whole, and has nothing of the old that a whole run replaces.
func (r *trial) requireFresh(dir string, found map[string]string, said string) {
	for _, side := range []map[string]string{found, r.fresh} { // which agent keeps what depends on who led
		maps.DeleteFunc(side, func(name, _ string) bool { return strings.HasPrefix(name, "run/disks/") && r.plays() })
	}
	require.Equal(r.t, slices.Sorted(maps.Keys(r.fresh)), slices.Sorted(maps.Keys(found)), said)
	for name, text := range found {
		if old, had := r.old[name]; !r.random || had && old == r.fresh[name] {
			require.True(r.t, text == r.fresh[name], "%s is not as it should be\n%s", name, said)
		} else {
			require.True(r.t, text != "" && text != old, "%s is stale or empty\n%s", name, said)
		}
	}
	if r.sound != nil {
		r.sound(r.t, dir)
	}
}

// judge requires all of the old or all of the new, and that a retry succeeds. It reports whether the old stayed.
func (r *trial) judge(dir string, status int, said string) bool {
	found := r.read(dir)
	if status != 0 {
		found["printed"] = "" // what it is redirected to is the shell's business
	}
	untouched := status != 0 && maps.Equal(found, r.old)
	if !untouched {
		r.requireFresh(dir, found, said)
	}
	status, said = r.run(dir, nil)
	require.True(r.t, status == 0 || !untouched && strings.Contains(said, "has already played"), "the retry failed: %s", said)
	r.requireFresh(dir, r.read(dir), said)
	require.NoError(r.t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		require.False(r.t, strings.Contains(path, files.Staging) || strings.Contains(path, "epochrelay-train") || entry.Type() == fs.ModeSymlink, "%s is left over", path)
		return err
	}))
	return untouched
}

// watch reports each name that comes to or goes from the folders under dir.
func watch(t *testing.T, dir string) *os.File {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	require.NoError(t, err)
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_, err = unix.InotifyAddWatch(fd, path, unix.IN_CREATE|unix.IN_MOVED_TO|unix.IN_DELETE)
		}
		return err
	}))
	return os.NewFile(uintptr(fd), dir)
}

// awaitChanges reads a watch up to a count, or given -1 all that it has, and closes it.
func awaitChanges(changes *os.File, count int) (seen int) {
	defer func() { _ = changes.Close() }()
	events, read := make([]byte, 1<<16), changes.Read
	if count < 0 {
		read = func(into []byte) (int, error) { return unix.Read(int(changes.Fd()), into) } // which does not wait
	}
	for count < 0 || seen < count {
		n, err := read(events)
		if err != nil {
			break
		}
		for at := 0; at < n; seen++ {
			at += unix.SizeofInotifyEvent + int((*unix.InotifyEvent)(unsafe.Pointer(&events[at])).Len)
		}
	}
	return seen
}

// Files that belong together, such as a plan and its `groups.csv` or a whole deployment, change in one step. After a kill, a
// power cut or a full disk, the folder reads as it did before or as it should after. Give the command again, and it clears what
// the last one left.
func TestAKilledCommandLeavesTheOldFilesOrTheNew(t *testing.T) {
	sweeptest.Long(t)
	eachWriter(t, func(r *trial) {
		dir, killed, kept := r.t.TempDir(), 0, 0
		for round := 0; killed < r.rounds(); round++ {
			require.Less(r.t, round, 50*r.rounds(), "it always ends before the kill")
			r.reset(dir)
			// Most of a command's time goes on computing, so every other kill is aimed at a change of the folder.
			share, aimed := r.draws.Float64(), round%2 == 0 && r.changes > 0
			delay := time.Duration(share * float64(r.took))
			changes, wait := watch(r.t, dir), func() { time.Sleep(delay) }
			if aimed {
				wait = func() { awaitChanges(changes, 1+int(share*float64(r.changes))) }
			}
			status, said := r.run(dir, wait)
			if _ = changes.Close(); status == -1 {
				killed++
			} else if !aimed {
				r.took = delay // the run that was measured was a slower one
			}
			require.LessOrEqual(r.t, status, 0, said)
			if r.judge(dir, status, said) {
				kept++
			}
		}
		r.t.Logf("killed %d times; the old files stayed %d times", killed, kept)
	})
}

func TestAFullDiskLeavesTheOldFilesOrTheNew(t *testing.T) {
	sweeptest.Long(t)
	if !*ownMounts {
		rerunWithOwnMounts(t)
		return
	}
	eachWriter(t, func(r *trial) {
		const page, roomy = 4096, "size=1g,nr_inodes=1m"
		dir, failed, kept := r.t.TempDir(), 0, 0
		require.NoError(r.t, unix.Mount("tmpfs", dir, "tmpfs", 0, roomy))
		defer func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }()
		// Each success shows that less room is needed, so the draws close in on the last write.
		pages, names := uint64(400), uint64(400)
		for round := 0; failed < r.rounds(); round++ {
			require.Less(r.t, round, 50*r.rounds(), "a full disk never stops it")
			r.reset(dir)
			require.NoError(r.t, os.WriteFile(filepath.Join(dir, "ballast.log"), []byte{0}, 0o600)) // a size of 0 is no limit
			var use unix.Statfs_t
			require.NoError(r.t, unix.Statfs(dir, &use))
			room, limit, used, unit := &pages, "size=%d", use.Blocks-use.Bfree, uint64(page)
			if round%3 == 2 && r.changes > 0 {
				room, limit, used, unit = &names, "nr_inodes=%d", use.Files-use.Ffree, 1
			}
			free := r.draws.Uint64N(*room)
			require.NoError(r.t, unix.Mount("", dir, "", unix.MS_REMOUNT, fmt.Sprintf(limit, (used+free)*unit)))
			status, said := r.run(dir, nil)
			require.NoError(r.t, unix.Mount("", dir, "", unix.MS_REMOUNT, roomy))
			if status == 0 {
				*room = max(free, 1)
			} else {
				failed++
				require.Equal(r.t, 3, status, said)
			}
			if r.judge(dir, status, said) {
				kept++
			}
		}
		r.t.Logf("failed %d times; the old files stayed %d times", failed, kept)
	})
}

// rerunWithOwnMounts runs the test in a namespace where it may mount small disks, which nothing else sees.
func rerunWithOwnMounts(t *testing.T) {
	self, err := os.Executable()
	require.NoError(t, err)
	_, only, _ := strings.Cut(flag.Lookup("test.run").Value.String(), "/")
	cmd := exec.CommandContext(t.Context(), self, "-test.v", "-test.run=^"+t.Name()+"$/"+only, "-own-mounts",
		"-test.parallel="+flag.Lookup("test.parallel").Value.String(), fmt.Sprint("-interruptions=", *interruptions))
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	said, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Skip("this system gives no user and mount namespaces:", err)
	}
	t.Logf("%s", said)
	require.NoError(t, err)
}
