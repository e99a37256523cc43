package pandapower

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"
)

// frame is one of the net's tables.
type frame struct {
	name    string
	columns map[string]int
	rows    []row
}

// row is one element. A bad cell gives a harmless value and fails the import.
type row struct {
	*frame
	builder *builder
	index   string
	cells   []any
}

// wrapped is how pandapower saves a Python object.
type wrapped struct {
	Class  string          `json:"_class"`
	Orient string          `json:"orient"`
	Object json.RawMessage `json:"_object"`
}

// into decodes the object, which may be saved as a string that holds more JSON.
func (w wrapped) into(target any) error {
	var text string
	if json.Unmarshal(w.Object, &text) == nil {
		w.Object = standardJSON(text)
	}
	return json.Unmarshal(w.Object, target)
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
		piece := text[i : i+1]
		for _, word := range [...]string{"NaN", "Infinity", "-Infinity"} {
			if !quoted && strings.HasPrefix(text[i:], word) {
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
	err := json.Unmarshal(data, &net)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("%s:%d: not JSON: %w", b.path, 1+strings.Count(string(data[:syntax.Offset]), "\n"), err)
	}
	if err != nil || net.Class != "pandapowerNet" || net.into(&b.net) != nil {
		return fmt.Errorf("%s: not a pandapower network; save it with pandapower.to_json, version 2 or later", b.path)
	}
	return nil
}

// setting decodes one of the net's plain values, and leaves target alone if there is none.
func (b *builder) setting(key string, target any) { _ = json.Unmarshal(b.net[key], target) }

// table returns a table's rows, or none if the net has no such table.
func (b *builder) table(name string) []row {
	var saved wrapped
	if json.Unmarshal(b.net[name], &saved) != nil || saved.Class != "DataFrame" {
		return nil
	}
	var split struct {
		Columns []any   `json:"columns"`
		Index   []any   `json:"index"`
		Data    [][]any `json:"data"`
	}
	if err := saved.into(&split); err != nil || saved.Orient != "split" || len(split.Index) != len(split.Data) {
		b.fail(fmt.Errorf("%s: table %s is not in the split layout that pandapower.to_json writes", b.path, name))
		return nil
	}
	f := &frame{name: name, columns: map[string]int{}}
	for i, column := range split.Columns {
		f.columns[fmt.Sprint(column)] = i
	}
	for i, cells := range split.Data {
		f.rows = append(f.rows, row{f, b, label(split.Index[i]), cells})
	}
	return f.rows
}

func label(cell any) string {
	if number, ok := cell.(float64); ok && number == math.Trunc(number) {
		return fmt.Sprintf("%.0f", number)
	}
	return fmt.Sprint(cell)
}

func (r row) String() string { return r.name + " " + r.index }

func (r row) failf(format string, args ...any) {
	r.builder.fail(fmt.Errorf("%s: table %s, index %s: %s", r.builder.path, r.name, r.index, fmt.Sprintf(format, args...)))
}

func (r row) cell(column string) any {
	if i, ok := r.columns[column]; ok && i < len(r.cells) {
		return r.cells[i]
	}
	return nil
}

func (r row) has(column string) bool { return r.cell(column) != nil }

func (r row) text(column string) string {
	if !r.has(column) || r.cell(column) == "nan" {
		return ""
	}
	return label(r.cell(column))
}

// title is the element's name, or its table and index.
func (r row) title() string {
	if name := strings.TrimSpace(r.text("name")); name != "" {
		return name
	}
	return r.String()
}

func (r row) number(column string) float64 {
	value, ok := r.cell(column).(float64)
	if !ok {
		r.failf("%s must be a number, not %.40q", column, r.text(column))
		return 1
	}
	return value
}

func (r row) numberOr(column string, otherwise float64) float64 {
	if !r.has(column) {
		return otherwise
	}
	return r.number(column)
}

func (r row) positive(column string) float64 {
	value := r.number(column)
	if value <= 0 {
		r.failf("%s must be above zero", column)
		return 1
	}
	return value
}

func (r row) flag(column string, otherwise bool) bool {
	switch value := r.cell(column).(type) {
	case nil:
		return otherwise
	case bool:
		return value
	}
	return r.number(column) != 0
}

// bus returns the draft's index of the bus that a column names.
func (r row) bus(column string) int {
	bus, ok := r.builder.buses[r.text(column)]
	if !ok {
		r.failf("%s is %.40q, which is not in the bus table", column, r.text(column))
	}
	return bus
}

// live reports whether the element and each of its buses are in service.
func (r row) live() bool {
	for _, column := range []string{"bus", "from_bus", "to_bus", "hv_bus", "mv_bus", "lv_bus"} {
		if r.has(column) && r.builder.outOfService[r.text(column)] {
			return false
		}
	}
	return r.flag("in_service", true)
}
