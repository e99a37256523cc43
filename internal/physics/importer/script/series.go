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
		p.noteExcess(len(values), count)
		return values[:min(len(values), count)]
	}
	p.Replace()
	layout, column, header := table{format: fields[0].name, width: 1}, 1, false
	for _, f := range fields[1:] {
		option := p
		switch option.Text = f.text; {
		case layout.format != "file":
			p.Failf("nothing may follow the name of a binary file")
		case f.name != "" && strings.HasPrefix("column", f.name):
			column, layout.chosen = option.Int(1, mostColumns), true
		case f.name != "" && strings.HasPrefix("header", f.name):
			header = option.Bool()
		default:
			p.Failf("only column and header may follow a file's name")
		}
	}
	layout.width = column
	content := p.content(layout, fields[0].text)
	if header {
		headings, _, _ := bytes.Cut(content, []byte("\n"))
		content = content[len(headings):]
		layout.header = strings.TrimSpace(string(headings))
	}
	return p.read(layout, content, column-1, count)[0]
}

// Columns reads up to count rows of the file that the property names, in the format that its own name says.
func (p Property) Columns(width, count int) [][]float64 {
	p.Replace()
	layout := table{format: p.Name, width: width}
	return p.read(layout, p.content(layout, strings.TrimSpace(p.Text)), 0, count)
}

// table is what a script says of a file of numbers.
type table struct {
	format string
	// width counts the columns up to the last that is read.
	width  int
	header string
	// chosen is set if the script picks a column, and so expects others.
	chosen bool
}

// vouchesFor says whether the header has a heading for each value of a row. A heading or a time may hold a space.
func (t table) vouchesFor(row string, fields []field) bool {
	commas := func(text string) int { return strings.Count(strings.TrimRight(text, ", \t"), ",") }
	if commas(t.header) == 0 {
		return len(split(t.header)) == len(fields)
	}
	return commas(t.header) == commas(row)
}

func (t table) isBinary() bool { return t.format == "dblfile" || t.format == "sngfile" }

func (p Property) noteExcess(points, count int) {
	if points > count {
		p.owner.script.Note("as in OpenDSS, these shapes lose the points beyond their npts", p.owner.String())
	}
}

func (p Property) content(t table, name string) []byte {
	path, err := (&reading{folder: p.folder}).find(name)
	var content []byte
	switch {
	case err != nil && !p.owner.InActualUnits(): // one in kW leaves its loads no power of their own
		p.owner.script.Note("these shapes' files are missing, so what follows them is taken at its stated power, which may be below its peak", p.owner.Name+" ("+name+")")
		return nil
	case err != nil:
	case t.isBinary():
		content, err = p.owner.script.files.readBytes(path)
	default:
		var text string
		text, err = p.owner.script.files.read(path)
		content = []byte(text)
	}
	if err != nil {
		p.Failf("%v", err)
	}
	return content
}

// read returns the columns of a file from the first on, with up to count rows.
func (p Property) read(t table, content []byte, first, count int) [][]float64 {
	columns := make([][]float64, t.width-first)
	if t.isBinary() {
		p.readBinary(t, content, columns, count)
		return columns
	}
	for line := range bytes.Lines(content) {
		text, row := strings.TrimSpace(string(line)), len(columns[0])+1
		fields := split(text)
		if len(fields) == 0 {
			continue
		}
		if p.noteExcess(row, count); row > count || !p.checkRow(t, row, text, fields) {
			break
		}
		for i := range columns {
			value, ok := 0.0, first+i < len(fields) && fields[first+i].name == ""
			if ok {
				value, ok = parseNumber(fields[first+i].text)
			}
			if !ok {
				p.Failf("row %d of the file has no number in column %d", row, first+i+1)
				return columns
			}
			columns[i] = append(columns[i], value)
		}
	}
	if content != nil && len(columns[0]) == 0 {
		p.owner.script.Note("these shapes' files have no rows, so what follows them is taken at its stated power, which may be below its peak", p.owner.Name)
	}
	return columns
}

// checkRow refuses a row whose columns may not be what they seem, or notes what is passed over. It reports whether reading may go on.
//
// A row of a shape's file is refused if it may hold a cut number, or has an empty cell. To read one column of several, pick it with
// `mult=(file=NAME column=N)`. Columns that are not read, points beyond `npts`, and two columns of whole numbers that could be one
// number get a note.
//
//reference:opendss What is refused
func (p Property) checkRow(t table, row int, text string, fields []field) bool {
	cells, isCut := strings.Split(text, ","), false
	for i := range min(t.width, len(fields)-1) {
		// Nobody writes a decimal comma and then a decimal point.
		f, next := fields[i], fields[i+1]
		isCut = isCut || f.mayBeCutFrom(next) && (!strings.Contains(next.text, ".") || groupedPattern.MatchString(next.text))
	}
	read := min(t.width, len(fields))
	switch {
	case slices.ContainsFunc(cells[:min(t.width, len(cells))], func(cell string) bool { return strings.TrimSpace(cell) == "" }):
		p.Failf("row %d of the file has an empty cell", row)
	case slices.ContainsFunc(fields[:read], func(f field) bool { return strings.Contains(f.text, ";") }):
		p.Failf("row %d of the file has a semicolon; part its columns with commas, and %s", row, writeWhole)
	case t.vouchesFor(text, fields):
	case t.chosen && t.header != "" && isCut && len(fields) > read:
		p.Failf("row %d of the file, %.40q, does not match its headings, so it may have a number that OpenDSS would cut in two; give each column a heading, and %s", row, text, writeWhole)
	case hasDecimalCommas(fields), isCut && len(fields) > read && !t.chosen:
		p.Failf("row %d of the file, %.40q, may have a number that OpenDSS would cut in two; %s, or pick a column with mult=(file=NAME column=N)", row, text, writeWhole)
	case isCut && (len(fields) > read || !t.chosen):
		p.owner.script.Note("rows of these shapes' files have whole numbers side by side, which are taken for two columns and not for one number", p.owner.String())
	case len(fields) > read && !t.chosen:
		p.owner.script.Note("as in OpenDSS, rows of these shapes' files have further columns that are not read", p.owner.String())
	}
	return p.owner.script.err == nil
}

// readBinary fills the columns from rows of doubles or singles.
func (p Property) readBinary(t table, content []byte, columns [][]float64, count int) {
	numbers, size := decode[float64], 8
	if t.format == "sngfile" {
		numbers, size = decode[float32], 4
	}
	if len(content)%(size*t.width) != 0 {
		p.Failf("the file has %d bytes, which are no whole rows of %d", len(content), size*t.width)
		return
	}
	values := numbers(content)
	p.noteExcess(len(values)/t.width, count)
	for i, value := range values[:min(len(values)/t.width, count)*t.width] {
		if math.IsNaN(value) || math.IsInf(value, 0) {
			p.Failf("row %d of the file is no finite number", i/t.width+1)
			return
		}
		columns[i%t.width] = append(columns[i%t.width], value)
	}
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
