package files

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// ReplacePacked is Replace for a value, as gzipped JSON.
func ReplacePacked(path string, value any, mode fs.FileMode) error {
	return Stream(path, mode, func(w io.Writer) error {
		packer := gzip.NewWriter(w)
		return errors.Join(json.NewEncoder(packer).Encode(value), packer.Close())
	})
}

// ReadPacked reads what ReplacePacked wrote, by Unpack and DecodeJSON.
func ReadPacked(path string, value any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close() //nolint:errcheck // read only
	var text bytes.Buffer
	if err = Unpack(&text, bufio.NewReader(file), MaxJSONBytes); err == nil {
		err = DecodeJSON(text.Bytes(), value)
	}
	if err != nil {
		return &fs.PathError{Op: "read", Path: path, Err: err}
	}
	return nil
}

// What the product packs shrinks to about a tenth, and a file made to fill memory to a thousandth.
const (
	maxExpansion   = 100
	expansionSlack = 4 << 20
)

// Unpack copies the content of one gzip member, and leaves packed just past it. It stops at
// maxBytes, or as soon as the content outgrows any that is real.
func Unpack(to io.Writer, packed *bufio.Reader, maxBytes int64) error {
	in := &countedReader{Reader: packed}
	member, err := gzip.NewReader(in)
	if err != nil {
		return err
	}
	member.Multistream(false)
	for total := int64(0); ; {
		n, err := io.CopyN(to, member, 1<<20)
		switch total += n; {
		case total > maxBytes:
			return fmt.Errorf("it unpacks to more than the limit of %d MiB", maxBytes>>20)
		case total > expansionSlack+maxExpansion*in.count:
			return fmt.Errorf("it unpacks to more than the limit of %d times its size", maxExpansion)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
	}
}

type countedReader struct {
	*bufio.Reader

	count int64
}

func (r *countedReader) Read(into []byte) (int, error) {
	n, err := r.Reader.Read(into)
	r.count += int64(n)
	return n, err
}

func (r *countedReader) ReadByte() (byte, error) {
	r.count++
	return r.Reader.ReadByte()
}
