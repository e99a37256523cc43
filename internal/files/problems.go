package files

import (
	"errors"
	"fmt"
	"slices"
)

const mostProblems = 200

// Problems collects the errors of an input's records, so that it can be mended in one go.
type Problems []error

// Add records an error, unless it is nil or is there already.
func (p *Problems) Add(err error) {
	if err != nil && !p.Full() && !slices.ContainsFunc(*p, func(old error) bool { return old.Error() == err.Error() }) {
		*p = append(*p, err)
	}
}

// Full says that nobody would read more.
func (p *Problems) Full() bool { return len(*p) >= mostProblems }

// Err has a line for each, or is nil.
func (p *Problems) Err() error {
	if p.Full() {
		return fmt.Errorf("%w\nthese are the first %d errors, and there may be more", errors.Join(*p...), mostProblems)
	}
	return errors.Join(*p...)
}
