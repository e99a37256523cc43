package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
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

// Read calls take for each record of a file, reusing the record. A last line that lacks
// its newline was torn by a kill, and is dropped.
func Read(path string, take func(*Record) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	in := bufio.NewReaderSize(file, 64<<10)
	var r Record
	for number := 1; ; number++ {
		line, err := readLine(in)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if r = (Record{}); err == nil {
			err = json.Unmarshal(line, &r)
		}
		if err == nil {
			err = take(&r)
		}
		if err != nil {
			return fmt.Errorf("%s:%d: %w", path, number, err)
		}
	}
}

func readLine(in *bufio.Reader) ([]byte, error) {
	var long []byte
	for len(long) <= maxLine {
		piece, err := in.ReadSlice('\n')
		if !errors.Is(err, bufio.ErrBufferFull) {
			if long != nil {
				piece = append(long, piece...)
			}
			return piece, err
		}
		long = append(long, piece...)
	}
	return nil, fmt.Errorf("the line is longer than %d MiB", maxLine>>20)
}
