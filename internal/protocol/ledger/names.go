package ledger

import "github.com/epochrelay/epochrelay/internal/protocol/wire"

// disclaim marks the names that would pass for checked ones, in notes from before any name was checked.
func (b Book) disclaim() {
	for i := range b {
		for _, who := range []*wire.Author{&b[i].Author, &b[i].Lifter} {
			if who.IsPerson() {
				who.By = wire.Unchecked + who.By
			}
		}
	}
}
