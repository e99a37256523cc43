package files

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Reading a file that a node has stored gives its bytes, or fs.ErrNotExist, or ErrUnread, or another error that says how it is damaged.
// Only ErrUnread leaves open what the file holds, so nothing may be concluded from it, and the file must not be overwritten.

var (
	// ErrUnread is a failure of the attempt, and not of the file: the process may be short of open files, of memory or of rights.
	ErrUnread = errors.New("it cannot be read for now")
	// ErrUnreadable is the damage of a file that the disk has failed to read for GiveUpAfter.
	ErrUnreadable = errors.New("the disk lastingly fails to read it")

	errNoFile = errors.New("it is not a file")
)

const (
	// GiveUpAfter outlasts a disk's passing failure, such as a change of path to its storage.
	GiveUpAfter = 10 * time.Second
	// RereadEvery paces the attempts at a file that is unread.
	RereadEvery = time.Second
	// UnreadableSuffix ends the name under which an unreadable file is kept.
	UnreadableSuffix = ".unreadable"
)

// Stored is a file as it was read.
type Stored struct {
	Content []byte
	Stat    unix.Stat_t
}

// ReadStoredJSON is ReadJSON for a file that a node has stored, and may store again.
func ReadStoredJSON(path string, value any) error {
	stored, err := readStored(path, func(*os.File) {})
	if err != nil {
		return err
	}
	if err := DecodeJSON(stored.Content, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// ReadFromDisk returns what the disk holds, which the cache may not: the last process can have died before its sync, or had it fail.
func ReadFromDisk(path string) (Stored, error) {
	return readStored(path, func(file *os.File) {
		_ = file.Sync() // pages that it fails to write count as clean, and so are dropped next
		Uncache(file)
	})
}

// Uncache drops those of a file's pages that are on disk.
func Uncache(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }

func readStored(path string, prepare func(*os.File)) (Stored, error) {
	stored, err := tryReading(path, prepare)
	lasting := diskFailures.note(path, err)
	switch {
	case err == nil, errors.Is(err, fs.ErrNotExist):
		return stored, err
	case errors.Is(err, errNoFile), errors.Is(err, unix.ENOTDIR):
		return Stored{}, fmt.Errorf("%s: %w", path, errNoFile)
	case lasting:
		return Stored{}, fmt.Errorf("%s: %w: %w", path, ErrUnreadable, cause(err))
	}
	return Stored{}, Unread(path, err)
}

// Unread returns ErrUnread for a path, with its cause.
func Unread(path string, err error) error {
	return fmt.Errorf("%s: %w: %w", path, ErrUnread, cause(err))
}

func tryReading(path string, prepare func(*os.File)) (stored Stored, err error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0) // a pipe in its place must not block
	if err != nil {
		return Stored{}, err
	}
	defer file.Close() //nolint:errcheck // read only
	if err := unix.Fstat(int(file.Fd()), &stored.Stat); err != nil {
		return Stored{}, err
	}
	if stored.Stat.Mode&unix.S_IFMT != unix.S_IFREG || stored.Stat.Size > MaxJSONBytes {
		return Stored{}, errNoFile
	}
	prepare(file)
	// Read-ahead leaves large pages in the cache, and a write would have to flush a whole one.
	defer Uncache(file)
	content := bytes.NewBuffer(make([]byte, 0, stored.Stat.Size+bytes.MinRead))
	_, err = content.ReadFrom(file)
	stored.Content = content.Bytes()
	return stored, err
}

// Exists reports whether a path names anything, or returns ErrUnread.
func Exists(path string) (bool, error) {
	_, err := os.Stat(path)
	if absent := errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ENAMETOOLONG); absent || err == nil {
		return err == nil, nil
	}
	return false, Unread(path, err)
}

// isOfTheDisk reports whether an error may come from a bad sector, or from a file system's own checks.
func isOfTheDisk(err error) bool {
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.EBADMSG) || errors.Is(err, unix.EUCLEAN) || errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EILSEQ)
}

// diskFailures has the files that the disk has failed to read at each attempt of this process, and when that began.
var diskFailures failures

type failures struct{ since sync.Map }

// note takes in an attempt's outcome, and reports whether the disk has now failed for GiveUpAfter.
func (f *failures) note(path string, err error) (lasting bool) {
	if !isOfTheDisk(err) {
		f.since.Delete(path)
		return false
	}
	first, _ := f.since.LoadOrStore(path, time.Now())
	since, _ := first.(time.Time)
	return time.Since(since) >= GiveUpAfter
}

// Patiently repeats some reading while the disk fails it, until it works or the file counts as unreadable.
// A process that ended at each failure would never learn which.
func Patiently(read func() error) error {
	for tries := 2 * GiveUpAfter / RereadEvery; ; tries-- {
		err := read()
		if mayPass := errors.Is(err, ErrUnread) && isOfTheDisk(err); !mayPass || tries == 0 {
			return err
		}
		time.Sleep(RereadEvery)
	}
}

// KeepUnreadable renames a file that gave ErrUnreadable, so that a new one can take its place. For any other outcome it does nothing.
// A file that cannot be renamed either stays ErrUnread.
func KeepUnreadable(path string, outcome error) error {
	if !errors.Is(outcome, ErrUnreadable) {
		return nil
	}
	if err := os.Rename(path, path+UnreadableSuffix); err != nil {
		return Unread(path, err)
	}
	diskFailures.since.Delete(path)
	return nil
}
