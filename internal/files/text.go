package files

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxBytes is the size of the largest input file.
//
// An input file may have 64 MiB, and a grid 256 MiB.
//
//reference:files Limits on inputs
const MaxBytes = 64 << 20

// ReadText returns a file's text without its byte-order mark and with every line ending in "\n".
// It refuses a file larger than MaxBytes.
func ReadText(path string) (string, error) { return ReadTextUpTo(path, MaxBytes) }

// ReadTextUpTo is ReadText with another limit.
func ReadTextUpTo(path string, maxBytes int64) (string, error) {
	file, err := Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close() //nolint:errcheck // read only
	var text strings.Builder
	if err := copyUpTo(&text, transform.NewReader(file, unicode.BOMOverride(transform.Nop)), file, maxBytes); err != nil {
		return "", err
	}
	return strings.ReplaceAll(strings.ReplaceAll(text.String(), "\r\n", "\n"), "\r", "\n"), nil
}

// copyUpTo reads a file's content, with one allocation if its size is known.
func copyUpTo(to interface {
	io.Writer
	Grow(int)
}, content io.Reader, file *os.File, maxBytes int64,
) error {
	tooLarge := fmt.Errorf("%s: larger than the limit of %d MiB", file.Name(), maxBytes>>20)
	info, err := file.Stat()
	switch {
	case err != nil:
		return err
	case info.Size() > maxBytes:
		return tooLarge
	case info.Mode().IsRegular():
		to.Grow(int(info.Size()) + bytes.MinRead)
	default: // a pipe has no size in advance, and untouched room costs less than growing
		to.Grow(int(maxBytes) + bytes.MinRead)
	}
	n, err := io.Copy(to, io.LimitReader(content, maxBytes+1))
	if n > maxBytes {
		return tooLarge
	}
	return err
}

// ReadSecret returns the words in the file of a key or a token. It refuses one that other users could read.
func ReadSecret(path, what string) ([]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close() //nolint:errcheck // read only
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return nil, fmt.Errorf("%s: mode %04o lets other users at the %s; it must be 0600 or 0400", path, mode, what)
	}
	var text strings.Builder
	err = copyUpTo(&text, file, file, 1<<20)
	return strings.Fields(text.String()), err
}
