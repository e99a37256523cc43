package api_test

import (
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// administer gives a command, and now and then again, as after an interruption that hid its outcome.
func (w *walker) administer(args ...string) {
	for range 1 + w.IntN(3)/2 {
		status, said := w.main(args...)
		require.Zero(w.t, status, "%v: %s", args, said)
	}
	w.open()
}

// installed lists the nodes of some machines, or of all, that have files.
func (w *walker) installed(machines ...string) (nodes []node.ID) {
	for machine, own := range w.open().Machines {
		if machines == nil || slices.Contains(machines, machine) {
			nodes = append(nodes, own...)
		}
	}
	slices.Sort(nodes)
	return w.withFiles(nodes)
}

// reloadBut goes through the other machines in any order, with pauses.
func (w *walker) reloadBut(absent string) {
	for _, i := range w.Perm(len(w.inv.Machines)) {
		if name := w.inv.Machines[i].Name; name != absent {
			w.reload(w.installed(name)...)
			time.Sleep(time.Duration(w.IntN(4000)) * time.Millisecond)
		}
	}
	w.readTokens()
}

func (w *walker) anyMachine() string { return w.inv.Machines[w.IntN(len(w.inv.Machines))].Name }

// The first machine has the API, and stays. The next two have only agents.
func (w *walker) moveAgents() {
	w.succeed(&w.inv.Machines[1+w.IntN(2)], fmt.Sprint("new-", w.number()))
}

func (w *walker) replaceMachine() {
	dead := &w.inv.Machines[1+w.IntN(len(w.inv.Machines)-1)]
	w.stop(w.installed(dead.Name)...)
	time.Sleep(time.Duration(w.IntN(60)) * time.Second)
	w.succeed(dead, dead.Name)
}

// succeed puts a machine with another host and an empty disk in one's place.
func (w *walker) succeed(m *inventory.Machine, name string) {
	old, disk := m.Name, w.t.TempDir()
	for _, id := range w.installed(old) {
		w.stop(id)
		require.NoError(w.t, os.Rename(filepath.Join(w.data, id.String()), filepath.Join(disk, id.String())))
	}
	w.left = append(w.left, disk)
	m.Name, m.Host = name, fmt.Sprint(strings.TrimSuffix(w.inv.Machines[0].Host, "1"), 10+w.number())
	w.write(w.truth)
	w.administer("deploy", w.planFile, "--grid", filepath.Join(w.scratch, "grid.toml"), "--inventory", filepath.Join(w.scratch, "inventory.toml"), "--out", w.dir)
	status, said := w.main("keys", "revoke", w.dir, old)
	require.Zero(w.t, status, said)
	w.reloadBut(name)
	w.restart(w.installed(name)...)
}

func (w *walker) rebootMachine() {
	nodes := w.installed(w.anyMachine())
	w.stop(nodes...)
	time.Sleep(time.Duration(w.IntN(40)) * time.Second)
	w.restart(nodes...)
}

// rotate takes one step, so that other procedures come between the three.
func (w *walker) rotate() {
	w.administer([][]string{{"keys", "announce", w.dir, "*"}, {"keys", "switch", w.dir}, {"keys", "retire", w.dir}}[w.rotated]...)
	w.rotated = (w.rotated + 1) % 3
	w.reloadBut("")
}

func (w *walker) revoke() {
	w.administer("keys", "revoke", w.dir, w.anyMachine())
	w.reloadBut("")
}

func (w *walker) takeBackup() {
	w.restore = w.archiveWith(filepath.Join(w.scratch, "inventory.toml"), w.left...)
	w.backedUp = upkept{holds: maps.Clone(w.holds), sightings: w.sightings, machines: slices.Clone(w.inv.Machines), rollout: w.open().Rollout}
}

// lose destroys the site and any of the disks, and installs the last backup.
func (w *walker) lose() {
	var survivors []node.ID
	for i, m := range w.inv.Machines {
		if m.Host == w.backedUp.machines[i].Host && w.IntN(2) == 0 {
			survivors = append(survivors, w.open().Machines[m.Name]...)
		}
	}
	w.t.Log("survivors:", survivors)
	w.restore(func(id node.ID) bool { return slices.Contains(survivors, id) })
	w.lost = append(w.lost, w.sightings[len(w.backedUp.sightings):]...)
	w.upkept, w.dir = w.backedUp, filepath.Dir(filepath.Dir(w.folder))
	w.holds, w.inv.Machines = maps.Clone(w.holds), slices.Clone(w.machines)
}

// loseAndRestore also abandons a rollout that was under way, then or at the backup.
func (w *walker) loseAndRestore() {
	w.lose()
	w.write(w.truth)
	w.goBack()
	w.beginAgain()
}

func (w *walker) beginAgain() {
	time.Sleep(10 * time.Second)
	w.beginRestored()
	for zone := range w.plan.Zones {
		w.call("DELETE", w.zonePath(zone)+"/hold?id=lost-log", "") // a zone with most of its disks has none
	}
}

func (w *walker) goBack() {
	running := w.installed()
	w.administer("rollout", "abandon", w.dir, "--api", w.url, "--wait", "30s")
	due := slices.DeleteFunc(w.installed(), func(id node.ID) bool {
		isTransfer := id.Role() == node.RoleSite && w.plan.Sites[id.Index()].Transfer
		return slices.Contains(running, id) && !isTransfer
	})
	w.restart(due...)
}

// changePlan takes a rollout or an amendment to its end, unless something turns it back.
func (w *walker) changePlan() {
	next, planFile, begun := w.propose()
	if !begun {
		return
	}
	to, holding, reversible := w.nextPlan(), w.copyOf(w.planned), true
	var loaded []node.ID
	var words []string
	for r := w.open().Rollout; r != nil; r = w.open().Rollout {
		step := r.Steps[r.Taken]
		w.reportSites()
		w.administer(append([]string{"rollout", "step", w.dir, strconv.Itoa(r.Taken + 1), "--api", w.url, "--wait", "60s"}, words...)...)
		w.stopAndStart(step, to)
		reversible = reversible && step.Action != deploy.ChangeGrid && step.Action != deploy.ChangeSites
		if reversible && w.turnsBack() {
			return
		}
		if step.Action == deploy.LoadRelays {
			for _, id := range step.Nodes {
				w.loadSafely(id, to, holding)
			}
			loaded, reversible = append(loaded, step.Nodes...), false
		}
		midway := !reversible && step.Action != deploy.StartAgents
		knowsNoOther := w.backedUp.rollout == nil || w.backedUp.rollout.Fence == r.Fence
		if words == nil && midway && knowsNoOther && w.IntN(5) == 0 {
			words = w.loseAndResume(next, loaded)
		}
	}
	w.adopt(next, planFile, to)
	if words != nil {
		w.beginAgain()
	}
	w.settle()
	w.takeBackup()
}

func (w *walker) stopAndStart(step deploy.Step, to *plan.Plan) {
	w.t.Log(step.Action)
	switch step.Action {
	case deploy.Withdraw, deploy.StartAgents:
		w.restart(step.Nodes...)
	case deploy.StopAgents:
		w.stop(step.Nodes...)
	case deploy.ChangeGrid:
		w.stop(slices.DeleteFunc(step.Nodes, func(id node.ID) bool { return !deploy.Leaves(to, id) })...)
	case deploy.ChangeSites:
		w.reboot(w.installed()...)
	case deploy.LoadRelays:
	}
}

// loseAndResume restores in a change that can only be finished, and returns what the manual adds to its steps.
func (w *walker) loseAndResume(next *grid.Grid, loaded []node.ID) (words []string) {
	site := slices.Index(w.beginning, w.dir)
	w.lose()
	w.write(next)
	w.stop(loaded...)
	if w.open().Rollout == nil {
		w.beginFenced()
		w.beginning[site] = w.dir
		w.administer(w.beginning...)
	}
	return []string{"--unheard", "r*,a*,s*", "--loaded", strings.ReplaceAll(deploy.Spaced(loaded), " ", ",")}
}

// turnsBack interrupts a change that has loaded no relay, and reports whether that has ended it.
func (w *walker) turnsBack() bool {
	time.Sleep(3 * time.Second)
	if w.IntN(3) == 0 {
		w.t.Log("back up meanwhile")
		w.takeBackup()
	}
	switch w.IntN(5) {
	case 0:
		w.t.Log("abandon")
		w.goBack()
	case 1:
		w.loseAndRestore()
	default:
		return false
	}
	return true
}

// reportSites gives a status to each that runs, since a restart forgets it.
func (w *walker) reportSites() {
	for _, site := range w.plan.Sites {
		if path := "/v1/" + site.Kind() + "s/" + url.PathEscape(site.Name); site.Transfer {
			w.call("DELETE", path+"?wait=100ms", "")
		} else if site.Name != "" {
			w.call("PUT", path+"/status?wait=100ms", `{"connected": false}`)
		}
	}
}
