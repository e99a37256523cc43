package script

import (
	"bytes"
	bin "encoding/binary"
	"io"
	"path/filepath"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
)

// Series reads up to count numbers from an array, or from the file that it names: the first column of a text, doubles or singles.
func (p Property) Series(count int) (values []float64) {
	fields := split(p.Text)
	if len(fields) != 1 || !listed(fields[0].name, "file dblfile sngfile") {
		values = p.Numbers()
		return values[:min(len(values), count)]
	}
	p.Replace()
	path, err := (&reading{folder: filepath.Dir(p.File)}).find(fields[0].text)
	var content []byte
	if err == nil {
		content, err = p.owner.script.files.readBytes(path)
	}
	if err != nil {
		p.Failf("%v", err)
	}
	switch fields[0].name {
	case "dblfile":
		values = decode[float64](content)
	case "sngfile":
		values = decode[float32](content)
	default:
		for line := range bytes.Lines(content) {
			if fields := split(strings.TrimSpace(string(line))); len(fields) > 0 {
				p.Text = fields[0].text
				values = append(values, p.Number())
			}
		}
	}
	return values[:min(len(values), count)]
}

func decode[T float32 | float64](content []byte) (values []float64) {
	numbers := make([]T, len(content)/bin.Size(T(0)))
	_, _ = bin.Decode(content, bin.LittleEndian, numbers) // they fit
	for _, number := range numbers {
		values = append(values, float64(number))
	}
	return values
}

func (f *reading) readBytes(path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	content, err := io.ReadAll(io.LimitReader(file, files.MaxBytes+1))
	if err == nil {
		err = f.spend(len(content))
	}
	return content, err
}
