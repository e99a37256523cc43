package files

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
)

// ReplacePacked is Replace for a value, as gzipped JSON.
func ReplacePacked(path string, value any, mode fs.FileMode) error {
	var content bytes.Buffer
	packer := gzip.NewWriter(&content)
	if err := errors.Join(json.NewEncoder(packer).Encode(value), packer.Close()); err != nil {
		return &fs.PathError{Op: "write", Path: path, Err: err}
	}
	return Replace(path, content.Bytes(), mode)
}

// ReadPacked reads what ReplacePacked wrote.
func ReadPacked(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	unpacker, err := gzip.NewReader(bytes.NewReader(content))
	if err == nil {
		content, err = io.ReadAll(unpacker)
	}
	if err == nil {
		err = json.Unmarshal(content, value)
	}
	if err != nil {
		return &fs.PathError{Op: "read", Path: path, Err: err}
	}
	return nil
}
