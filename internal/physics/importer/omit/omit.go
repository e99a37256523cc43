// Package omit lets the user leave out what keeps a model from being read.
package omit

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Flag is how the user gives a List.
const Flag = "--leave-out"

// List names items of a model, in any letter case. A * stands for any text.
type List []string

// Find returns the entry that names an item, or "".
func (l List) Find(item string) string {
	for _, entry := range l {
		if matches(entry, item) {
			return entry
		}
	}
	return ""
}

func matches(entry, item string) bool {
	if !strings.Contains(entry, "*") {
		return strings.EqualFold(entry, item)
	}
	pattern, err := regexp.Compile("(?is)^" + strings.ReplaceAll(regexp.QuoteMeta(entry), `\*`, ".*") + "$")
	return err == nil && pattern.MatchString(item)
}

// obstacle is an error that goes if an item is left out.
type obstacle struct {
	error
	item string
}

func (o obstacle) Error() string { return fmt.Sprintf("%v (%s)", o.error, List{o.item}) }

func (o obstacle) Unwrap() error { return o.error }

// Offer adds to an error the flag that leaves its cause out. With no item, there is none.
func Offer(err error, item string) error {
	if err == nil || item == "" {
		return err
	}
	return obstacle{err, item}
}

// Offered lists what an error, and those within it, offer to leave out.
func Offered(err error) (items List) {
	switch err := err.(type) { //nolint:errorlint // it walks them all
	case obstacle:
		return List{err.item}
	case interface{ Unwrap() error }:
		return Offered(err.Unwrap())
	case interface{ Unwrap() []error }:
		for _, each := range err.Unwrap() {
			items = items.With(Offered(each)...)
		}
	}
	return items
}

// With returns the list with those of some items that it lacks.
func (l List) With(items ...string) List {
	l = slices.Clip(l)
	for _, item := range items {
		if !slices.Contains(l, item) {
			l = append(l, item)
		}
	}
	return l
}

var (
	// unsayable would end an entry, or the quotes round it.
	unsayable = regexp.MustCompile(`[,"'\pC]`)
	plain     = regexp.MustCompile(`^[\w.,-]+$`)
)

// String gives the flag as it can be pasted into a shell.
func (l List) String() string {
	var entries []string
	for _, entry := range l {
		entries = append(entries, unsayable.ReplaceAllString(entry, "*"))
	}
	value := strings.Join(entries, ",")
	if !plain.MatchString(value) {
		value = "'" + value + "'"
	}
	return Flag + " " + value
}
