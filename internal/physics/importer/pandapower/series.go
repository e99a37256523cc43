package pandapower

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// cellKey names one cell of the net.
type cellKey struct{ table, index, column string }

// A profile has one column under its name, or one for each kind of power.
var profileSuffixes = []string{"", "_pload", "_qload"}

// further returns whichever value is further from zero.
func further(a, b float64) float64 {
	if math.Abs(b) > math.Abs(a) {
		return b
	}
	return a
}

// peak is a cell's value, or the furthest from zero that a time series gives it.
func (r row) peak(column string, otherwise float64) float64 {
	key := cellKey{r.name, r.index, column}
	return further(r.numberOr(column, otherwise), further(r.builder.highs[key], r.builder.lows[key]))
}

// scaled lists a cell's value and the extremes of its time series, as the element's scaling and profile leave them.
func (r row) scaled(column string) (values []float64) {
	key, by := cellKey{r.name, r.index, column}, r.scaling()
	for _, value := range [...]float64{r.numberOr(column, 0), r.builder.lows[key], r.builder.highs[key]} {
		values = append(values, by*value, r.trough(column)*r.peak("scaling", 1)*value)
	}
	return values
}

// trough is the least by which the element's profile multiplies a cell, and never above zero.
func (r row) trough(column string) float64 {
	name := r.text("profile")
	return min(r.builder.troughs[name], r.builder.troughs[name+"_"+column[:1]+"load"])
}

// keepsHours says whether a controller or a profile changes the element's power.
func (r row) keepsHours() bool {
	return r.builder.timed[[2]string{r.name, r.index}] || slices.ContainsFunc(profileSuffixes, func(suffix string) bool {
		_, found := r.builder.profiles[r.text("profile")+suffix]
		return found
	})
}

// least is the lowest power that the element has by a cell, and never above zero. A dispatch's limit is not scaled.
func (r row) least(column string) float64 {
	return min(slices.Min(r.scaled(column)), r.dispatched("min_"+column))
}

// most is the highest, and never below zero.
func (r row) most(column string) float64 {
	return max(slices.Max(r.scaled(column)), r.dispatched("max_"+column))
}

// varies says whether a time series or a dispatch can change a cell, or a profile its sign.
func (r row) varies(column string) bool {
	_, timed := r.builder.lows[cellKey{r.name, r.index, column}]
	return timed || r.trough(column) < 0 || r.flag("controllable", false) && (r.has("min_"+column) || r.has("max_"+column))
}

// dispatched is a limit that a dispatch may take the element to, or 0. pandapower's own stand-in for no limit is none.
func (r row) dispatched(column string) float64 {
	const noLimit = 1e6
	if limit := r.numberOr(column, 0); r.flag("controllable", r.name == "gen") && math.Abs(limit) < noLimit {
		return limit
	}
	return 0
}

// scaling is the most by which an element's power is multiplied: by its own column, and by its profile.
func (r row) scaling() float64 {
	name, most := r.text("profile"), 1.0
	for _, suffix := range profileSuffixes {
		most = max(most, math.Abs(r.builder.profiles[name+suffix]))
	}
	return most * r.peak("scaling", 1)
}

// plain takes the wrapping off a saved Python object, which may be a string that holds more JSON.
func (b *builder) plain(value any) any {
	saved, _ := value.(map[string]any)
	inner, isWrapped := saved["_object"]
	if !isWrapped {
		return value
	}
	if text, isText := inner.(string); isText {
		if data := standardJSON(text); b.screen(data) {
			_ = json.Unmarshal(data, &inner) // or it is a plain string
		}
	}
	return inner
}

func (b *builder) attributes(value any) map[string]any {
	attributes, _ := b.plain(value).(map[string]any)
	return attributes
}

// labels reads one index or name, or a list of them.
func (b *builder) labels(value any) (labels []string) {
	value = b.plain(value)
	items, isList := value.([]any)
	if !isList {
		items = []any{value}
	}
	for _, item := range items {
		labels = append(labels, label(b.plain(item)))
	}
	return labels
}

// peaks gives each numeric column of a saved table its value that is furthest from zero.
func (b *builder) peaks(frame any) map[string]float64 { return b.fold(frame, further) }

func (b *builder) fold(frame any, choose func(a, b float64) float64) map[string]float64 {
	table, peaks := b.attributes(frame), map[string]float64{}
	columns := b.labels(table["columns"])
	rows, _ := table["data"].([]any)
	for _, saved := range rows {
		cells, _ := saved.([]any)
		for i, cell := range cells[:min(len(cells), len(columns))] {
			if value, isNumber := cell.(float64); isNumber {
				peaks[columns[i]] = choose(peaks[columns[i]], value)
			}
		}
	}
	return peaks
}

// readSeries finds the peaks of the net's time series: its controllers', and the profiles and load cases of SimBench.
func (b *builder) readSeries() {
	var profiles, cases any
	_, _ = json.Unmarshal(b.take("profiles"), &profiles), json.Unmarshal(b.take("loadcases"), &cases) // most nets have neither
	for _, frame := range b.attributes(profiles) {
		for name, peak := range b.peaks(frame) {
			b.profiles[name] = further(b.profiles[name], peak)
		}
		for name, least := range b.fold(frame, math.Min) {
			b.troughs[name] = min(b.troughs[name], least)
		}
	}
	peaks := b.peaks(cases)
	b.Limits.MaxLoad = min(grid.MostLoad, max(b.Limits.MaxLoad, peaks["pload"], peaks["qload"]))
	b.each("controller", func(r row) {
		if control := b.attributes(r.cell("object")); control["data_source"] == nil {
			// pandapower's own fault study also takes it as the file leaves it.
			b.Note("controllers do not act: taps and outputs are those in the file", r.String())
		} else if !b.follow(control) {
			b.LeaveOut("as it is no table of a load's or a site's power or scaling", "the time series of "+r.String())
		}
		r.moot(r.headings...)
	})
}

// follow records the peaks to which a ConstControl takes its cells, and reports whether it could.
func (b *builder) follow(control map[string]any) bool {
	table, _ := control["element"].(string)
	column, _ := control["variable"].(string)
	indexes, names := b.labels(control["element_index"]), b.labels(control["profile_name"])
	isPower := column == "scaling" || strings.HasSuffix(column, "_mw") || strings.HasSuffix(column, "_mvar")
	if !isPower || len(names) != len(indexes) && len(names) != 1 ||
		!slices.Contains(strings.Fields("load asymmetric_load ward sgen asymmetric_sgen gen storage"), table) {
		return false
	}
	frame := b.attributes(control["data_source"])["df"]
	factor, _ := b.plain(control["scale_factor"]).(float64)
	factor = cmp.Or(factor, 1)
	highs := b.fold(frame, func(high, value float64) float64 { return max(high, value*factor) })
	lows := b.fold(frame, func(low, value float64) float64 { return min(low, value*factor) })
	for i, index := range indexes {
		high, found := highs[names[i%len(names)]]
		if !found {
			return false
		}
		key := cellKey{table, index, column}
		b.highs[key], b.timed[[2]string{table, index}] = max(b.highs[key], high), true
		b.lows[key] = min(b.lows[key], lows[names[i%len(names)]])
	}
	return true
}
