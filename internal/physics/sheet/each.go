package sheet

import "errors"

// Each reads every row and then ends the table as Done does. It returns the first problem of each
// row that has one, up to a screenful, so that a list can be mended in one go.
func (t *Table) Each(read func(Row)) error {
	const mostProblems = 10
	var problems []error
	for _, row := range t.Rows {
		if read(row); t.err != nil {
			problems, t.err = append(problems, t.err), nil
		}
		if len(problems) == mostProblems {
			break
		}
	}
	t.err = errors.Join(problems...)
	return t.Done()
}
