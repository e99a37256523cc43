package deploy

import (
	"cmp"
	"math"

	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// cost is milliseconds of processor each second, MiB of memory and of disk, and bytes each second that are sent or received.
type cost struct{ ms, memory, disk, bytes float64 }

func (c *cost) add(count float64, each cost) {
	c.ms += count * each.ms
	c.memory += count * each.memory
	c.disk += count * each.disk
	c.bytes += count * each.bytes
}

const kib = 1.0 / 1024

// These are all of the measured costs. journal/sizing.md says how to measure them again.
var (
	processCost = cost{memory: 10, disk: 2}
	// A node with a process of its own takes so much more memory, and ownProcessSlowness times the processor.
	ownProcessCost = cost{memory: 5}

	// An agent's are for itself, for each relay and site of its zone, for each change of such a site, and for its record.
	agentCost, agentsMemberCost = cost{ms: 0.6, memory: 0.4, disk: 14, bytes: 1500}, cost{memory: 8 * kib}
	agentsChangeCost            = cost{ms: 0.35, bytes: 1500}
	recordDayCost, moveCost     = cost{disk: 48 * kib}, cost{disk: 0.55 * kib}
	// A leader's are for each relay and site that it keeps in touch with, and besides for a relay with leases.
	leadersMemberCost, leadersLeaseCost = cost{ms: 0.015, bytes: 50}, cost{ms: 0.2, bytes: 400}

	// A gateway's are for a relay or a site that reports, and besides for leases, for each poll and for each epoch.
	gatewayCost, gatewaysLeaseCost = cost{ms: 0.03, memory: 0.1, disk: 16 * kib, bytes: 150}, cost{ms: 0.15, bytes: 400}
	pollCost, gatewaysEpochCost    = cost{ms: 0.065, bytes: 600}, cost{ms: 0.01, bytes: 100}
	// A relay that reports, but is slow to fail, is read each second all the same.
	watchCost = cost{ms: 0.015, bytes: 150}

	// An API's are for itself, for each zone, and for each of its peers.
	apiCost, apisZoneCost, apisPeerCost = cost{memory: 20}, cost{ms: 0.17, memory: 0.1, bytes: 1500}, cost{memory: 8 * kib}
)

const (
	ownProcessSlowness = 2
	// sharedProcessRoom is for the garbage that service.RunTogether lets gather.
	sharedProcessRoom = 2
	// The load is that of the benchmark's usual lines, in which each site changes about twice a minute.
	changesPerSecond                        = 1.0 / 30
	movesPerDay, leasedMovesPerDay          = 1, 50
	relayPollsPerSecond, sitePollsPerSecond = 4, 10
	// headroom keeps half of the processor, the memory and the disk for bursts, and for a crowd of agents that recover.
	headroom = 2
)

// Need is what a machine should have for its nodes, beside what its own system takes.
type Need struct {
	Cores, MemoryMiB, DiskMiB int
	// Kbits is what it sends and receives in a second, together and with no headroom.
	Kbits int
	// OpenFiles is the limit that `serve` asks for, or that a node's own process should have.
	OpenFiles int
}

// Needs works that out for each machine that has nodes.
//
// `deploy` prints the cores, memory, disk, traffic and open files that each machine needs. It assumes that each site changes twice a minute,
// that a relay moves once a day, or 50 times if it has leases, and that one other machine has failed. It then doubles the first three.
//
//reference:deployment Deploying
func (l *Layout) Needs() map[string]Need {
	needs, changes := map[string]Need{}, l.changes()
	up := func(amount float64) int { return int(math.Ceil(amount)) }
	for machine, configs := range l.machines {
		total, together := processCost, []node.ID(nil)
		for _, c := range configs {
			own := costOf(c, changes)
			switch {
			case c.API != nil:
			case l.Served:
				own.memory *= sharedProcessRoom
				together = append(together, c.Node)
			default:
				own.ms *= ownProcessSlowness
				own.add(1, ownProcessCost)
			}
			total.add(1, own)
		}
		needs[machine] = Need{up(headroom * total.ms / 1000), up(headroom * total.memory), up(headroom * total.disk), up(total.bytes * 8 / 1000), service.OpenFiles(together)}
	}
	return needs
}

// changes has how many each zone hears of in a second.
func (l *Layout) changes() map[int]float64 {
	rates := map[int]float64{}
	for _, configs := range l.machines {
		for _, c := range configs {
			if c.Site != nil && !c.Site.Site.Transfer {
				for _, zone := range c.Zones() {
					rates[zone] += changesPerSecond
				}
			}
		}
	}
	return rates
}

func costOf(c *nodeconfig.Config, changes map[int]float64) (total cost) {
	switch c.Node.Role() {
	case node.RoleAgent:
		return agentsCost(c, changes[c.Node.Zone()])
	case node.RoleRelay:
		total.add(1, gatewayCost)
		total.add(changes[c.Node.Zone()], gatewaysEpochCost)
		if c.Relay.Leased() {
			total.add(1, gatewaysLeaseCost)
		}
		switch {
		case c.Device == nil:
		case !c.Device.Reports():
			total.add(relayPollsPerSecond, pollCost)
		case c.Device.SlowToFail():
			total.add(1, watchCost)
		}
	case node.RoleSite:
		total.add(1, gatewayCost)
		if c.Device != nil {
			total.add(sitePollsPerSecond, pollCost)
		}
	case node.RoleOperator:
		total.add(1, apiCost)
		total.add(float64(len(c.Peers)), apisPeerCost)
		for _, peer := range c.Peers {
			if peer.ID.Role() == node.RoleAgent && peer.ID.Index() == 0 {
				total.add(1, apisZoneCost)
			}
		}
	}
	return total
}

func agentsCost(c *nodeconfig.Config, changes float64) cost {
	members, leased := float64(len(c.Zone.Relays)+len(c.Zone.Sites)), 0.0
	for i := range c.Zone.Relays {
		if c.Zone.Relays[i].Leased() {
			leased++
		}
	}
	leads := 1 / float64(max(1, c.Zone.Agents-1))
	days, moves := float64(cmp.Or(c.RecordDays, record.DefaultDays)), float64(len(c.Zone.Relays))*movesPerDay+leased*leasedMovesPerDay
	total := agentCost
	total.add(members, agentsMemberCost)
	total.add(changes, agentsChangeCost)
	total.add(leads*members, leadersMemberCost)
	total.add(leads*leased, leadersLeaseCost)
	total.add(days, recordDayCost)
	total.add(days*moves, moveCost)
	return total
}
