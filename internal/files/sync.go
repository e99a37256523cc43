package files

import (
	"os"
	"syscall"
)

// Flush returns once a file is on disk.
func Flush(file *os.File) error { return file.Sync() }

// FlushData is Flush for only what is needed to read the file again.
func FlushData(file *os.File) error {
	if err := syscall.Fdatasync(int(file.Fd())); err != nil {
		return &os.PathError{Op: "sync", Path: file.Name(), Err: err}
	}
	return nil
}
