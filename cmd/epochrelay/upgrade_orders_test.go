package main

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
)

// eb9f02d's sample is like f9ef0a8's, with two APIs, a crew's hold on F2.R4, and both feeders in fast trip. Its backup has the orders
// season on F2, far-off for 2090, drill and tuesday on F1, and monday, which is cancelled. F1's agents were then stopped.
// After that, wednesday was given for F1 at one API, drill was cancelled at the other, and tuesday's time ran out.
const ordersSample, ordersHosts = "eb9f02d", "127.201.9."

type shownOrder struct {
	ID, Mode, By, At, Until, State string
	Zones                          []string
}

func ordersIn(text string) map[string]shownOrder {
	var shown struct{ Orders []shownOrder }
	_ = json.Unmarshal([]byte(text), &shown) // a failure shows as no orders
	orders := map[string]shownOrder{}
	for _, order := range shown.Orders {
		orders[order.ID] = order
	}
	return orders
}

// ctlAt is the start of a command for one of the two APIs.
func (u *upgrade) ctlAt(machine string) string {
	host := u.hosts + map[string]string{"control": "1", "depot": "2"}[machine]
	return "ctl --api http://" + host + ":6470 --token-file ./site/machines/" + machine + "/operate.token "
}

// awaitOrders waits for both APIs to have just these orders, in these states, on the terms that the earlier version showed.
func (u *upgrade) awaitOrders(states map[string]string) {
	before := ordersIn(u.read(u.path("shown/orders.json")))
	for _, machine := range []string{"control", "depot"} {
		var now map[string]shownOrder
		for deadline := time.Now().Add(time.Minute); !maps.EqualFunc(now, states, func(o shownOrder, state string) bool { return o.State == state }); {
			time.Sleep(200 * time.Millisecond)
			p := u.command(u.ctlAt(machine) + "orders")
			_ = p.Wait()
			require.True(u.t, time.Now().Before(deadline), p.output())
			now = ordersIn(p.output())
		}
		for id, order := range now {
			order.State = before[id].State
			require.Equal(u.t, before[id], order)
		}
	}
}

func (u *upgrade) requireSignedRecord() {
	answers := u.glob("answers/*")
	require.Len(u.t, answers, 1)
	require.JSONEq(u.t, u.read(answers[0]), u.command("ctl $API record F2.R1 "+filepath.Base(answers[0])).exits(0))
}

func TestADeploymentOfEb9f02dKeepsItsOrders(t *testing.T) {
	t.Parallel()
	u := unpack(t, ordersSample, claimSampleHosts(t, ordersHosts))
	u.keepInPlace()
	defer u.stop("*")
	u.loadAsShown("F1", "F2")
	for range 2 { // on the earlier version's disks, and then on what this one has made of them
		u.restart("[arso]*")
		u.awaitOrders(map[string]string{"season": "met", "far-off": "scheduled", "wednesday": "met"})
		for _, zone := range []string{"F1", "F2"} {
			groups, _ := u.shown(zone).groups()
			require.JSONEq(t, string(u.shown(zone).Holds), string(u.awaitMode(zone, "fast-trip", groups).Holds))
		}
		u.requireSignedRecord()
	}
	const moved = "cause=grant"
	for name, p := range u.running {
		require.NotContains(t, p.output(), moved, name)
	}

	_, normal := u.shown("F1").groups()
	u.command(u.ctlAt("depot") + "cancel wednesday --by Ada" + patiently()).exits(0)
	u.awaitMode("F1", "normal", normal)
	u.running["device-r0.0"].await(moved)
	u.awaitOrders(map[string]string{"season": "met", "far-off": "scheduled"})
}

func TestABackupOfEb9f02dIsRestored(t *testing.T) {
	t.Parallel()
	u := unpack(t, ordersSample, hosttest.Subnet(t))
	defer u.stop("*")
	u.command("restore ./night.backup --passphrase-file ./passphrase --out ./restored").exits(0)
	u.edit(u.path("restored/inventory.toml"), ordersHosts, u.hosts)
	u.command("deploy ./restored/plan.jsonl.gz --grid ./restored/grid.toml --inventory ./restored/inventory.toml --out ./restored/site").exits(0)
	for _, lost := range append(u.glob("disks/*"), u.path("site")) {
		require.NoError(t, os.RemoveAll(lost))
	}
	require.NoError(t, os.Rename(u.path("restored/site"), u.path("site")))
	for _, folder := range u.glob("restored/data/*/*") {
		require.NoError(t, os.Rename(folder, u.path("disks/"+filepath.Base(folder))))
	}
	u.loadAsShown("F1", "F2")
	u.restart("[arso]*")
	u.running["o1"].await("serving")
	u.command("ctl $API begin --all" + patiently()).exits(0)

	// The hold of a lost log puts off tuesday's end.
	u.awaitOrders(map[string]string{"season": "met", "far-off": "scheduled", "drill": "met", "tuesday": "overdue"})
	groups, _ := u.shown("F2").groups()
	require.Contains(t, string(u.awaitMode("F2", "fast-trip", groups).Holds), "crew-7")
	u.requireSignedRecord()
}
