package script

import (
	"bytes"
	bin "encoding/binary"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
)

// Series reads up to count numbers from an array, or from the file that it names: a column of a text, doubles or singles.
func (p Property) Series(count int) (values []float64) {
	const mostColumns = 10_000
	fields := split(p.Text)
	if len(fields) == 0 || !listed(fields[0].name, "file dblfile sngfile") {
		values = p.Numbers()
		return values[:min(len(values), count)]
	}
	p.Replace()
	column, header := 1, false
	for _, f := range fields[1:] {
		option := p
		switch option.Text = f.text; {
		case f.name != "" && strings.HasPrefix("column", f.name):
			column = option.Int(1, mostColumns)
		case f.name != "" && strings.HasPrefix("header", f.name):
			header = option.Bool()
		default:
			p.Failf("only column and header may follow a file's name")
		}
	}
	content := p.content(fields[0].text)
	if header {
		_, content, _ = bytes.Cut(content, []byte("\n"))
	}
	return p.column(fields[0].name, content, column-1, 1, count)
}

// Columns reads up to count rows of the file that the property names, in the format that its own name says.
func (p Property) Columns(width, count int) (columns [][]float64) {
	p.Replace()
	content := p.content(strings.TrimSpace(p.Text))
	for column := range width {
		columns = append(columns, p.column(p.Name, content, column, width, count))
	}
	return columns
}

func (p Property) content(name string) []byte {
	path, err := (&reading{folder: p.folder}).find(name)
	var content []byte
	if err == nil {
		content, err = p.owner.script.files.readBytes(path)
	}
	if err != nil {
		p.Failf("%v", err)
	}
	return content
}

// column reads one column of a file. A binary one has width numbers in each row.
func (p Property) column(format string, content []byte, column, width, count int) (values []float64) {
	if decoder := map[string]func([]byte) []float64{"dblfile": decode[float64], "sngfile": decode[float32]}[format]; decoder != nil {
		for row := range slices.Chunk(decoder(content), width) {
			if len(row) < width || len(values) == count {
				break
			}
			value := row[min(column, width-1)]
			if math.IsNaN(value) || math.IsInf(value, 0) {
				p.Failf("row %d of the file is no finite number", len(values)+1)
				return nil
			}
			values = append(values, value)
		}
		return values
	}
	for line := range bytes.Lines(bytes.TrimPrefix(content, []byte("\ufeff"))) {
		fields := split(strings.TrimSpace(string(line)))
		if len(fields) == 0 || len(values) == count {
			continue
		}
		value, ok := 0.0, column < len(fields)
		if ok {
			value, ok = parseNumber(fields[column].text)
		}
		if !ok {
			p.Failf("row %d of the file has no number in column %d", len(values)+1, column+1)
			return nil
		}
		values = append(values, value)
	}
	return values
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
