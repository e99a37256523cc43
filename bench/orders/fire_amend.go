package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// head is the first relay of the amended substation.
func (s *fireSeason) head() *grid.Relay {
	return &s.grid.Relays[slices.IndexFunc(s.grid.Relays, func(r grid.Relay) bool { return r.Feeder == s.amended[0] })]
}

func (s *fireSeason) addSite() {
	s.grid.Sites = append(s.grid.Sites, grid.Site{
		Name: "school-solar", Kind: grid.Solar, Bus: s.grid.Lines[s.head().Line].To, KVA: 50, KV: 12.47, Control: grid.Nameplate, LimitPU: grid.InverterLimitPU,
	})
}

func (s *fireSeason) changeCTs() { s.head().CTRatio *= 1.25 }

var mustBeInNormal = regexp.MustCompile(`Must be in normal: (.*)\.`)

// amend changes the grid, and takes the steps that epochrelay amend lists.
func (s *fireSeason) amend(what string, change func()) action {
	return func(ctx context.Context) error {
		began, out := time.Now(), filepath.Join(s.dir, fmt.Sprint("amendment-", len(s.plans)))
		change()
		if err := s.grid.WriteFile(s.gridFile()); err != nil {
			return err
		}
		said, err := s.output(ctx, "amend", s.site(), "--grid", s.gridFile(), "--inventory", s.inventoryFile(), "--out", out)
		if err != nil {
			return err
		}
		var waived []string
		if found := mustBeInNormal.FindSubmatch(said); found != nil {
			waived = strings.Split(string(found[1]), ", ")
			err = s.insist(ctx, append([]string{"mode", plan.Normal, "--for-rollout", "--id", filepath.Base(out), "--by", engineer}, waived...)...)
		}
		next, unplanned := plan.Load(filepath.Join(out, "plan.jsonl.gz"))
		if err := errors.Join(err, unplanned); err != nil {
			return err
		}
		if err := s.takeSteps(ctx, next); err != nil {
			return err
		}
		stayed, err := s.checkStayed(began, waived)
		s.note("Amended for %s in %.0f s: %d feeders stayed in fast trip, %d waived.", what, time.Since(began).Seconds(), stayed, len(waived))
		return err
	}
}

const engineer = "Edith"

func (s *fireSeason) takeSteps(ctx context.Context, next *plan.Plan) error {
	site, err := deploy.Open(s.site())
	if err != nil {
		return err
	}
	for i, step := range site.Rollout.Steps {
		actions := []action{func(ctx context.Context) error {
			return s.command(ctx, "rollout", "step", s.site(), fmt.Sprint(i+1), "--wait", "1m")
		}}
		switch step.Action {
		case deploy.LoadRelays:
			actions = append(actions, s.load(next, step.Nodes))
		case deploy.ChangeSites:
			s.plan, s.plans = next, append(s.plans, planFrom{time.Now(), next})
			actions = append(actions, s.reload(step.Nodes), s.restartAPIs)
		case deploy.StartAgents:
			actions = append(actions, s.reload(step.Nodes), s.placeTies(s.amended), s.awaitModes, s.awaitOrders)
		case deploy.Withdraw, deploy.StopAgents:
			actions = append(actions, s.reload(step.Nodes))
		case deploy.ChangeGrid:
		}
		if err := inTurn("", actions...).do(ctx); err != nil {
			return fmt.Errorf("%s: %w", step.Action, err)
		}
	}
	return nil
}

// reload is for the machines of some nodes. They run from the deployment's own folders, so nothing is copied first.
func (s *fireSeason) reload(nodes []node.ID) action {
	return func(ctx context.Context) error {
		site, err := deploy.Open(s.site())
		if err != nil {
			return err
		}
		var machines errgroup.Group
		for m := range centres + s.yards {
			if slices.ContainsFunc(nodes, func(id node.ID) bool { return slices.Contains(site.Machines[machine(m)], id) }) {
				machines.Go(func() error { return s.command(ctx, "reload", s.socket(m)) })
			}
		}
		return machines.Wait()
	}
}

func (s *fireSeason) restartAPIs(context.Context) (err error) {
	for m := range s.apis {
		s.kill(process{m, "api"})
		err = errors.Join(err, s.startAPI(m))
	}
	return err
}

// load does what a technician would with the maker's tool.
func (s *fireSeason) load(next *plan.Plan, nodes []node.ID) action {
	return func(context.Context) error {
		for _, zone := range next.Zones {
			for r := range zone.Relays {
				if slices.Contains(nodes, node.Relay(zone.Index, r)) {
					s.devices[zone.Relays[r].Name].Access(func(device *model.Relay) { device.Load(emulate.SpecFor(relay.SpecOf(zone, r))) })
				}
			}
		}
		return nil
	}
}

// checkStayed counts the feeders that were in fast trip at a time, and had no waiver. None of their relays may have moved since.
func (s *fireSeason) checkStayed(from time.Time, waived []string) (stayed int, err error) {
	logs, err := s.readLogs()
	for _, zone := range s.planAt(from).Zones {
		if slices.Contains(waived, zone.Name) || logs.off(zone, plan.FastTrip, from, from) != nil {
			continue
		}
		if moved := logs.off(zone, plan.FastTrip, from, time.Now()); moved != nil {
			return 0, fmt.Errorf("%v left fast trip with no waiver", moved)
		}
		stayed++
	}
	return stayed, err
}
