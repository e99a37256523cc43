package files

import (
	"os"
	"syscall"
)

// FlushData returns once all that is needed to read a file again is on disk.
func FlushData(file *os.File) error {
	if err := syscall.Fdatasync(int(file.Fd())); err != nil {
		return &os.PathError{Op: "sync", Path: file.Name(), Err: err}
	}
	return nil
}
