package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// centres is a deployment with two control centres and a witness. Each centre has two machines and an API.
type centres struct {
	*desks
	plan *plan.Plan
	// within has each centre's nodes, in the order of their APIs.
	within  [2][]string
	witness []string
	// holds counts those that each zone has confirmed. None is released.
	holds int
}

func deployCentres(t *testing.T, served bool) *centres {
	second := "centre = '%s'\nhost = '127.0.1.%d'\nruns = ['agents']\nname = '%s-2'\n[[machine]]\ncentre = '%[1]s'\nname = '%[3]s'"
	c := &centres{desks: deployTwoAPIs(t, served, `name = "control"`, fmt.Sprintf(second, "east", 6, "control"), `name = "depot"`, fmt.Sprintf(second, "west", 7, "depot"))}
	c.within, c.witness = [2][]string{c.nodesOn("control", "control-2"), c.nodesOn("depot", "depot-2")}, c.nodesOn("substation")
	var err error
	c.plan, err = plan.Load(filepath.Join(c.dir, "plan", plan.FileName))
	require.NoError(t, err)
	require.Len(t, c.witness, len(c.plan.Zones))
	return c
}

func (d *deployment) nodesOn(machines ...string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.configs)), func(name string) bool {
		return !slices.Contains(machines, filepath.Base(filepath.Dir(d.configs[name])))
	})
}

// loss is a way in which the processes of some nodes fail, and come back.
type loss struct {
	how        string
	begin, end func()
}

func (d *deployment) losses(nodes ...string) (killed, silent, cutOff loss) {
	byProcess := map[string]string{}
	for _, name := range nodes {
		byProcess[d.processOf(name)] = name
	}
	each := slices.Collect(maps.Values(byProcess))
	others := slices.DeleteFunc(slices.Collect(maps.Keys(d.configs)), func(name string) bool { return slices.Contains(nodes, name) })
	kill := func() {
		d.signal(syscall.SIGKILL, each...)
		for _, name := range each {
			_ = d.process(name).Wait() // it says that it was killed
		}
	}
	restart := func() {
		for _, name := range each {
			d.start(name)
		}
	}
	return loss{"killed", kill, restart},
		loss{"silent", func() { d.signal(syscall.SIGSTOP, each...) }, func() { d.signal(syscall.SIGCONT, each...) }},
		loss{"cut-off", func() { d.delay(never, nodes, others) }, d.heal}
}

// storm has two clients for each site that reports, and one that reads each zone. A site has a register in each of its zones.
func (c *centres) storm(h *registers) (clients []func(*rand.Rand)) {
	bySite := map[string][]string{}
	for _, zone := range c.plan.Zones {
		for _, site := range zone.Sites {
			if site.Control != plan.Switched {
				bySite[site.Name] = append(bySite[site.Name], site.Name+" in "+zone.Name)
				h.wanted++
			}
		}
		clients = append(clients, func(*rand.Rand) {
			called := h.now()
			z, _ := c.call("GET", "zones/"+zone.Name, "")
			for _, site := range z.Sites {
				if z.State == "live" && bySite[site.Name] != nil {
					h.add(site.Name+" in "+zone.Name, called, h.now(), access{false, site.Output}, true)
				}
			}
		})
	}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		report := func() bool {
			called, output := h.now(), h.nextOutput()
			_, ok := c.call("PUT", "sites/"+site+"/status"+h.wait(), fmt.Sprintf(`{"connected": true, "output": %v}`, output))
			for _, register := range bySite[site] {
				h.add(register, called, h.now(), access{true, output}, ok)
			}
			return ok
		}
		c.await("a first status", report) // before that, its zones assume the worst
		client := func(*rand.Rand) { report() }
		clients = append(clients, client, client)
	}
	return clients
}

func (c *centres) awaitZones(what string, holds func(zone answer) bool) {
	for _, planned := range c.plan.Zones {
		c.await(what, func() bool {
			zone, _ := c.call("GET", "zones/"+planned.Name, "")
			return zone.State == "live" && holds(zone)
		})
	}
}

func anyOut(zone answer) bool {
	return slices.ContainsFunc(zone.Agents, func(agent answer) bool { return agent.Out })
}

// leadFrom waits until every agent counts, and has one of a centre's lead F1.
func (c *centres) leadFrom(centre int) {
	c.await("a leader in the centre", func() bool {
		c.awaitZones("every agent", func(zone answer) bool { return zone.Ready == 3 && !anyOut(zone) })
		leader, followers, term := c.leader()
		if slices.Contains(c.within[centre], leader) {
			return true
		}
		c.delay(never, []string{leader}, followers)
		c.await("a successor", func() bool { return c.elected(followers, term) })
		c.heal()
		return false
	})
	c.goHome()
}

// hold gives each zone one more, through a centre's API if that can take it.
func (c *centres) hold(centre int) {
	c.holds++
	for _, zone := range c.plan.Zones {
		c.ctl(centre, "hold", []string{"zone", zone.Name, "--id", fmt.Sprint(c.holds)})
	}
}

// goesOn requires orders to be confirmed soon after an event, and those from just before it to stand. Each tries a centre's API first.
func (c *centres) goesOn(centre int, after string, event func()) {
	began := time.Now()
	event()
	mode := []string{plan.Normal, plan.FastTrip}[c.holds%2]
	c.ctl(centre, "mode", []string{mode, "--all", fmt.Sprint("--despite-holds=", mode == plan.Normal)})
	took := time.Since(began)
	c.t.Logf("every feeder had finished an order %v after %s", took.Round(time.Millisecond), after)
	if hosttest.RealClock() {
		require.Less(c.t, took, 2*time.Second, after)
	}
	for z, zone := range c.plan.Zones {
		number, _ := zone.Takes(mode)
		for r, end := range zone.Ends(number) {
			require.Equal(c.t, end, zone.Relays[r].Fallback(c.relays[node.Relay(z, r)].Group()), after)
		}
	}
	c.awaitZones("a reading", func(zone answer) bool {
		require.EqualValues(c.t, c.holds, zone.Holds, after)
		return true
	})
}

func (c *centres) loseBriefly(centre int) {
	killed, silent, cutOff := c.losses(c.within[centre]...)
	for _, loss := range []loss{killed, silent, cutOff} {
		c.lose(centre, loss)
		c.awaitZones("the loss to show", func(zone answer) bool { return zone.Ready < 3 })
		loss.end()
	}
}

func (c *centres) lose(centre int, loss loss) {
	c.leadFrom(centre)
	c.hold(centre)
	c.goesOn(centre, fmt.Sprint("centre ", centre, " was ", loss.how), loss.begin)
}

// loseForLong reboots the witness twice while a centre is silent. Its old disk is from before the loss.
func (c *centres) loseForLong(centre int) {
	old := c.t.TempDir()
	copyWitness := func(from, to string) {
		for _, agent := range c.witness {
			copyState(c.t, filepath.Join(from, agent), filepath.Join(to, agent))
		}
	}
	reboot, pause, _ := c.losses(c.witness...)
	pause.begin()
	copyWitness(c.dir, old)
	pause.end()

	_, silent, _ := c.losses(c.within[centre]...)
	c.lose(centre, silent)
	c.awaitZones("the centre's agents to be out", anyOut)
	c.hold(centre)
	reboot.begin()
	c.goesOn(centre, "the witness's start on a sound disk", reboot.end)
	c.hold(centre)
	reboot.begin()
	copyWitness(old, c.dir)
	time.Sleep(6 * time.Second) // for the leaders to step down, and the leases to end
	c.goesOn(centre, "the witness's start on an old disk", reboot.end)
	silent.end()
}

func TestOrdersGoOnWithoutEitherCentre(t *testing.T) {
	sweeptest.Long(t)
	inBothLayouts(t, "a process each", func(t *testing.T, layout string) {
		c, h := deployCentres(t, layout == "--serve"), newRegisters(0)
		requireLinearizable(t, c.deployment, h, c.storm(h), func(*rand.Rand) {
			for centre := range 2 {
				c.loseForLong(centre)
			}
			c.loseBriefly(1)
			c.loseBriefly(0)
		})
	})
}
