package main

import (
	"embed"

	"github.com/epochrelay/epochrelay/manual/page"
)

// Their links are relative to docs/reference, where they end up.
//
//go:embed text
var passages embed.FS

// prose is the passage manual/text/NAME.txt, which is Markdown.
func prose(name string) page.Block {
	return func(w *page.Writer) {
		text, err := passages.ReadFile("text/" + name + ".txt")
		if err != nil {
			w.Failf("%v", err)
		}
		page.Text(string(text))(w)
	}
}
