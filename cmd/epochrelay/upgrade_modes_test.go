package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/loopback"
)

// claimSampleHosts waits its turn for the sample's own addresses, since a pass names that of its device.
func claimSampleHosts(t *testing.T, hosts string) string {
	block, err := loopback.ClaimAt(hosts)
	for errors.Is(err, syscall.EADDRINUSE) {
		time.Sleep(time.Second)
		block, err = loopback.ClaimAt(hosts)
	}
	require.NoError(t, err)
	t.Cleanup(block.Close)
	return block.Prefix
}

// keepInPlace makes the unpacked disks pass for those that were written. An upgrade copies none, and a copy is distrusted.
func (u *upgrade) keepInPlace() {
	for _, folder := range u.glob("disks/a*") {
		store, state, err := disk.Open(folder)
		require.NoError(u.t, err)
		require.NoError(u.t, errors.Join(store.Write(state), store.Close()))
	}
	for _, facts := range u.glob("disks/*/memory-*/facts.json") {
		var folder syscall.Stat_t
		require.NoError(u.t, syscall.Stat(filepath.Dir(facts), &folder))
		u.edit(facts, regexp.MustCompile(`"inode":\d+`).FindString(u.read(facts)), fmt.Sprint(`"inode":`, folder.Ino))
	}
}

// shown is what the earlier version showed of a zone, just before it was stopped.
func (u *upgrade) shown(zone string) (z shownZone) {
	require.NoError(u.t, json.Unmarshal([]byte(u.read(u.path("shown/"+zone+".json"))), &z))
	return z
}

func (z shownZone) groups() (groups, defaults []int) {
	for _, relay := range z.Relays {
		groups, defaults = append(groups, relay.Group), append(defaults, relay.Default)
	}
	return groups, defaults
}

// awaitMode waits for a zone to be in a mode, with every relay on its group and none a person's.
func (u *upgrade) awaitMode(zone, mode string, want []int) shownZone {
	z := u.await(zone, func(z shownZone) bool {
		groups, _ := z.groups()
		return z.Mode == mode && slices.Equal(groups, want)
	})
	for _, relay := range z.Relays {
		require.False(u.t, relay.Local)
	}
	return z
}

// TestADeploymentOfF9ef0a8IsUpgraded follows the changelog. The sample is the five-machine example on two feeders with fast trip, every
// leased relay commissioned. It was stopped with F1 on lease and F2 in fast trip. Of its three holds, one was given an id.
//
// **Whole deployments** are kept as earlier versions left them, with their disks. Tests upgrade them as the changelog says.
func TestADeploymentOfF9ef0a8IsUpgraded(t *testing.T) {
	sweeptest.Long(t)
	t.Parallel()
	u := unpack(t, "f9ef0a8", claimSampleHosts(t, sampleHosts))
	u.keepInPlace()
	defer u.stop("*")
	u.requireCarriedOver()
	require.Empty(t, u.glob("disks/r*/memory-*/facts.json"))
	u.requireObeying("--id crew-7")
}

// TestADeploymentOf253d071IsUpgraded follows the changelog, on a sample like f9ef0a8's. Its holds had no ids.
func TestADeploymentOf253d071IsUpgraded(t *testing.T) {
	t.Parallel()
	u := unpack(t, "253d071", claimSampleHosts(t, "127.201.8."))
	u.keepInPlace()
	defer u.stop("*")
	key := u.read(u.path("site/keys/r0.0.key"))
	u.edit(u.path("inventory.toml"), `pulse = "coil:0"`, "pulse = 'coil:0'\ndirect = true")
	u.command("deploy ./plan/plan.jsonl.gz --out ./site --grid ./grid.toml --inventory ./inventory.toml").exits(0)
	require.Equal(t, key, u.read(u.path("site/machines/yard/r0.0.key")))
	for _, shown := range u.glob("shown/*.json") {
		u.edit(shown, `"by": "Ada"`, `"id": "db87e74a", "by": "Ada"`)
		u.edit(shown, `"by": "Bo"`, `"id": "8fbb6626", "by": "Bo"`)
	}
	u.requireCarriedOver()
	u.command("ctl $API release relay F1.R4 --by Ada" + patiently()).exits(0)
	require.Contains(t, string(u.shown("F1").Holds), "db87e74a", "nothing shows that nobody was at the relay before the upgrade")
	u.requireObeying("--id db87e74a")
}

// loadAsShown starts the relays, with some zones' on the groups that were shown. A relay keeps a mode's default while its gateway is stopped.
func (u *upgrade) loadAsShown(zones ...string) {
	knobs := u.load()
	for _, zone := range zones {
		groups, _ := u.shown(zone).groups()
		for i, group := range groups {
			name := fmt.Sprint(map[string]string{"F1": "r0.", "F2": "r1."}[zone], i)
			_, err := fmt.Fprintf(knobs[name], "panel %d\nlocal off\n", group)
			require.NoError(u.t, err)
			u.running["device-"+name].await("msg=remote")
		}
	}
}

// requireCarriedOver compares the logs, modes, holds, passes and records with what the earlier version showed.
func (u *upgrade) requireCarriedOver() {
	t := u.t
	_, normal := u.shown("F1").groups()
	fastTrip, _ := u.shown("F2").groups()
	u.loadAsShown("F2")

	// It runs on the earlier version's disks, then on what this one has made of them, and then with a process for each machine.
	restart := func() { u.restart("[arso]*") }
	for _, start := range []func(){restart, restart, func() { u.serve("plan") }} {
		start()
		for zone, groups := range map[string][]int{"F1": normal, "F2": fastTrip} {
			before := u.shown(zone)
			after := u.awaitMode(zone, before.Mode, groups)
			require.Greater(t, after.Epoch, before.Epoch)
			require.Less(t, after.Epoch, before.Epoch+1000, "the log goes on, and is not begun again")
			require.JSONEq(t, string(before.Holds), string(after.Holds))
			for i, relay := range before.Relays {
				require.Equal(t, relay.Commissioning == "passed", after.Relays[i].Commissioning == "void", "%s: %+v", zone, after.Relays[i])
			}
			u.requireRecord(zone+".R1", "answers/"+zone+".R1")
		}
	}
}

// requireObeying ends Ada's hold, with some flags, and changes modes.
func (u *upgrade) requireObeying(flags string) {
	_, normal := u.shown("F1").groups()
	fastTrip, _ := u.shown("F2").groups()
	u.command("ctl $API release relay F1.R4 --by Ada " + flags + patiently()).exits(0)
	require.Contains(u.t, string(u.awaitMode("F1", "normal", normal).Holds), "new CT", "the other hold on that relay stands")
	_, normal = u.shown("F2").groups()
	u.command("ctl $API mode normal F2" + patiently()).exits(0)
	u.awaitMode("F2", "normal", normal)
	u.command("ctl $API mode fast-trip --all" + patiently()).exits(0)
	u.awaitMode("F2", "fast-trip", fastTrip)
	u.await("F1", func(z shownZone) bool { return z.Mode == "fast-trip" && z.Relays[0].Group > z.Relays[0].Default })
}
