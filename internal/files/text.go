package files

import (
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxBytes is the size of the largest input file.
const MaxBytes = 64 << 20

// ReadText returns a file's text without its byte-order mark and with every line ending in "\n".
// It refuses a file larger than MaxBytes.
func ReadText(path string) (string, error) { return ReadTextUpTo(path, MaxBytes) }

// ReadTextUpTo is ReadText with another limit.
func ReadTextUpTo(path string, maxBytes int64) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close() //nolint:errcheck // read only
	tooLarge := fmt.Errorf("%s: larger than the limit of %d MiB", path, maxBytes>>20)
	if info, err := file.Stat(); err == nil && info.Size() > maxBytes {
		return "", tooLarge
	}
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxBytes+1))
	if err != nil {
		return "", err
	}
	if int64(len(data)) > maxBytes { // a pipe has no size in advance
		return "", tooLarge
	}
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data)), nil
}
