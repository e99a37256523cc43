package draft

import (
	"fmt"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Plain makes names that look alike the same: accents composed, and spaces ordinary.
func Plain(name string) string { return norm.NFC.String(strings.Join(strings.Fields(name), " ")) }

// Key is equal for names that a list cannot tell apart.
func Key(name string) string { return strings.ToLower(Plain(name)) }

// Unique returns a printable name that nothing else of its kind has, in any letter case.
func (d *Draft) Unique(kind, name string) string {
	name = strings.TrimSpace(strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, name))
	if name == "" {
		name = kind
	}
	key, unique := [2]string{kind, Key(name)}, name
	if earlier := len(d.taken[key]); earlier > 0 {
		unique = d.Unique(kind, fmt.Sprintf("%s~%d", name, earlier+1))
	}
	d.taken[key] = append(d.taken[key], unique)
	d.origins[[2]string{kind, unique}] = d.Reading
	return unique
}

// Twins returns what Unique made of each thing that the model gives this name, live or not.
// A site's further legs are no things of their own.
func (d *Draft) Twins(kind, name string) (twins []string) {
	for _, unique := range d.taken[[2]string{kind, Key(name)}] {
		if kind != "site" || d.LegOf[unique] == "" {
			twins = append(twins, unique)
		}
	}
	return twins
}
