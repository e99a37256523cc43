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

// loaded lists the relays of the last step that have since been found to hold the new plan. It refuses the next step for any other that was found.
func (b *readBack) loaded(cmd *cobra.Command, d *deploy.Deployment) ([]node.ID, error) {
	wave := map[string]node.ID{}
	for id, loading := range d.Rollout.Loadings {
		if loading.Step == d.Rollout.Taken {
			wave[loading.Name] = id
		}
	}
	if len(b.paths) == 0 || len(wave) == 0 {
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
	maps.DeleteFunc(wave, func(name string, _ node.ID) bool { return found[name] == nil })
	relays = slices.DeleteFunc(relays, func(r makers.Relay) bool {
		_, isRead := wave[r.Name]
		return !isRead
	})
	c, err := templates.Compare(relays, found, false)
	if err != nil {
		return nil, err
	}
	noteUncompared(cmd, c)
	var causes []string
	for _, r := range relays {
		if err := found.ReadBetween(r.Name, stepped, time.Now()); err != nil {
			causes = append(causes, err.Error())
		}
	}
	for _, difference := range c.Differences {
		causes = append(causes, difference.String())
	}
	if causes != nil {
		return nil, &ready.TooEarly{Step: d.Rollout.Taken + 1, Causes: causes}
	}
	return slices.Collect(maps.Values(wave)), nil
}
