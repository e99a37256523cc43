package importer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// resizeLinks alters the given devices too, since the fitting starts again from those.
//
// A fuse of the model's that blows on load, or before a fuse beyond it, gets the smallest K or T link that does not. Above 200 A it
// becomes a relay. Its `in_service` keeps the old link, and every proof says that it must be replaced. This is skipped with `--relays`
// or `--keep-settings`.
//
//reference:import Fitting
func (f *fitter) resizeLinks(given []grid.Relay) {
	if f.options.RelayList != "" || f.options.KeepSettings || !slices.ContainsFunc(f.Relays, isFuse) {
		return
	}
	trial := f.trial(f.Relays)
	if trial == nil {
		return
	}
	links := f.options.Planner.Links(trial)
	for _, tried := range trial.Relays {
		link, isSmall := links[tried.Name]
		if !isSmall {
			continue
		}
		var larger *protection.Settings
		by := "a relay"
		if link != "" {
			larger, _ = link.Settings() // a standard one
			by = string(link)
		}
		for _, list := range [...][]grid.Relay{f.Relays, given} {
			if i := slices.IndexFunc(list, func(r grid.Relay) bool { return r.Line == tried.Line }); i >= 0 {
				list[i].InService, list[i].Fixed = list[i].Fixed, larger
			}
		}
		f.Note("these links blow on load, or before a fuse beyond them, and a plan holds only once they are replaced (--keep-settings keeps them)",
			fmt.Sprintf("%s (%s by %s)", tried.Name, cmp.Or(protection.LinkOf(&tried.Fixed.Phase), "its own"), by))
	}
}
