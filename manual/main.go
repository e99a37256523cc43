// Command manual writes docs/reference from the code, and the journal's index. Run it in the module's folder.
// Each page is declared in the file of its name.
package main

import (
	"errors"
	"log"
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/manual/page"
)

const folder = "docs/reference"

var pages []page.Page

func declare(name, title string, blocks ...page.Block) {
	pages = append(pages, page.Page{Name: name, Title: title, Blocks: blocks})
}

func main() {
	log.SetFlags(0)
	if _, err := os.Stat(folder); err != nil {
		log.Fatalf("run this in the module's folder: %v", err)
	}
	texts, err := generate(".")
	for name, text := range texts {
		err = errors.Join(err, os.WriteFile(name, []byte(text), 0o644))
	}
	if err != nil {
		log.Fatal(err)
	}
}

// generate gives the text of each generated file, by its path from root.
func generate(root string) (map[string]string, error) {
	rendered, err := page.Render(root, pages)
	index, unindexed := indexJournal(os.DirFS(root))
	texts := map[string]string{journalIndex: index}
	for name, text := range rendered {
		texts[filepath.Join(folder, name+".md")] = text
	}
	return texts, errors.Join(err, unindexed)
}
