package page

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	identifier = regexp.MustCompile("`[^`]*`|\\w+") // a span of code is matched so that it is left alone
	opening    = regexp.MustCompile(`^(\w+)\s+(?:is\s+|are\s+|(?:checks|shows|holds|says)\s+that\s+)?(\S)`)
)

// withoutSubject turns "Name is the ..." into "The ...".
func withoutSubject(comment, subject string) string {
	match := opening.FindStringSubmatch(comment)
	if match == nil || match[1] != subject {
		return comment
	}
	return strings.ToUpper(match[2]) + comment[len(match[0]):]
}

// entry is a field or a constant, which Go calls name and a user calls word.
type entry struct{ name, word, kind, comment string }

// described is a row: the entries that share a comment.
type described struct {
	words, kinds []string
	text         string
}

// describe groups entries by comment. One that has none shares the nearest that names it.
func (w *Writer) describe(of string, entries, shown []entry) []described {
	owners := map[string][]entry{}
	for _, e := range shown {
		if owner, found := describer(entries, e); found {
			owners[owner.name] = append(owners[owner.name], e)
		} else {
			w.Failf("%s: %s (%s) has no doc comment, and no other names it", of, e.name, e.word)
		}
	}
	var rows []described
	for _, owner := range entries {
		group := owners[owner.name]
		if delete(owners, owner.name); group == nil {
			continue
		}
		row := described{text: owner.comment}
		for _, e := range group {
			row.words, row.kinds = append(row.words, strings.Fields(e.word)...), append(row.kinds, e.kind)
		}
		if len(group) == 1 && !strings.HasPrefix(row.text, owner.name+" and ") {
			if text := withoutSubject(row.text, group[0].name); text != row.text {
				row.text, group = text, nil
			}
		}
		row.text = inUsersWords(row.text, group, entries)
		rows = append(rows, row)
	}
	return rows
}

func describer(entries []entry, e entry) (entry, bool) {
	if e.comment != "" {
		return e, true
	}
	for _, other := range slices.Backward(entries[:slices.Index(entries, e)]) {
		if slices.Contains(identifier.FindAllString(other.comment, -1), e.name) {
			return other, true
		}
	}
	return e, false
}

// inUsersWords replaces Go's names. A name such as For is also English, so one that is not the
// comment's own subject is replaced only where English would not have a capital.
func inUsersWords(comment string, subjects, entries []entry) string {
	var text strings.Builder
	end := 0
	for _, span := range identifier.FindAllStringIndex(comment, -1) {
		name, before := comment[span[0]:span[1]], strings.TrimSpace(comment[:span[0]])
		is := func(e entry) bool { return e.name == name }
		at := slices.IndexFunc(entries, is)
		if at < 0 {
			continue
		}
		opens := before == "" || strings.HasSuffix(before, ".")
		acronym := name == strings.ToUpper(name)
		goOnly := !acronym && (strings.ContainsFunc(name[1:], unicode.IsUpper) || !opens && unicode.IsUpper(rune(name[0])))
		if goOnly || slices.ContainsFunc(subjects, is) {
			text.WriteString(comment[end:span[0]] + Code(entries[at].word))
			end, subjects = span[1], slices.DeleteFunc(subjects, is)
		}
	}
	return text.String() + comment[end:]
}
