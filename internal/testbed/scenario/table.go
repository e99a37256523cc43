package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// table reads the keys of one TOML table. It keeps the first error, so that a caller can
// read every key and look once.
type table struct {
	// place starts each message, as in "[grid] ".
	place  string
	values map[string]any
	known  []string
	err    error
}

func (t *table) fail(key, format string, args ...any) {
	if t.err == nil {
		t.err = fmt.Errorf("%s%s: %s", t.place, key, fmt.Sprintf(format, args...))
	}
}

func (t *table) has(key string) bool { return t.values[key] != nil }

func (t *table) require(keys ...string) {
	for _, key := range keys {
		if !t.has(key) {
			t.fail(key, "is missing")
		}
	}
}

// close returns the first error. A key that nobody asked for comes first: it is most
// likely the misspelling of one that is missing.
func (t *table) close() error {
	for _, key := range slices.Sorted(maps.Keys(t.values)) {
		if !slices.Contains(t.known, key) {
			return fmt.Errorf("%s%s: unknown key; the keys here are %s", t.place, key, strings.Join(t.known, ", "))
		}
	}
	return t.err
}

// typed returns a key's value, and whether it is there and has the type that want describes.
func typed[T any](t *table, key, want string) (T, bool) {
	t.known = append(t.known, key)
	value, ok := t.values[key].(T)
	if !ok && t.has(key) {
		t.fail(key, "must be %s, not %s", want, describe(t.values[key]))
	}
	return value, ok
}

func describe(value any) string {
	switch value.(type) {
	case string:
		return fmt.Sprintf("the text %q", value)
	case map[string]any:
		return "a table"
	case []any:
		return "a list"
	}
	return fmt.Sprint(value)
}

func (t *table) text(key string) string {
	value, _ := typed[string](t, key, "text in quotes")
	return value
}

func (t *table) flag(key string) bool {
	value, _ := typed[bool](t, key, "true or false")
	return value
}

func choice[T ~string](t *table, key string, choices ...T) T {
	value := T(t.text(key))
	if t.has(key) && !slices.Contains(choices, value) {
		t.fail(key, "%q is not one of %q", value, choices)
	}
	return value
}

func (t *table) whole(key string, least, most int64) int {
	value, ok := typed[int64](t, key, "a whole number")
	if ok && (value < least || value > most) {
		t.fail(key, "must be from %d to %d, not %d", least, most, value)
	}
	return int(value)
}

func (t *table) seed() uint64 { return uint64(t.whole("seed", 0, math.MaxInt64)) }

func (t *table) number(key string, least, most float64) float64 {
	if whole, ok := t.values[key].(int64); ok {
		t.values[key] = float64(whole)
	}
	value, ok := typed[float64](t, key, "a number")
	if ok && (math.IsNaN(value) || value < least || value > most) {
		t.fail(key, "must be from %v to %v, not %v", least, most, value)
	}
	return value
}

func (t *table) share(key string) float64 { return t.number(key, 0, 1) }

// shareOrFlag reads a share, for which true stands for all and false for none.
func (t *table) shareOrFlag(key string) float64 {
	if _, isFlag := t.values[key].(bool); !isFlag {
		return t.share(key)
	}
	if t.flag(key) {
		return 1
	}
	return 0
}

func (t *table) duration(key string, least, most time.Duration) time.Duration {
	const want = `a duration in quotes, such as "20s" or "2ms"`
	text, ok := typed[string](t, key, want)
	if !ok {
		return 0
	}
	value, err := time.ParseDuration(text)
	if err != nil {
		t.fail(key, "must be %s, not %q", want, text)
	} else if value < least || value > most {
		t.fail(key, "must be from %v to %v, not %v", least, most, value)
	}
	return value
}

// child returns the table under a key, empty if there is none.
func (t *table) child(key string) *table {
	values, _ := typed[map[string]any](t, key, "a table, written ["+key+"]")
	return &table{place: "[" + key + "] ", values: values}
}

// given returns a key's value, or nil if it is left out.
func given[T any](t *table, key string, value T) *T {
	if !t.has(key) {
		return nil
	}
	return &value
}
