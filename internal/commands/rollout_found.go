package commands

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/ready"
	"github.com/epochrelay/epochrelay/internal/planning/makers"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// readBack is what was found in the relays that a step has loaded. No pass is ever stored, so none can outlive its plan or its wave.
type readBack struct{ paths, choices []string }

func (b *readBack) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&b.paths, "found", nil, "a `file` or folder, as for settings compare, of what was read from the relays since the last step; a match stands for --loaded")
	templateFlag(cmd, &b.choices)
}

// loaded lists the relays of the last step that have since been found to hold the new plan. It refuses the next step for any relay that was
// found to differ, unless its wave is yet to come, and for a name that the plan lacks.
func (b *readBack) loaded(cmd *cobra.Command, d *deploy.Deployment) ([]node.ID, error) {
	if len(b.paths) == 0 {
		return nil, nil
	}
	p, planErr := d.NextPlan()
	g, gridErr := d.NextGrid()
	stepped, timeErr := d.Changed()
	found, foundErr := makers.ReadFound(b.paths)
	if err := errors.Join(planErr, gridErr, timeErr, foundErr); err != nil {
		return nil, err
	}
	relays := makers.Relays(p, g)
	templates, err := makers.ReadTemplates(b.choices, relays)
	if err != nil {
		return nil, err
	}
	strangers := found.Strangers(relays)
	wave := map[string]node.ID{}
	for id, loading := range d.Rollout.Loadings {
		if loading.Step > d.Rollout.Taken {
			delete(found, loading.Name)
		} else if loading.Step == d.Rollout.Taken && found[loading.Name] != nil {
			wave[loading.Name] = id
		}
	}
	relays = slices.DeleteFunc(relays, func(r makers.Relay) bool { return found[r.Name] == nil })
	c, err := templates.Compare(relays, found, false)
	if err != nil {
		return nil, err
	}
	noteUncompared(cmd, c)
	var causes []string
	for _, name := range slices.Sorted(maps.Keys(wave)) {
		if err := found.ReadBetween(name, stepped, time.Now()); err != nil {
			causes = append(causes, err.Error())
		}
	}
	for _, difference := range slices.Concat(strangers, c.Differences) {
		causes = append(causes, difference.String())
	}
	if causes != nil {
		return nil, &ready.TooEarly{Step: d.Rollout.Taken + 1, Causes: causes}
	}
	return slices.Collect(maps.Values(wave)), nil
}
