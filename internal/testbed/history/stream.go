package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"

	"github.com/epochrelay/epochrelay/internal/files"
)

// maxLine is the longest record read.
const maxLine = 16 << 20

// Sink takes one stream's records, in order of time. It keeps what they point to, but
// not the record itself.
type Sink interface{ Add(*Record) }

// Append appends a record's line to b.
func Append(b []byte, r *Record) ([]byte, error) {
	if r.Kind == Adopted && r.Machine == 0 {
		// Nine records in ten.
		b = strconv.AppendInt(append(b, `{"t":`...), int64(r.At), 10)
		b, _ = r.Node.AppendText(append(b, `,"k":"adopted","n":"`...))
		b = strconv.AppendUint(append(b, `","epoch":`...), r.Epoch, 10)
		return append(b, "}\n"...), nil
	}
	line, err := json.Marshal(*r)
	if err != nil {
		return b, fmt.Errorf("%s record at %v: %w", r.Kind, r.At, err)
	}
	return append(append(b, line...), '\n'), nil
}

// Writer writes one stream. Close returns its first error.
type Writer struct {
	file *os.File
	out  *bufio.Writer
	err  error
}

// Create starts a part's stream, in a directory to which WriteHeader has written.
func Create(dir string, part int) (*Writer, error) {
	file, err := os.Create(StreamFile(dir, part))
	if err != nil {
		return nil, err
	}
	return &Writer{file: file, out: bufio.NewWriterSize(file, 64<<10)}, nil
}

// Add writes a record.
func (w *Writer) Add(r *Record) {
	if w.err != nil {
		return
	}
	var line []byte
	if line, w.err = Append(w.out.AvailableBuffer(), r); w.err == nil {
		_, w.err = w.out.Write(line)
	}
}

// Close finishes the stream.
func (w *Writer) Close() error { return errors.Join(w.err, w.out.Flush(), w.file.Close()) }

// Read calls take for each record of a file, which may be gzipped, reusing the record. A last line that
// lacks its newline was torn by a kill, and is dropped.
func Read(path string, take func(*Record) error) error {
	file, err := files.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	lines := bufio.NewScanner(file)
	if filepath.Ext(path) == ".gz" {
		plain, unpacked := io.Pipe()
		defer func() { _ = plain.Close() }()
		go func() {
			unpacked.CloseWithError(files.Unpack(unpacked, bufio.NewReaderSize(file, 64<<10), math.MaxInt64))
		}()
		lines = bufio.NewScanner(plain)
	}
	lines.Buffer(make([]byte, 64<<10), maxLine)
	// Never told of the end, it gives only whole lines.
	lines.Split(func(text []byte, _ bool) (int, []byte, error) { return bufio.ScanLines(text, false) })
	var r Record
	number := 0
	for ; err == nil && lines.Scan(); number++ {
		r = Record{}
		if err = json.Unmarshal(lines.Bytes(), &r); err == nil {
			err = take(&r)
		}
	}
	if err == nil {
		if number, err = number+1, lines.Err(); errors.Is(err, bufio.ErrTooLong) {
			err = fmt.Errorf("the line is longer than %d MiB", maxLine>>20)
		}
	}
	if err != nil {
		return fmt.Errorf("%s:%d: %w", path, number, err)
	}
	return nil
}
