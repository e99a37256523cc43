package draft

import (
	"errors"
	"fmt"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
)

// Origin is the place of an element in a model's files, and the item that leaves it out, if one does.
type Origin struct{ Place, Item string }

// Omits says whether the user leaves an item out, and then has the grid name it.
func (d *Draft) Omits(supplied Supplied, item string) bool {
	entry := supplied.LeaveOut.Find(item)
	if entry != "" && !d.omitted[item] {
		d.omitted[item] = true
		d.Applies(omit.Flag, entry)
		d.LeaveOut("as "+omit.Flag+" asks", item)
	}
	return entry != ""
}

// StatedLoad is the item for the power that loads state, in a model that scales them down.
const StatedLoad = "stated-load"

// TakesStatedLoad says whether a load that the model scales down counts at its stated power too.
func (d *Draft) TakesStatedLoad(supplied Supplied) bool {
	const what = "the power that loads state, where the model scales it down"
	switch {
	case supplied.Snapshot || d.Omits(supplied, StatedLoad):
	case !supplied.Overloaded:
		d.HasStatedLoad = true
	case !d.omitted[what]:
		d.omitted[what] = true
		d.LeaveOut("as the network cannot carry it", what)
	}
	return d.HasStatedLoad
}

// Located gives each error that names an entry of the grid the place that the entry came from, or else the model's path.
func (d *Draft) Located(path string, err error) error {
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		var all []error
		for _, each := range joined.Unwrap() {
			all = append(all, d.Located(path, each))
		}
		return errors.Join(all...)
	}
	if err == nil {
		return nil
	}
	entry, isEntry := errors.AsType[*grid.EntryError](err)
	if !isEntry || d.origins[[2]string{entry.Table, entry.Name}] == nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	origin := d.origins[[2]string{entry.Table, entry.Name}]
	err = fmt.Errorf("%s: %w", origin.Place, err)
	if entry.Table == "bus" || errors.Is(err, grid.ErrCollapsed) { // the cause may lie anywhere
		return err
	}
	return omit.Offer(err, origin.Item)
}
