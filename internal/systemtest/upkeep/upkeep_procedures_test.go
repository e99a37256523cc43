package upkeep_test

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
		status, said := w.Main(args...)
		require.Zero(w.T, status, "%v: %s", args, said)
	}
	w.Open()
}

// installed lists the nodes of some machines, or of all, that have files.
func (w *walker) installed(machines ...string) (nodes []node.ID) {
	for machine, own := range w.Open().Machines {
		if machines == nil || slices.Contains(machines, machine) {
			nodes = append(nodes, own...)
		}
	}
	slices.Sort(nodes)
	return w.withFiles(nodes)
}

// reloadBut goes through the other machines in any order, with pauses.
func (w *walker) reloadBut(absent string) {
	for _, i := range w.Perm(len(w.Inv.Machines)) {
		if name := w.Inv.Machines[i].Name; name != absent {
			w.Reload(w.installed(name)...)
			time.Sleep(time.Duration(w.IntN(4000)) * time.Millisecond)
		}
	}
	w.ReadTokens()
}

func (w *walker) anyMachine() string { return w.Inv.Machines[w.IntN(len(w.Inv.Machines))].Name }

// The first machine has the API, and stays. The next two have only agents.
func (w *walker) moveAgents() {
	w.succeed(&w.Inv.Machines[1+w.IntN(2)], fmt.Sprint("new-", w.number()))
}

func (w *walker) replaceMachine() {
	dead := &w.Inv.Machines[1+w.IntN(len(w.Inv.Machines)-1)]
	w.Stop(w.installed(dead.Name)...)
	time.Sleep(time.Duration(w.IntN(60)) * time.Second)
	w.succeed(dead, dead.Name)
}

// succeed puts a machine with another host and an empty disk in one's place.
func (w *walker) succeed(m *inventory.Machine, name string) {
	old, disk := m.Name, w.T.TempDir()
	for _, id := range w.installed(old) {
		w.Stop(id)
		require.NoError(w.T, os.Rename(filepath.Join(w.Data, id.String()), filepath.Join(disk, id.String())))
	}
	w.left = append(w.left, disk)
	m.Name, m.Host = name, fmt.Sprint(strings.TrimSuffix(w.Inv.Machines[0].Host, "1"), 10+w.number())
	w.Write(w.truth)
	w.administer("deploy", w.planFile, "--grid", filepath.Join(w.Scratch, "grid.toml"), "--inventory", filepath.Join(w.Scratch, "inventory.toml"), "--out", w.Dir)
	status, said := w.Main("keys", "revoke", w.Dir, old)
	require.Zero(w.T, status, said)
	w.reloadBut(name)
	w.Restart(w.installed(name)...)
}

func (w *walker) rebootMachine() {
	nodes := w.installed(w.anyMachine())
	w.Stop(nodes...)
	time.Sleep(time.Duration(w.IntN(40)) * time.Second)
	w.Restart(nodes...)
}

// rotate takes one step, so that other procedures come between the three.
func (w *walker) rotate() {
	w.administer([][]string{{"keys", "announce", w.Dir, "*"}, {"keys", "switch", w.Dir}, {"keys", "retire", w.Dir}}[w.rotated]...)
	w.rotated = (w.rotated + 1) % 3
	w.reloadBut("")
}

func (w *walker) revoke() {
	w.administer("keys", "revoke", w.Dir, w.anyMachine())
	w.reloadBut("")
}

func (w *walker) takeBackup() {
	w.restore = w.ArchiveWith(filepath.Join(w.Scratch, "inventory.toml"), w.left...)
	w.backedUp = upkept{holds: maps.Clone(w.holds), sightings: w.sightings, machines: slices.Clone(w.Inv.Machines), rollout: w.Open().Rollout}
}

// lose destroys the site and any of the disks, and installs the last backup.
func (w *walker) lose() {
	var survivors []node.ID
	for i, m := range w.Inv.Machines {
		if m.Host == w.backedUp.machines[i].Host && w.IntN(2) == 0 {
			survivors = append(survivors, w.Open().Machines[m.Name]...)
		}
	}
	w.T.Log("survivors:", survivors)
	w.restore(func(id node.ID) bool { return slices.Contains(survivors, id) })
	w.lost = append(w.lost, w.sightings[len(w.backedUp.sightings):]...)
	w.upkept, w.Dir = w.backedUp, filepath.Dir(filepath.Dir(w.Folder))
	w.holds, w.Inv.Machines = maps.Clone(w.holds), slices.Clone(w.machines)
}

// loseAndRestore also abandons a rollout that was under way, then or at the backup.
func (w *walker) loseAndRestore() {
	w.lose()
	w.Write(w.truth)
	w.goBack()
	w.beginAgain()
}

func (w *walker) beginAgain() {
	time.Sleep(10 * time.Second)
	w.BeginRestored()
	for zone := range w.Plan.Zones {
		w.Call("DELETE", w.ZonePath(zone)+"/hold?id=lost-log", "") // a zone with most of its disks has none
	}
}

func (w *walker) goBack() {
	running := w.installed()
	w.administer("rollout", "abandon", w.Dir, "--api", w.URL, "--wait", "30s")
	due := slices.DeleteFunc(w.installed(), func(id node.ID) bool {
		isTransfer := id.Role() == node.RoleSite && w.Plan.Sites[id.Index()].Transfer
		return slices.Contains(running, id) && !isTransfer
	})
	w.Restart(due...)
}

// changePlan takes a rollout or an amendment to its end, unless something turns it back.
func (w *walker) changePlan() {
	next, planFile, begun := w.propose()
	if !begun {
		return
	}
	to, holding, reversible := w.NextPlan(), w.copyOf(w.planned), true
	var loaded []node.ID
	var words []string
	for r := w.Open().Rollout; r != nil; r = w.Open().Rollout {
		step := r.Steps[r.Taken]
		w.reportSites()
		w.administer(append([]string{"rollout", "step", w.Dir, strconv.Itoa(r.Taken + 1), "--api", w.URL, "--wait", "60s"}, words...)...)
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
	w.T.Log(step.Action)
	switch step.Action {
	case deploy.Withdraw, deploy.StartAgents:
		w.Restart(step.Nodes...)
	case deploy.StopAgents:
		w.Stop(step.Nodes...)
	case deploy.ChangeGrid:
		w.Stop(slices.DeleteFunc(step.Nodes, func(id node.ID) bool { return !deploy.Leaves(to, id) })...)
	case deploy.ChangeSites:
		w.reboot(w.installed()...)
	case deploy.LoadRelays:
	}
}

// loseAndResume restores in a change that can only be finished, and returns what the manual adds to its steps.
func (w *walker) loseAndResume(next *grid.Grid, loaded []node.ID) (words []string) {
	site := slices.Index(w.beginning, w.Dir)
	w.lose()
	w.Write(next)
	w.Stop(loaded...)
	if w.Open().Rollout == nil {
		w.BeginFenced()
		w.beginning[site] = w.Dir
		w.administer(w.beginning...)
	}
	return []string{"--unheard", "r*,a*,s*", "--loaded", strings.ReplaceAll(deploy.Spaced(loaded), " ", ",")}
}

// turnsBack interrupts a change that has loaded no relay, and reports whether that has ended it.
func (w *walker) turnsBack() bool {
	time.Sleep(3 * time.Second)
	if w.IntN(3) == 0 {
		w.T.Log("back up meanwhile")
		w.takeBackup()
	}
	switch w.IntN(5) {
	case 0:
		w.T.Log("abandon")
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
	for _, site := range w.Plan.Sites {
		if path := "/v1/" + site.Kind() + "s/" + url.PathEscape(site.Name); site.Transfer {
			w.Call("DELETE", path+"?wait=100ms", "")
		} else if site.Name != "" {
			w.Call("PUT", path+"/status?wait=100ms", `{"connected": false}`)
		}
	}
}
