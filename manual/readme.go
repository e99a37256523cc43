package main

import (
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/manual/page"
)

func init() {
	declare("README", "Reference",
		page.Text("These pages are for looking things up. Most of their text is generated from the code. A rule in a table links to the file in which it is a comment."),
		func(w *page.Writer) {
			var lines []string
			for _, p := range pages {
				if p.Name != "README" {
					lines = append(lines, "- ["+p.Title+"]("+p.Name+".md)")
				}
			}
			slices.Sort(lines)
			page.Text(strings.Join(lines, "\n"))(w)
		})
}
