package files

import (
	"bytes"
	"fmt"
)

// Limits on the structure of TOML and JSON. A parser spends tens of bytes on each value, so they
// are counted before it is given any.
const (
	maxDepth = 64
	// maxValues is for a statement of TOML.
	maxValues = 500_000
	maxLines  = 20_000_000
)

// shape is what a text holds outside its strings and comments. A statement ends with a line that
// leaves no bracket open.
type shape struct {
	depth, braces, values, mostInStatement int
	// deepestAt and largestAt are offsets.
	deepestAt, largestAt int
}

func measure(text []byte) (s shape) {
	depth, inStatement := 0, 0
	for i := 0; i < len(text); i++ {
		switch c := text[i]; c {
		case '"', '\'':
			i = stringEnd(text, i)
		case '#':
			for i+1 < len(text) && text[i+1] != '\n' {
				i++
			}
		case '\n':
			if depth == 0 {
				inStatement = 0
			}
		case ']', '}':
			depth = max(depth-1, 0)
		case '[', '{', ',', '.':
			if c == '{' {
				s.braces++
			}
			if c == '[' || c == '{' {
				if depth++; depth > s.depth {
					s.depth, s.deepestAt = depth, i
				}
			}
			if c != '.' { // it joins the parts of a key, and also of a number
				s.values++
			}
			if inStatement++; inStatement > s.mostInStatement {
				s.mostInStatement, s.largestAt = inStatement, i
			}
		}
	}
	return s
}

// stringEnd returns the offset of the last quote of the string that starts at an offset.
func stringEnd(text []byte, start int) int {
	quote, triple := text[start], start+2 < len(text) && text[start+1] == text[start] && text[start+2] == text[start]
	i := start + 1
	if triple {
		i += 2
	}
	for ; i < len(text); i++ {
		switch {
		case text[i] == '\\' && quote == '"':
			i++
		case !triple && (text[i] == quote || text[i] == '\n'):
			return i
		case triple && bytes.HasPrefix(text[i:], text[start:start+3]):
			for i+1 < len(text) && text[i+1] == quote {
				i++
			}
			return i
		}
	}
	return len(text)
}

var errDeep = fmt.Errorf("brackets are nested deeper than the limit of %d", maxDepth)

func lineAt(text []byte, offset int) int { return 1 + bytes.Count(text[:offset], []byte("\n")) }
