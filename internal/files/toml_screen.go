package files

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// The decoder compares each key with all that are in force, and reads the whole text again for each
// that is unknown. So a text is screened first, in one pass that stops at the first fault.
const (
	maxKeys = 5000
	// maxComparisons is for keys in force beyond usualKeys, which no file of ours has.
	maxComparisons = 200_000_000
	usualKeys      = 500
	// What is decoded may take slackBytes, and growth times the size of its text.
	slackBytes = 64 << 20
	growth     = 2
	// What an untyped table and an untyped value take.
	mapBytes, anyBytes = 350, 32
)

// place is a path of keys, and the type that is decoded there.
type place struct {
	path   string
	goType reflect.Type
	within map[string]*place
	// widest is the most keys that one value here has held.
	widest int
	// table is the last in which the key was given.
	table int
}

type screen struct {
	places, keys, inForce, comparisons, bytes, tables int
	// offset is that of the latest key.
	offset int
}

// screenTOML refuses unknown keys and what is past a limit. Syntax is left to the decoder.
func screenTOML(path string, text []byte, into reflect.Type) error {
	switch s := measure(text); {
	case s.depth > maxDepth:
		return fmt.Errorf("%s:%d: %w", path, lineAt(text, s.deepestAt), errDeep)
	case s.mostInStatement > maxValues:
		return fmt.Errorf("%s:%d: one key has more than the limit of %d values", path, lineAt(text, s.largestAt), maxValues)
	case lineAt(text, len(text)) > maxLines:
		return fmt.Errorf("%s: more than the limit of %d lines", path, maxLines)
	}
	var parser unstable.Parser
	s, root := screen{tables: 1}, &place{goType: into}
	table, number := root, s.tables
	for parser.Reset(text); parser.NextExpression(); {
		var err error
		if node := parser.Expression(); node.Kind == unstable.KeyValue {
			err = s.statement(table, number, node)
		} else if table, err = s.follow(root, node); err == nil {
			number = s.open(table)
		}
		s.comparisons += max(0, s.places+s.inForce-usualKeys)
		switch {
		case err != nil:
		case s.comparisons > maxComparisons:
			err = errors.New("too many tables follow too many different keys; write long lists as [[tables]]")
		case s.bytes > slackBytes+growth*len(text):
			err = fmt.Errorf("the tables would take more than the limit of %d MiB of memory", (slackBytes+growth*len(text))>>20)
		}
		if err != nil {
			return fmt.Errorf("%s:%d: %w", path, lineAt(text, s.offset), err)
		}
	}
	return nil
}

func (s *screen) statement(table *place, number int, node *unstable.Node) error {
	s.keys = 0
	at, err := s.pair(table, number, node)
	if err == nil && s.keys > at.widest {
		s.inForce, at.widest = s.inForce+s.keys-at.widest, s.keys
	}
	return err
}

// open counts a new table, and returns its number.
func (s *screen) open(at *place) int {
	if t := element(at.goType); t.Kind() == reflect.Struct {
		s.bytes += int(t.Size())
	} else {
		s.bytes += mapBytes
	}
	s.tables++
	return s.tables
}

func (s *screen) pair(table *place, number int, node *unstable.Node) (*place, error) {
	at, err := s.follow(table, node)
	if err != nil {
		return nil, err
	}
	if at.table == number {
		return nil, fmt.Errorf("%s: given twice", at.path)
	}
	at.table = number
	return at, s.value(at, node.Value())
}

func (s *screen) value(at *place, node *unstable.Node) (err error) {
	if at.goType.Kind() == reflect.Interface {
		s.bytes += anyBytes
	}
	if node.Kind != unstable.InlineTable && node.Kind != unstable.Array {
		return nil
	}
	number := 0
	if node.Kind == unstable.InlineTable {
		number = s.open(at)
	}
	for children := node.Children(); err == nil && children.Next(); {
		if node.Kind == unstable.InlineTable {
			s.keys++
			_, err = s.pair(at, number, children.Node())
		} else {
			s.bytes += 8
			err = s.value(at, children.Node())
		}
	}
	return err
}

// follow goes down a node's dotted key.
func (s *screen) follow(at *place, node *unstable.Node) (*place, error) {
	for parts, depth := node.Key(), 1; parts.Next(); depth++ {
		name := parts.Node().Data
		s.offset = int(parts.Node().Raw.Offset)
		next := at.within[string(name)]
		if next == nil && element(at.goType).Kind() == reflect.Struct { // the decoder matches fields in any case
			name = bytes.ToLower(name)
			next = at.within[string(name)]
		}
		if next == nil {
			next = &place{path: strings.TrimPrefix(fmt.Sprintf("%s.%.60s", at.path, parts.Node().Data), "."), goType: member(at.goType, string(name))}
			switch s.places++; {
			case next.goType == nil:
				return nil, fmt.Errorf("%s: unknown key", next.path)
			case depth > maxDepth:
				return nil, fmt.Errorf("a key has more than the limit of %d parts", maxDepth)
			case s.places > maxKeys:
				return nil, fmt.Errorf("%s: more than the limit of %d different keys", next.path, maxKeys)
			case at.within == nil:
				at.within = map[string]*place{}
			}
			at.within[string(name)] = next
		}
		at = next
	}
	return at, nil
}

// element looks through pointers and lists.
func element(t reflect.Type) reflect.Type {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice || t.Kind() == reflect.Array {
		t = t.Elem()
	}
	return t
}

// member returns the type that a key of a table is decoded into, or nil.
func member(table reflect.Type, key string) reflect.Type {
	switch table = element(table); table.Kind() {
	case reflect.Map:
		return table.Elem()
	case reflect.Struct:
	default:
		return table // it is untyped, or the decoder will say that it is no table
	}
	var promoted reflect.Type
	for field := range table.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		switch {
		case name == "" && field.Anonymous && element(field.Type).Kind() == reflect.Struct:
			if promoted == nil {
				promoted = member(field.Type, key)
			}
		case name != "-" && field.IsExported() && (strings.EqualFold(name, key) || name == "" && strings.EqualFold(field.Name, key)):
			return field.Type
		}
	}
	return promoted
}
