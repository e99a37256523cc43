package page

import "slices"

// Sorted is a Section whose marked rows are in alphabetical order, for rows that start with a number or a name.
func Sorted(heading string, blocks ...Block) Block {
	return func(w *Writer) {
		slices.SortFunc(w.marks[place{w.page, heading}], slices.Compare)
		Section(heading, blocks...)(w)
	}
}
