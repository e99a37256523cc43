package makers

import (
	"cmp"
	"embed"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
)

//go:embed templates/*.toml
var shipped embed.FS

// Shipped names the templates that are built in.
//
// `sel-351r` and `sel-651r` are for those recloser controls at 60 Hz. They name no setting for the stamp, the heartbeat, direction,
// the longest time or the count of fast shots, which depend on your logic.
//
//reference:settings The built-in templates
const Shipped = "sel-351r, sel-651r"

// ShippedText returns a built-in template as it is written.
//
// The names in `sel-351r` come from public pages of the SEL-351P's and SEL-351A's manuals, and from third parties' programs. Those
// in `sel-651r` come from a third party's notes, and its units are assumed to be those of other SEL relays. The curve codes C1 to
// C4, and the forms of a listing, are partly from memory.
//
//reference:settings The built-in templates
func ShippedText(name string) (string, error) {
	text, err := shipped.ReadFile("templates/" + strings.ToLower(name) + ".toml")
	if err != nil {
		return "", fmt.Errorf("%q is none of the built-in templates: %s", name, Shipped)
	}
	return string(text), nil
}

// template gives a maker's names and units.
type template struct {
	// Version must be 1.
	Version int `toml:"version"`
	// Hz is the frequency, for values in cycles.
	Hz float64 `toml:"hz"`
	// Off is what turns an element, a stage or a reclosure off, such as "OFF".
	Off string `toml:"off"`
	// Words has the maker's word for each of the plan's, such as `u3 = "U3"`.
	Words map[string]string `toml:"words"`
	// Settings has an entry for each of the maker's settings.
	Settings []setting `toml:"setting"`

	name string
	// mapped has the quantities that some setting takes.
	mapped map[string]bool
}

type setting struct {
	// Name is the maker's name for it.
	Name string `toml:"name"`
	// Value is the plan's name for it, such as "phase.pickup_a".
	Value string `toml:"value"`
	// Fixed is a constant, as text, in place of a value. If With names one of the plan's values, the constant is entered only where that
	// is on.
	Fixed string `toml:"fixed"`
	With  string `toml:"with"`
	// Unit is "primary A" or "secondary A" for a current, and "s", "ms" or "cycles" for a time. The default is the first.
	Unit string `toml:"unit"`
	// Off replaces the template's word for off.
	Off string `toml:"off"`
	// Min and Max bound what the relay takes, in that unit, and Step is its step.
	Min  float64 `toml:"min"`
	Max  float64 `toml:"max"`
	Step float64 `toml:"step"`
	// Per is "group" for a value of the whole relay that this make has in each group, or "relay" for a constant that is entered once.
	Per string `toml:"per"`
}

const (
	perRelay, perGroup = "relay", "group"
	off                = "off"
)

func readTemplate(name string) (*template, error) {
	text, err := ShippedText(name)
	if strings.ContainsAny(name, "./") {
		text, err = files.ReadText(name)
	}
	if err != nil {
		return nil, err
	}
	t := &template{name: name, mapped: map[string]bool{}}
	if err := files.DecodeTOML(name, text, t); err != nil {
		return nil, err
	}
	if t.Version != 1 || len(t.Settings) == 0 {
		return nil, fmt.Errorf("%s: a template needs version = 1 and at least one setting", name)
	}
	for _, s := range t.Settings {
		t.mapped[s.Value] = true
	}
	var problems []error
	named := map[string]bool{}
	for i := range t.Settings {
		s := &t.Settings[i]
		err := t.complete(s)
		if named[fold(s.Name)] {
			err = errors.New("another setting has that name")
		}
		named[fold(s.Name)] = true
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: setting %d, %q: %w", name, i+1, s.Name, err))
		}
	}
	return t, errors.Join(problems...)
}

// complete checks a setting, and fills in what it leaves out.
func (t *template) complete(s *setting) error {
	units, usual := unitsOf(s.Value), perGroup
	if isWide(s.Value) {
		usual = perRelay
	}
	s.Unit, s.Per = cmp.Or(s.Unit, units[0]), cmp.Or(s.Per, usual)
	element, isBackstop := strings.CutSuffix(s.Value, "backstop_s")
	isStageDelay := isBackstop && t.mapped[element+"backstop_a"]
	if isSwitch(s.Value) && !isStageDelay {
		s.Off = cmp.Or(s.Off, t.Off, off)
	}
	hidesAnother := isQuantity(fold(s.Name)) && fold(s.Name) != s.Value
	isRange := s.Min >= 0 && s.Step >= 0 && (s.Max == 0 || s.Max >= s.Min)
	switch source := cmp.Or(s.Value, s.With); {
	case fold(s.Name) == "" || hidesAnother:
		return errors.New("it needs a name, and not that of another of the plan's values")
	case (s.Value == "") == (s.Fixed == ""), s.Value != "" && s.With != "":
		return errors.New("give either value, or fixed and perhaps with")
	case source != "" && !isQuantity(source):
		return fmt.Errorf("a plan has no value %q; its values are such as phase.pickup_a, ground.tms and open1_s", source)
	case !slices.Contains(units, s.Unit):
		return fmt.Errorf("its unit must be one of %q, not %q", units, s.Unit)
	case s.Unit == "cycles" && t.Hz != 50 && t.Hz != 60:
		return errors.New("cycles need hz = 50 or hz = 60 at the top of the template")
	case s.Per != perGroup && s.Per != perRelay:
		return fmt.Errorf("per must be %s or %s", perGroup, perRelay)
	case s.Per == perRelay && source != "" && !isWide(source):
		return fmt.Errorf("%s differs between groups, so it cannot be set once for the relay", source)
	case !isRange:
		return errors.New("min and step must be 0 or more, and max no less than min")
	}
	return nil
}

// unitsOf lists those in which a quantity can be given. The first is the plan's.
func unitsOf(quantity string) []string {
	switch {
	case strings.HasSuffix(quantity, "_a"):
		return []string{"primary A", "secondary A"}
	case strings.HasSuffix(quantity, "_s"):
		return []string{"s", "ms", "cycles"}
	}
	return []string{""}
}

func fold(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// Templates has a template for each relay type, and under "" that of all others. With none, a relay has the plan's own names.
type Templates map[string]*template

// ReadTemplates takes choices such as sel-651r, mine.toml or pole-top=mine.toml.
func ReadTemplates(choices []string, relays []Relay) (Templates, error) {
	templates := Templates{}
	for _, choice := range choices {
		kind, name, typed := strings.Cut(choice, "=")
		if !typed {
			kind, name = "", choice
		}
		switch {
		case templates[kind] != nil:
			return nil, fmt.Errorf("%s: those relays have the template %s already", choice, templates[kind].name)
		case typed && !slices.ContainsFunc(relays, func(r Relay) bool { return r.wired.Spec().Name == kind }):
			return nil, fmt.Errorf("%s: no relay is of the type %q", choice, kind)
		}
		t, err := readTemplate(name)
		if err != nil {
			return nil, err
		}
		templates[kind] = t
	}
	return templates, nil
}

func (t Templates) of(r Relay) *template { return cmp.Or(t[r.wired.Spec().Name], t[""], &template{}) }
