package pandapower

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
)

// maxValues caps the memory that the tables take. A bus with its line and load has about 50.
//
// A file may hold 64 MiB, and 4 million values.
//
//reference:pandapower What is read
const maxValues = 4_000_000

// wrapped is how pandapower saves a Python object.
type wrapped struct {
	Class  string          `json:"_class"`
	Orient string          `json:"orient"`
	Object json.RawMessage `json:"_object"`
}

// unwrap decodes an object, which may be saved as a string that holds more JSON.
func (b *builder) unwrap(w wrapped, target any) error {
	var text string
	if json.Unmarshal(w.Object, &text) == nil {
		if w.Object = standardJSON(text); !b.screen(w.Object) {
			return b.err
		}
	}
	return json.Unmarshal(w.Object, target)
}

// screen reports whether more JSON is within the limits.
func (b *builder) screen(text []byte) bool {
	values, err := files.ScreenJSON(text)
	if b.values += values; b.values > maxValues {
		err = fmt.Errorf("more than the limit of %d values", maxValues)
	}
	if err != nil {
		b.fail(fmt.Errorf("%s: %w", b.path, err))
	}
	return err == nil
}

// standardJSON replaces the NaN and Infinity that Python writes with null.
func standardJSON(text string) []byte {
	data, quoted := make([]byte, 0, len(text)), false
	for i := 0; i < len(text); i++ {
		if quoted && text[i] == '\\' && i+1 < len(text) {
			data, i = append(data, text[i:i+2]...), i+1
			continue
		}
		quoted = quoted != (text[i] == '"')
		if quoted || text[i] != 'N' && text[i] != 'I' && text[i] != '-' {
			data = append(data, text[i])
			continue
		}
		piece := text[i : i+1]
		for _, word := range [...]string{"NaN", "Infinity", "-Infinity"} {
			if strings.HasPrefix(text[i:], word) {
				piece, i = "null", i+len(word)-1
			}
		}
		data = append(data, piece...)
	}
	return data
}

func (b *builder) decode(text string) error {
	var net wrapped
	data := standardJSON(text)
	if !b.screen(data) {
		return b.err
	}
	err := json.Unmarshal(data, &net)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("%s:%d: not JSON: %w", b.path, 1+strings.Count(string(data[:syntax.Offset]), "\n"), err)
	}
	if err != nil || net.Class != "pandapowerNet" || b.unwrap(net, &b.net) != nil {
		return cmp.Or(b.err, fmt.Errorf("%s: not a pandapower network; save it with pandapower.to_json, version 2 or later", b.path))
	}
	return nil
}

// take removes one of the net's entries. Whatever is left at the end has not been read.
func (b *builder) take(key string) json.RawMessage {
	defer delete(b.net, key)
	return b.net[key]
}

// setting decodes one of the net's plain values, and leaves target alone if there is none.
func (b *builder) setting(key string, target any) {
	text := b.take(key)
	if number := (wrapped{}); json.Unmarshal(text, &number) == nil && number.Object != nil { // one of numpy's
		text = number.Object
		if _, isText := target.(*string); !isText {
			text = bytes.Trim(text, `"`)
		}
	}
	if text != nil && json.Unmarshal(text, target) != nil {
		b.fail(fmt.Errorf("%s: %s cannot be %.40s", b.path, key, text))
	}
}

// table returns a table's rows, or none if the net has no such table.
func (b *builder) table(name string) []row {
	var saved wrapped
	text := b.take(name)
	if text == nil || b.err != nil {
		return nil
	}
	var split struct {
		Columns []any   `json:"columns"`
		Index   []any   `json:"index"`
		Data    [][]any `json:"data"`
	}
	if json.Unmarshal(text, &saved) != nil || !strings.HasSuffix(saved.Class, "DataFrame") {
		b.fail(fmt.Errorf("%s: the entry %.40q is no table that is known", b.path, name))
		return nil
	}
	if err := b.unwrap(saved, &split); err != nil || len(split.Index) != len(split.Data) || saved.Orient != "split" && len(saved.Object) > len(`"{}"`) {
		b.fail(fmt.Errorf("%s: table %s is not in the split layout that pandapower.to_json writes", b.path, name))
		return nil
	}
	f := &frame{builder: b, name: name, columns: map[string]int{}}
	for i, column := range split.Columns {
		if _, twice := f.columns[label(column)]; twice {
			b.fail(fmt.Errorf("%s: table %s has two columns %s", b.path, name, label(column)))
		}
		f.columns[label(column)], f.headings = i, append(f.headings, label(column))
		f.settled = append(f.settled, harmlessColumn(name, label(column)))
	}
	rows, seen := make([]row, len(split.Data)), map[string]bool{}
	for i, cells := range split.Data {
		r := row{f, label(split.Index[i]), cells, make([]bool, len(cells))}
		switch {
		case len(cells) != len(split.Columns):
			r.failf("it has %d cells for %d columns", len(cells), len(split.Columns))
			return nil
		case seen[r.index]:
			r.failf("the index is used twice")
			return nil
		}
		rows[i], seen[r.index] = r, true
	}
	return rows
}

func label(cell any) string {
	if number, ok := cell.(float64); ok && number == math.Trunc(number) {
		return fmt.Sprintf("%.0f", number)
	}
	return fmt.Sprint(cell)
}
