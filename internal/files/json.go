package files

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
)

// MaxJSONBytes is the size of the largest JSON that the product writes: the nodes of a whole utility.
const MaxJSONBytes = 1 << 30

// ReplaceJSON is Replace for a value, as one line of JSON.
func ReplaceJSON(path string, value any, mode fs.FileMode) error {
	return Stream(path, mode, func(w io.Writer) error { return json.NewEncoder(w).Encode(value) })
}

// WriteIndented writes a value as JSON for people to read.
func WriteIndented(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// ReadJSON reads what ReplaceJSON wrote, by DecodeJSON. The file is the product's own, and so is
// not protected as an input.
func ReadJSON(path string, value any) error { return ReadJSONUpTo(path, value, MaxBytes) }

// ReadJSONUpTo is ReadJSON with another limit.
func ReadJSONUpTo(path string, value any, maxBytes int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close() //nolint:errcheck // read only
	var text bytes.Buffer
	if err := copyUpTo(&text, file, file, maxBytes); err != nil {
		return err
	}
	if err := DecodeJSON(text.Bytes(), value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// DecodeJSON is json.Unmarshal after ScreenJSON, and refuses unknown keys. It reads the known ones
// all the same, so that the caller can name another version as the cause.
func DecodeJSON(text []byte, value any) error {
	if _, err := ScreenJSON(text); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(value)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: not JSON: %w", lineAt(text, int(syntax.Offset)), err)
	}
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the JSON is cut short")
	case err != nil:
		if key, unknown := strings.CutPrefix(err.Error(), "json: unknown field "); unknown {
			return fmt.Errorf("unknown key %.80s", key)
		}
		return err
	case len(bytes.TrimSpace(text[decoder.InputOffset():])) > 0:
		return errors.New("more follows the end of the JSON")
	}
	return nil
}

// ScreenJSON counts a text's values, and refuses one whose structure would take far more memory than its size.
func ScreenJSON(text []byte) (values int, err error) {
	const usualObjects, leastObjectBytes = 10_000, 16
	switch s := measure(text); {
	case s.depth > maxDepth:
		return 0, errDeep
	case s.braces > usualObjects+len(text)/leastObjectBytes:
		return 0, fmt.Errorf("%d objects in %d bytes are more than the limit", s.braces, len(text))
	default:
		return s.values, nil
	}
}
