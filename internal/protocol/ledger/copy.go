package ledger

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// pageSize is about the most text in one page, so that a lossy link seldom loses a datagram of it.
const pageSize = 3 << 10

// Page returns the first notes that a reader lacks, and nil for a reader that has them all.
func (b Book) Page(began uint64, has wire.Mark) (notes Book, page *wire.Page) {
	if has == (wire.Mark{Began: began, Upto: b.Count()}) {
		return nil, nil
	}
	page = new(wire.Page)
	if has.Began == began && has.Upto < b.Count() {
		page.After = has.Upto
	}
	size := 0
	for _, n := range b.Since(page.After) {
		if size >= pageSize {
			break
		}
		size += len(n.By) + len(n.Reason) + len(n.ID) + len(n.Lifter.By) + len(n.Lifter.Reason)
		notes, page.Upto = append(notes, n), n.Changed()
	}
	for _, n := range b.Standing() {
		page.Standing = append(page.Standing, n.Placed)
	}
	return notes, page
}

// Copy is a reader's copy of a zone's book, made from the pages in its views.
type Copy struct {
	wire.Mark
	Book Book
}

// Take takes in the page of a leader's view, if it follows on. It reports whether the copy is then as the view's epoch has it.
func (c *Copy) Take(view *wire.View) (whole bool) {
	if view.Began != c.Began || view.Count < c.Upto {
		*c = Copy{Mark: wire.Mark{Began: view.Began}}
	}
	if p := view.Page; p != nil && p.After <= c.Upto && c.Upto < p.Upto {
		c.Book = c.Book.With(Book(view.Notes).Since(c.Upto)...).where(func(n wire.Note) bool {
			return !n.Stands() || slices.Contains(p.Standing, n.Placed)
		})
		c.Upto = p.Upto
	}
	return c.Upto == view.Count
}
