package search

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// This file cuts a failing scenario down to the few events that it needs.

// table is one of a scenario file's.
type table = map[string]any

// shrinker holds the smallest scenario so far that fails.
type shrinker struct {
	// head is all but the events.
	head   table
	events []table
	fails  func(text string) bool
}

// Shrink returns a scenario that still fails, with no event that it can do without, and with the plainest
// values that it finds. The run keeps its length, since a zone needs its healed phase to be judged.
func Shrink(text string, fails func(text string) bool) (string, error) {
	s := &shrinker{fails: fails}
	if err := files.DecodeTOML(ScenarioFile, text, &s.head); err != nil {
		return "", err
	}
	listed, _ := s.head["event"].([]any)
	delete(s.head, "event")
	for i, item := range listed {
		event, _ := item.(table)
		// Without this, dropping an event would change what all the later ones draw.
		s.events = append(s.events, with(event, "draw", cmp.Or[any](event["draw"], int64(i+1))))
	}
	for before := ""; before != s.text(s.events); {
		before = s.text(s.events)
		s.dropEvents()
		s.simplifyEvents()
	}
	s.adopt(slices.SortedStableFunc(slices.Values(s.events), func(a, b table) int { return cmp.Compare(duration(a["at"]), duration(b["at"])) }))
	return s.text(s.events), nil
}

// adopt takes other events if the scenario fails with them too.
func (s *shrinker) adopt(events []table) bool {
	if !s.fails(s.text(events)) {
		return false
	}
	s.events = events
	return true
}

// dropEvents tries to drop runs of events: long ones first, and from the end, since nothing after a breach matters.
func (s *shrinker) dropEvents() {
	for size := (len(s.events) + 1) / 2; size > 0; size /= 2 {
		for end := len(s.events); end > 0; end -= size {
			s.adopt(slices.Concat(s.events[:max(0, end-size)], s.events[end:]))
		}
	}
}

func (s *shrinker) simplifyEvents() {
	for i := range s.events {
		for _, key := range keysOf(s.events[i]) {
			for _, value := range plainer(key, s.events[i][key]) {
				events := slices.Clone(s.events)
				if events[i] = with(events[i], key, value); s.adopt(events) {
					break
				}
			}
		}
	}
}

// plainer lists the values to try for a key, the plainest first. Nil leaves the key out.
func plainer(key string, value any) (values []any) {
	switch key {
	case "kind", "target", "on", "wait", "rate", "fraction", "name":
		return nil
	case "at", "for", "lag":
		exact := duration(value)
		for _, unit := range []time.Duration{time.Second, 100 * time.Millisecond, time.Millisecond} {
			if exact.Round(unit) == exact {
				break
			}
			if rounded := exact.Round(unit); rounded > 0 || key != "for" {
				values = append(values, rounded.String())
			}
		}
		return values
	}
	return []any{nil}
}

func with(t table, key string, value any) table {
	changed := table{}
	maps.Copy(changed, t)
	if changed[key] = value; value == nil {
		delete(changed, key)
	}
	return changed
}

func duration(value any) time.Duration {
	text, _ := value.(string)
	d, _ := time.ParseDuration(text) // playing the scenario gives any error
	return d
}

// text writes a scenario with a line for each event.
func (s *shrinker) text(events []table) string {
	var text strings.Builder
	for _, key := range keysOf(s.head) {
		fmt.Fprintf(&text, "%s = %s\n", key, inline(s.head[key]))
	}
	text.WriteString("event = [\n")
	for _, event := range events {
		fmt.Fprintf(&text, "  %s,\n", inline(event))
	}
	return text.String() + "]\n"
}

func inline(value any) string {
	switch v := value.(type) {
	case table:
		var fields []string
		for _, key := range keysOf(v) {
			fields = append(fields, key+" = "+inline(v[key]))
		}
		return "{" + strings.Join(fields, ", ") + "}"
	case []any:
		var items []string
		for _, item := range v {
			items = append(items, inline(item))
		}
		return "[" + strings.Join(items, ", ") + "]"
	case string:
		return fmt.Sprintf("%q", v)
	}
	return fmt.Sprint(value)
}

// keysOf puts first the keys that a reader looks for first.
func keysOf(t table) []string {
	leading := []string{"at", "kind", "name", "seed", "duration", "target", "for", "on", "wait", "lag"}
	rank := func(key string) uint { return uint(slices.Index(leading, key)) } // the others come last
	return slices.SortedFunc(maps.Keys(t), func(a, b string) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a, b)) })
}

// breachName finds that of an invariant, as in "Undone: ...".
var breachName = regexp.MustCompile(`\b[A-Z][a-z]+:`)

// Symptom names the first thing that went wrong in a run, without its particulars. It is empty if nothing did.
func Symptom(r *report.Report, err error) string {
	if err != nil {
		if strings.HasPrefix(err.Error(), ScenarioFile) {
			return "a bad scenario"
		}
		return "a failed run"
	}
	finding, first := firstBreach(r)
	return strings.TrimSpace(finding + " " + breachName.FindString(first.What))
}

func firstBreach(r *report.Report) (finding string, first report.Violation) {
	for _, f := range r.Findings() {
		if f.Violations > 0 && (finding == "" || f.Examples[0].AtS < first.AtS) {
			finding, first = f.Name, f.Examples[0]
		}
	}
	return finding, first
}
