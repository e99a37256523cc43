// Package files is the plumbing that every layer shares for its own files.
package files

import (
	"encoding/json"
	"io/fs"
	"os"
)

// Modes of files.
const (
	Public fs.FileMode = 0o644
	// Secret is for keys and tokens.
	Secret fs.FileMode = 0o600
)

// Replace writes a file in one step, so that a reader or a kill finds the old one or the new.
func Replace(path string, content []byte, mode fs.FileMode) error {
	if err := os.WriteFile(path+".new", content, mode); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// ReplaceJSON is Replace for a value, as one line of JSON.
func ReplaceJSON(path string, value any, mode fs.FileMode) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return Replace(path, append(text, '\n'), mode)
}

// ReadJSON reads what ReplaceJSON wrote.
func ReadJSON(path string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, value); err != nil {
		return &fs.PathError{Op: "read", Path: path, Err: err}
	}
	return nil
}
