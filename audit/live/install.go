package live

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
	"github.com/epochrelay/epochrelay/deployed"
)

// This file installs a cluster with the documented commands.

const scenario = `name = "audit"
seed = 1
duration = "1s"
[grid]
feeders = %d
agents = 5
relays = %d
sites = %d
seed = 7
groups = %d
`

const inventory = `version = 1
processes = "node"
first_port = 20000
last_port = 20200
machine = [
  {name = "one", host = "%[1]s1", runs = ["agents"]},
  {name = "two", host = "%[1]s2", runs = ["agents"]},
  {name = "three", host = "%[1]s3", runs = ["agents"]},
  {name = "four", host = "%[1]s14", runs = ["agents"]},
  {name = "five", host = "%[1]s15", runs = ["agents"]},
  {name = "field", host = "%[1]s4", runs = ["field"]},
]
api = {listen = "%[1]s1:6470", certificate = "api.crt", key = "api.key"}
`

func (c *cluster) path(parts ...string) string { return filepath.Join(c.Dir, filepath.Join(parts...)) }

func (c *cluster) command(args ...string) error { return c.commandOf(c.Program, args...) }

func (*cluster) commandOf(program string, args ...string) error {
	_, err := deployed.Output(deployed.Command(context.Background(), program, args...))
	return err
}

// groups is how many each relay has. Commissioning takes seconds for each.
func (c *cluster) groups() int { return 6 - 3*bit(c.Short) }

// makePlan takes a generated grid, and makes two relays plain and gives two a limit on wear. The first
// feeder has three agents, and the others five.
func (c *cluster) makePlan() error {
	feeders := 2
	if c.Serve && c.Part == Failures && !c.Short {
		feeders = 6 // two substations, so that a process has many zones, and leads some and follows others
	}
	text := fmt.Sprintf(scenario, feeders, 8*feeders, 6*feeders, c.groups())
	switch c.Part {
	case Modes, Switchgear:
		text = fmt.Sprintf(modesScenario, c.Short)
	case Amendments:
		text = fmt.Sprintf(amendmentScenario, c.groups())
	case Centres:
		text = centresScenario
	case Standbys:
		text = standbysScenario
	case Machines:
		text = c.fleet.scenario()
	default:
	}
	if err := os.WriteFile(c.path("scenario.toml"), []byte(text), 0o644); err != nil {
		return err
	}
	if err := c.command("sim", c.path("scenario.toml"), "--out", c.path("generated")); err != nil {
		return err
	}
	grid, err := os.ReadFile(c.path("generated", "grid.toml"))
	if err != nil {
		return err
	}
	grid = bytes.Replace(grid, []byte("agents = 5"), []byte("agents = 3"), 1)
	if c.Part == Amendments {
		grid = without(grid, addedSite, addedRelay)
	}
	const plain = "gateway = 'plain'"
	for relay, wear := range map[string]string{"F2.R3": "dwell = '1s'", "F2.R4": "daily_switches = 30", "F1.R7": plain, "F2.R8": plain} {
		name := "\nname = '" + relay + "'\n"
		if c.Part == Failures || c.Part == Operations {
			grid = bytes.Replace(grid, []byte(name), []byte(name+wear+"\n"), 1)
		}
	}
	if err := os.WriteFile(c.path("grid.toml"), grid, 0o644); err != nil {
		return err
	}
	if err := c.command("plan", c.path("grid.toml"), fmt.Sprint("--every-group=", c.Part != Machines && !c.twoCentres()), "--scheme", "leases", "--out", c.path("plan")); err != nil {
		return err
	}
	c.plan, err = spec.ReadPlan(c.path(diary.PlanFile))
	return err
}

func (c *cluster) deploy() error {
	text := fmt.Sprintf(inventory, c.subnet)
	if c.Serve {
		text = fmt.Sprintf(servedInventory, c.subnet)
	}
	if c.Part == Machines {
		text = c.fleet.inventory()
	}
	if c.Part == Centres {
		text = fmt.Sprintf(centresInventory, c.subnet, []string{"node", "machine"}[bit(c.Serve)], behindNAT, metered, !c.Short)
	}
	if c.Part == Standbys {
		text = fmt.Sprintf(standbysInventory, c.subnet, []string{"node", "machine"}[bit(c.Serve)])
	}
	if err := os.WriteFile(c.path("inventory.toml"), []byte(text+c.attach()), 0o644); err != nil {
		return err
	}
	return c.deployAgain()
}

func (c *cluster) deployAgain() error {
	return c.command(c.deployment("deployed")...)
}

// deployment gives the arguments that deploy the first plan into a folder.
func (c *cluster) deployment(folder string) []string {
	return []string{"deploy", c.path(diary.PlanFile), "--grid", c.path("grid.toml"), "--inventory", c.path("inventory.toml"), "--out", c.path(folder)}
}

// configs lists the nodes' configuration files, by node.
func (c *cluster) configs() map[string]string { return deployed.Configs(c.path("deployed"), "*", "*") }

// rewire points a node at the audit's network, and collects the agents' public keys from its peers.
func (c *cluster) rewire(node, path string, keys spec.Keys) error {
	return deployed.Rewire(path, func(peer deployed.Peer, dials bool) error {
		if key := peer.Text("signing"); key != "" {
			keys[peer.Text("node")] = []string{key}
		}
		if peer["dials_from"] != nil {
			return nil // it is answered through its NAT
		}
		address, err := netip.ParseAddrPort(peer.Text("address"))
		if err == nil {
			peer["address"], err = c.network.link(netip.MustParseAddr(c.subnet+"6"), node, peer.Text("node"), address, dials)
		}
		return err
	})
}

// rollOut has nodes reload the files that deploy or keys has just written.
func (c *cluster) rollOut(ctx context.Context, nodes ...string) error {
	for node, config := range c.configs() {
		if err := c.rewire(node, config, spec.Keys{}); err != nil {
			return err
		}
	}
	for _, node := range nodes {
		if err := c.hangUp(ctx, node); err != nil {
			return err
		}
	}
	return nil
}
