package page

import (
	"errors"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// notesFolder has PAGE.txt, with the facts that belong to no one declaration. Each list there is under its section's heading.
const notesFolder = "manual/notes"

// notes finds the list that ends each section.
func (s *source) notes() (map[place]string, error) {
	names, err := filepath.Glob(filepath.Join(s.root, notesFolder, "*.txt"))
	lists := map[place]string{}
	for _, name := range names {
		text, unread := os.ReadFile(name)
		err = errors.Join(err, unread)
		for part := range strings.SplitSeq(strings.TrimPrefix(string(text), "## "), "\n## ") {
			heading, list, _ := strings.Cut(part, "\n")
			lists[place{strings.TrimSuffix(filepath.Base(name), ".txt"), heading}] += list
		}
	}
	return lists, err
}

func (p place) notesFile() string { return path.Join(notesFolder, p.page+".txt") }
