package api_test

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
)

// lostRollout has stopped the agents when all but the relays' nodes are restored from a backup that knows nothing of it.
func lostRollout(t *testing.T, w host.World) (a *amender, beginAgain func() []deploy.Step) {
	a = amending(t, w, withModes)
	g, _ := withModes()
	beginAgain = func() []deploy.Step { return a.beginByHand(g, func(*plan.Plan) {}) }
	restore := a.archive()
	agents := beginAgain()[0].Nodes
	a.next(0, "--wait", "30s")
	a.stop(agents...)
	time.Sleep(3 * time.Second)
	restore(func(id node.ID) bool { return id.Role() == node.RoleRelay })
	a.dir = filepath.Dir(filepath.Dir(a.folder))
	a.beginFenced()
	return a, beginAgain
}

// beginFenced begins zones that may hear no relay, and tells each switch where it stands.
func (a *amender) beginFenced() {
	a.call("PUT", "/v1/begin"+longWait, `{"all": true}`)
	for _, site := range a.plan.Sites {
		if site.Transfer {
			a.call("DELETE", "/v1/"+site.Kind()+"s/"+site.Name+"?wait=100ms", "")
		}
	}
}

func TestARolloutThatARestoreHasLostCanBeFinished(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, beginAgain := lostRollout(t, w)
		for _, step := range beginAgain() {
			a.next(0, "--wait", "30s")
			a.do(step)
			if step.Action == deploy.ChangeSites {
				a.restart(a.open().Machines["yard"]...)
			}
		}
		a.beginFenced()
		a.must("PUT", a.zone+"/mode"+longWait, fastTrip)
	})
}

func TestARolloutThatWasLostAfterChangeSitesCanBeFinished(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, _, begin, _ := withdrawing(t, w)
		restore := a.archive()
		upTo := func(last deploy.Action, more ...string) {
			begin()
			for _, step := range a.open().Rollout.Steps {
				a.next(0, append(more, "--wait", "30s")...)
				a.do(step)
				if step.Action == deploy.ChangeSites {
					a.restart(slices.Concat(a.open().Machines["yard"], a.open().Machines["farm"])...)
				}
				if step.Action == last {
					return
				}
			}
		}
		upTo(deploy.ChangeSites)
		restore(func(id node.ID) bool { return id.Role() != node.RoleAgent })
		a.dir = filepath.Dir(filepath.Dir(a.folder))
		a.beginFenced()
		upTo(deploy.StartAgents, "--unheard", "r*,s*")
		a.beginFenced()
		a.must("PUT", a.zone+"/mode"+longWait, fastTrip)
	})
}

func TestARolloutThatARestoreHasLostCanBeAbandoned(t *testing.T) {
	for name, steps := range map[string]int{"at once": -1, "begun again": 0, "after a step": 1} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				a, beginAgain := lostRollout(t, w)
				var agents []node.ID
				if steps >= 0 {
					agents = beginAgain()[0].Nodes
				}
				if steps > 0 {
					a.next(0, "--wait", "30s")
					a.stop(agents...)
					time.Sleep(3 * time.Second)
				}
				silent := node.Relay(0, 1)
				a.stop(silent)
				require.Contains(t, a.abandon(2), "(r0.1)")
				a.abandon(0, "--unheard", "r0.1")
				a.restart(append(agents, silent)...)
				time.Sleep(5 * time.Second)
				a.beginFenced()
				a.must("PUT", a.zone+"/mode"+longWait, fastTrip)
			})
		})
	}
}

// `abandon` works until the step after the first wave, if every relay shows its old stamp. A relay whose node is silent or
// stopped needs your word again, with `--unheard`.
//
//reference:rollout Going back
func TestAWaveOfWhichNoRelayIsLoadedCanBeAbandoned(t *testing.T) {
	for name, stamped := range map[string]bool{"with stamps": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				a := &amender{scratch: t.TempDir()}
				a.cluster = deployedOn(t, w, utility, func(_ *plan.Plan, used *inventory.Inventory) {
					if a.inv = used; !stamped {
						withoutStamps(used)
					}
				}).run()
				a.dir = filepath.Dir(filepath.Dir(a.folder))
				a.writeNewCTs()
				agents, wave := a.upToAWave()
				var word []string
				if !stamped {
					require.Contains(t, a.abandon(2), "--unheard")
					word = []string{"--unheard", "r*"}
				}
				a.abandon(0, word...)
				a.restart(slices.Concat(agents, wave)...)
				a.awaitHead(true)
			})
		})
	}
}

func TestAWaveOfWhichARelayIsLoadedCannotBeAbandoned(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		a.writeNewCTs()
		older := a.backUp(a.dir)
		_, wave := a.upToAWave()
		a.loadAll(wave)
		time.Sleep(2 * time.Second)
		require.Contains(t, a.abandon(2), "does not show the old plan's stamp")
		older()
		require.Contains(t, a.abandon(2), "does not show the old plan's stamp", "from a folder that knows of no rollout")
	})
}

func TestNoAbandonmentAfterARestoreTakesSilenceForConsent(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, _ := lostRollout(t, w)
		a.stopMachine("yard")
		require.Contains(t, a.abandon(2), "does not hear")
	})
}

// An abandonment that has found every relay on the old plan also frees each transfer that a lost rollout had withdrawn. It goes
// by the clock of the machine that has `site`. If that was behind, mend it and give `abandon` again.
//
//reference:rollout Going back
func TestARolloutThatWasLostAfterWithdrawCanBeAbandoned(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, tie, begin, _ := withdrawing(t, w)
		older := a.backUp(a.dir)
		withdraw := func() {
			older()
			begin()
			time.Sleep(time.Second)
			a.next(0, "--wait", "30s")
			a.restart(tie)
			time.Sleep(time.Second)
		}
		withdraw()
		older()
		a.abandon(0)
		a.restart(tie)
		a.reportSwitches()

		abandoned := a.backUp(a.dir)
		withdraw()
		a.stop(tie)
		abandoned()
		a.abandon(0, "--unchecked")
		_, err := daemon.Open(w, a.member(tie))
		require.ErrorContains(t, err, "was withdrawn", "neither an older abandonment nor an unchecked one frees it")
	})
}
