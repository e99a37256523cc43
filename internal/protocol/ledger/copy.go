package ledger

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Page returns the first notes that a reader lacks, with about so much text, and nil for a reader that has them all.
func (b Book) Page(began uint64, has wire.Mark, room int) (notes Book, page *wire.Page) {
	if has == (wire.Mark{Began: began, Upto: b.Count()}) {
		return nil, nil
	}
	page = new(wire.Page)
	if has.Began == began && has.Upto < b.Count() {
		page.After = has.Upto
	}
	for _, n := range b.Since(page.After) {
		if room -= len(n.By) + len(n.Reason) + len(n.ID) + len(n.Mode) + len(n.Zones) + len(n.Lifter.By) + len(n.Lifter.Reason); room < 0 && notes != nil {
			break
		}
		notes, page.Upto = append(notes, n), n.Changed()
	}
	for _, n := range b.Lasting() {
		page.Standing = append(page.Standing, n.Placed)
	}
	return notes, page
}

// Copy is a reader's copy of a zone's book, made from the pages in its views.
type Copy struct {
	wire.Mark
	Book Book
	// Forked is set once the log has turned out to have other holds under the same numbers, until the reader clears it.
	Forked bool
}

// Print tells the holds in force from those of a log that was put back, and has counted as far again. It is never 0.
func (b Book) Print() (sum uint32) {
	for i := range b {
		if n := &b[i]; n.Lasts() {
			sum += crc32.ChecksumIEEE(fmt.Append(nil, n.Placed, n.Subject, n.Index, n.At, n.ID))
		}
	}
	return sum
}

// Take takes in the page of a leader's view, if it follows on. It reports whether the copy is then as the view's epoch has it.
func (c *Copy) Take(view *wire.View) (whole bool) {
	if view.Began != c.Began || view.Count < c.Upto {
		*c = Copy{Mark: wire.Mark{Began: view.Began}}
	}
	if p := view.Page; p != nil && p.After <= c.Upto && c.Upto < p.Upto {
		c.Book = c.Book.With(Book(view.Notes).Since(c.Upto)...).where(func(n wire.Note) bool {
			return !n.Lasts() || slices.Contains(p.Standing, n.Placed)
		})
		c.Upto = p.Upto
	}
	if c.Upto == view.Count && view.Print != c.Book.Print() && !c.Forked {
		*c = Copy{Mark: wire.Mark{Began: view.Began}, Forked: true}
	}
	return c.Upto == view.Count
}
