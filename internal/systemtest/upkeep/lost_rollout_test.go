package upkeep_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/daemon"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// lostRollout has stopped the agents when all but the relays' nodes are restored from a backup that knows nothing of it.
func lostRollout(t *testing.T, w host.World) (a *rig.Amender, beginAgain func() []deploy.Step) {
	a = rig.Amending(t, w, rig.WithModes)
	g, _ := rig.WithModes()
	beginAgain = func() []deploy.Step { return a.BeginByHand(g, func(*plan.Plan) {}) }
	restore := a.Archive()
	agents := beginAgain()[0].Nodes
	a.Next(0, "--wait", "30s")
	a.Stop(agents...)
	time.Sleep(3 * time.Second)
	restore(func(id node.ID) bool { return id.Role() == node.RoleRelay })
	a.Dir = filepath.Dir(filepath.Dir(a.Folder))
	a.BeginFenced()
	return a, beginAgain
}

func TestARolloutThatARestoreHasLostCanBeFinished(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, beginAgain := lostRollout(t, w)
		for _, step := range beginAgain() {
			a.Next(0, "--wait", "30s")
			a.Do(step)
			if step.Action == deploy.ChangeSites {
				a.Restart(a.Open().Machines["yard"]...)
			}
		}
		a.BeginFenced()
		a.Must("PUT", a.Zone+"/mode"+rig.LongWait, rig.FastTrip)
	})
}

func TestARolloutThatWasLostAfterChangeSitesCanBeFinished(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, _, begin, _ := withdrawing(t, w)
		restore := a.Archive()
		upTo := func(last deploy.Action, more ...string) {
			begin()
			for _, step := range a.Open().Rollout.Steps {
				a.Next(0, append(more, "--wait", "30s")...)
				a.Do(step)
				if step.Action == deploy.ChangeSites {
					a.Restart(slices.Concat(a.Open().Machines["yard"], a.Open().Machines["farm"])...)
				}
				if step.Action == last {
					return
				}
			}
		}
		upTo(deploy.ChangeSites)
		restore(func(id node.ID) bool { return id.Role() != node.RoleAgent })
		a.Dir = filepath.Dir(filepath.Dir(a.Folder))
		a.BeginFenced()
		upTo(deploy.StartAgents, "--unheard", "r*,s*")
		a.BeginFenced()
		a.Must("PUT", a.Zone+"/mode"+rig.LongWait, rig.FastTrip)
	})
}

func TestARolloutThatARestoreHasLostCanBeAbandoned(t *testing.T) {
	for name, steps := range map[string]int{"at once": -1, "begun again": 0, "after a step": 1} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				a, beginAgain := lostRollout(t, w)
				var agents []node.ID
				if steps >= 0 {
					agents = beginAgain()[0].Nodes
				}
				if steps > 0 {
					a.Next(0, "--wait", "30s")
					a.Stop(agents...)
					time.Sleep(3 * time.Second)
				}
				silent := node.Relay(0, 1)
				a.Stop(silent)
				require.Contains(t, abandon(a, 2), "(r0.1)")
				abandon(a, 0, "--unheard", "r0.1")
				a.Restart(append(agents, silent)...)
				time.Sleep(5 * time.Second)
				a.BeginFenced()
				a.Must("PUT", a.Zone+"/mode"+rig.LongWait, rig.FastTrip)
			})
		})
	}
}

// `abandon` works until the step after the first wave, if every relay shows its old stamp. A relay whose node is silent or
// stopped needs your word again, with `--unheard`.
func TestAWaveOfWhichNoRelayIsLoadedCanBeAbandoned(t *testing.T) {
	for name, stamped := range map[string]bool{"with stamps": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				a := &rig.Amender{Scratch: t.TempDir()}
				a.Cluster = rig.DeployedOn(t, w, rig.Utility, func(_ *plan.Plan, used *inventory.Inventory) {
					if a.Inv = used; !stamped {
						withoutStamps(used)
					}
				}).Run()
				a.Dir = filepath.Dir(filepath.Dir(a.Folder))
				writeNewCTs(a)
				agents, wave := upToAWave(a)
				var word []string
				if !stamped {
					require.Contains(t, abandon(a, 2), "--unheard")
					word = []string{"--unheard", "r*"}
				}
				abandon(a, 0, word...)
				a.Restart(slices.Concat(agents, wave)...)
				a.AwaitHead(true)
			})
		})
	}
}

func TestAWaveOfWhichARelayIsLoadedCannotBeAbandoned(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		writeNewCTs(a)
		older := a.BackUp(a.Dir)
		_, wave := upToAWave(a)
		loadAll(a, wave)
		time.Sleep(2 * time.Second)
		require.Contains(t, abandon(a, 2), "does not show the old plan's stamp")
		older()
		require.Contains(t, abandon(a, 2), "does not show the old plan's stamp", "from a folder that knows of no rollout")
	})
}

func TestNoAbandonmentAfterARestoreTakesSilenceForConsent(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, _ := lostRollout(t, w)
		a.StopMachine("yard")
		require.Contains(t, abandon(a, 2), "does not hear")
	})
}

// An abandonment that has found every relay on the old plan also frees each transfer that a lost rollout had withdrawn. It goes
// by the clock of the machine that has `site`. If that was behind, mend it and give `abandon` again.
func TestARolloutThatWasLostAfterWithdrawCanBeAbandoned(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, tie, begin, _ := withdrawing(t, w)
		older := a.BackUp(a.Dir)
		withdraw := func() {
			older()
			begin()
			time.Sleep(time.Second)
			a.Next(0, "--wait", "30s")
			a.Restart(tie)
			time.Sleep(time.Second)
		}
		withdraw()
		older()
		abandon(a, 0)
		a.Restart(tie)
		a.ReportSwitches()

		abandoned := a.BackUp(a.Dir)
		withdraw()
		a.Stop(tie)
		abandoned()
		abandon(a, 0, "--unchecked")
		_, err := daemon.Open(w, a.Member(tie))
		require.ErrorContains(t, err, "was withdrawn", "neither an older abandonment nor an unchecked one frees it")
	})
}
