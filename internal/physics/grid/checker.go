package grid

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// EntryError is a mistake in one entry of a grid.
type EntryError struct {
	Table, Name string
	cause       error
}

// EntryErrorf formats its cause as fmt.Errorf does.
func EntryErrorf(table, name, format string, args ...any) error {
	return &EntryError{table, name, fmt.Errorf(format, args...)}
}

func (e *EntryError) Error() string { return fmt.Sprintf("[[%s]] %q: %v", e.Table, e.Name, e.cause) }

func (e *EntryError) Unwrap() error { return e.cause }

// ErrCollapsed is the cause of a load's getting too little of its voltage at peak.
var ErrCollapsed = errors.New("either its supply is overloaded, or a unit is wrong: check kw, kvar and leg_kv, and each length_km and kva that supplies it")

// checker keeps the first mistake, with the entry and the key that it lies in.
type checker struct {
	table, name string
	seen        map[string]bool
	err         error
}

// start moves to an entry, whose name must be new in its table.
func (c *checker) start(table, name string) {
	if table != c.table {
		c.seen = map[string]bool{}
	}
	c.table, c.name = table, name
	c.need(name != "", "name", "is missing")
	c.need(!c.seen[name], "name", "is used twice")
	c.seen[name] = true
}

func (c *checker) need(holds bool, key, cause string) {
	switch {
	case holds || c.err != nil:
	case c.table == "":
		c.err = fmt.Errorf("%s: %s", key, cause)
	default:
		c.err = EntryErrorf(c.table, c.name, "%s: %s", key, cause)
	}
}

// needf is need with a cause to format.
func (c *checker) needf(holds bool, key, format string, args ...any) {
	if !holds {
		c.need(false, key, fmt.Sprintf(format, args...))
	}
}

// passes takes an error that starts with its key.
func (c *checker) passes(err error) {
	if err != nil {
		key, cause, _ := strings.Cut(err.Error(), ": ")
		c.need(false, key, cause)
	}
}

// given says of some keys whether an entry has them.
type given map[string]bool

func (c *checker) unused(kind string, keys given) {
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		c.need(!keys[key], key, "does not apply to "+kind)
	}
}

func (c *checker) lasting(key string, value, least, most time.Duration) {
	c.needf(value >= least && value <= most, key, "must be from %v to %v, not %v", least, most, value)
}

// largest keeps every product of a few values finite.
const largest = 1e15

func (c *checker) within(key string, value, least, most float64) {
	if !(value >= least && value <= most) {
		c.need(false, key, fmt.Sprintf("must be from %g to %g, not %g", least, most, value))
	}
}

func (c *checker) finite(key string, value float64) { c.within(key, value, -largest, largest) }

func (c *checker) notNegative(key string, value float64) { c.within(key, value, 0, largest) }

func (c *checker) positive(key string, value float64) {
	c.need(value > 0, key, "must be given, and above 0")
	c.within(key, value, 1/largest, largest)
}

// impedance checks a resistance and a reactance, which must not both be zero.
func (c *checker) impedance(rKey, xKey string, r, x float64) {
	c.notNegative(rKey, r)
	c.finite(xKey, x)
	c.need(math.Hypot(r, x) >= 1/largest, xKey, "must be given, since no impedance can be 0")
}

func (c *checker) index(key string, index, count int) bool {
	c.need(index >= 0 && index < count, key, "refers to nothing")
	return c.err == nil
}

func (c *checker) oneOf(key, value string, allowed ...string) {
	if !slices.Contains(allowed, value) {
		c.need(false, key, fmt.Sprintf("must be one of %q, not %q", allowed, value))
	}
}

func (c *checker) nodes(key string, nodes []Node) {
	for i, node := range nodes {
		c.need(node >= Ground && node <= LastNode, key, "nodes are 0 (ground), 1 to 3 (phases) and 4 to 15 (neutrals)")
		c.need(!slices.Contains(nodes[:i], node), key, "names a node twice")
	}
}

func (c *checker) legs(legs []Leg) {
	c.need(len(legs) > 0, "legs", "is missing")
	for _, leg := range legs {
		c.nodes("legs", leg[:])
	}
}
