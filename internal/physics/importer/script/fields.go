package script

import "strings"

// field is `name=text`, or a bare text that goes by position.
type field struct {
	name, text string
	// comma is set if a comma, and no space, parts it from the next.
	comma bool
}

// split cuts a line into fields. Spaces and commas separate them; any brackets or quotes hold one
// together, to the end of the line if they are not closed; ! and // start a comment.
func split(line string) (fields []field) {
	for {
		line = strings.TrimLeft(line, " \t,")
		if line == "" || isComment(line) {
			return fields
		}
		var f field
		f.text, line = token(line)
		if rest, named := strings.CutPrefix(strings.TrimLeft(line, " \t"), "="); named {
			f.name = strings.ToLower(f.text)
			f.text, line = token(strings.TrimLeft(rest, " \t"))
		}
		f.comma = len(line) > 1 && line[0] == ',' && line[1] != ' ' && line[1] != '\t'
		fields = append(fields, f)
	}
}

func isComment(text string) bool {
	return strings.HasPrefix(text, "!") || strings.HasPrefix(text, "//")
}

func token(line string) (text, rest string) {
	if line == "" {
		return "", ""
	}
	if quote := strings.IndexByte(`("'[{`, line[0]); quote >= 0 {
		text, rest, _ = strings.Cut(line[1:], `)"']}`[quote:quote+1])
		return text, rest
	}
	for i := range len(line) {
		if c := line[i]; c == ' ' || c == '\t' || c == ',' || c == '=' || isComment(line[i:]) {
			return line[:i], line[i:]
		}
	}
	return line, ""
}

// expand returns the index of the name that word spells in full or, failing that, of the first that it
// begins; or -1. So the order of a list of names is part of the format.
func expand(word string, names []string) int {
	first := -1
	for i, name := range names {
		if name == word {
			return i
		}
		if first < 0 && word != "" && strings.HasPrefix(name, word) {
			first = i
		}
	}
	return first
}
