package cyme

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// neighbour is another file of an export, in the folder of a network file.
type neighbour struct {
	name   string
	tables map[string][]*row
}

var (
	kindWord = regexp.MustCompile(`(network|equipment|load)s?`)
	spacing  = regexp.MustCompile(`[ ._-]+`)
)

// labelOf is what a file's name says of its export, such as "north" for north_load.txt.
func labelOf(name string) string {
	name = strings.ToLower(strings.TrimSuffix(name, filepath.Ext(name)))
	return strings.TrimSpace(spacing.ReplaceAllString(kindWord.ReplaceAllString(name, " "), " "))
}

// beside reads the other files of exports in a network's folder: those that are named like it, or else the rest.
func (e *export) beside(network string, alike bool) (found []neighbour, err error) {
	folder, own := filepath.Dir(network), filepath.Base(network)
	entries, err := os.ReadDir(folder)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name, path := entry.Name(), filepath.Join(folder, entry.Name())
		if name == own || !strings.EqualFold(filepath.Ext(name), ".txt") || (labelOf(name) == labelOf(own)) != alike || !Is(path) {
			continue
		}
		tables, err := e.parse(path)
		if err != nil {
			return nil, err
		}
		found = append(found, neighbour{name, tables})
	}
	return found, nil
}

// join adds the one file beside the network's that has any of some tables, of which the first is the chief.
//
// If a folder holds several exports, name each one's files alike, as `north_network.txt`, `north_equipment.txt` and
// `north_load.txt`. They may share an `equipment.txt`. A file that may be another export's is never read, and a note names any that is
// read though it is named otherwise.
//
//reference:cyme What is read
func (e *export) join(network, kind string, headings ...string) error {
	isOfKind := func(tables map[string][]*row) bool {
		return slices.ContainsFunc(headings, func(heading string) bool { return tables[heading] != nil })
	}
	if len(e.tables[headings[0]]) > 0 {
		return nil
	}
	for _, alike := range [...]bool{true, false} {
		if !alike && isOfKind(e.tables) {
			return nil
		}
		all, err := e.beside(network, alike)
		if err != nil {
			return err
		}
		found := slices.DeleteFunc(slices.Clone(all), func(n neighbour) bool {
			return !isOfKind(n.tables) || n.isNetwork() || !alike && n.mayBeAnothers(filepath.Base(network), kind, all)
		})
		if len(found) > 1 {
			return fmt.Errorf("%s: both %s and %s could be its %s file; put each export in a folder of its own", network, found[0].name, found[1].name, kind)
		} else if len(found) == 0 {
			continue
		}
		for heading, rows := range found[0].tables {
			e.tables[heading] = append(e.tables[heading], rows...)
		}
		if !alike {
			e.guessed = append(e.guessed, found[0].name)
		}
		return nil
	}
	return fmt.Errorf("%s: the export's %s file must be in the same folder, and named alike", network, kind)
}

func (n neighbour) isNetwork() bool { return n.tables["SECTION"] != nil }

// mayBeAnothers says whether a file that is not named like a network's may belong to another export. Only equipment is shared.
func (n neighbour) mayBeAnothers(network, kind string, all []neighbour) bool {
	isLabelled := func(name string) bool { return kindWord.MatchString(strings.ToLower(name)) && labelOf(name) != "" }
	if kind == "load" && isLabelled(network) && isLabelled(n.name) {
		return true
	}
	isShared := kind != "load" && labelOf(n.name) == ""
	return slices.ContainsFunc(all, func(other neighbour) bool { return other.isNetwork() && (!isShared || labelOf(other.name) == "") })
}
