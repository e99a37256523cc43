package sim

import (
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

const (
	// mappingLasts is how long a NAT keeps a path on which its node sends nothing.
	mappingLasts = 30 * time.Second
	// One datagram in copyOneIn from behind NAT is copied, and comes again from elsewhere within longestCopyDelay.
	copyOneIn, longestCopyDelay = 16, 10 * time.Second
	// Nothing can tell a prompt copy from its original. So unless that has been read, the copy waits for keptBack.
	keptBack = 3100 * time.Millisecond
)

// address is where a datagram from behind NAT seems to come from. Those of other nodes have none, which is 0.
type address int

// copier is the address from which copies come.
const copier address = -1

// nat is a node's NAT, of the strictest kind: each peer sees another address.
type nat struct {
	peers    []node.ID
	mappings map[node.ID]mapping
	last     address
}

type mapping struct {
	address
	until time.Duration
}

// routes is a node's end of the paths from behind NAT. source is that of the datagram which it is reading.
type routes struct {
	to     map[node.ID]address
	source address
}

// connect gives a relay's or a site's node the kind of link that the scenario draws for it.
func (p *process) connect() {
	s, links := p.station, p.station.run.timeline.Scenario.Links
	zones := []int{p.id.Zone()}
	if p.id.Role() == node.RoleSite {
		zones = s.Plan.Sites[p.id.Index()].Zones
	}
	random := s.run.dice.For(-1).For(int(p.id)).Rand()
	p.metered = random.Float64() < links.Metered && !node.MustStayInReach(s.Plan, p.id) && !s.Paired(p.id)
	p.served = s.run.dice.For(-31).For(int(p.id)).Rand().Float64() < s.run.timeline.Scenario.ServedShare()
	if random.Float64() >= links.NAT {
		return
	}
	p.nat = &nat{mappings: map[node.ID]mapping{}}
	for _, id := range append(world.Nodes(s.Station), world.Desks(s.run.timeline)...) {
		if id.Role() == node.RoleOperator {
			p.nat.peers = append(p.nat.peers, id)
		}
	}
	for _, z := range zones {
		p.nat.peers = append(p.nat.peers, node.Agents(s.Plan.Zones[z])...)
	}
}

// open returns the address of a datagram that goes out to a peer.
func (n *nat) open(now time.Duration, to node.ID) address {
	if n == nil {
		return 0
	}
	m := n.mappings[to]
	if now >= m.until {
		n.last++
		m.address = n.last
	}
	n.mappings[to] = mapping{m.address, now + mappingLasts}
	return m.address
}

func (n *nat) admits(now time.Duration, arrived *packet) bool {
	return n == nil || n.mappings[arrived.from].address == arrived.target && now < n.mappings[arrived.from].until
}

// reconnect gives the node new addresses.
func (n *nat) reconnect() {
	if n != nil {
		clear(n.mappings)
	}
}

// mayCopy has a datagram from behind NAT come again now and then, no sooner than a delay from now.
func (p *process) mayCopy(original *packet, soonest time.Duration) {
	s := p.station
	if original.source <= 0 || s.random.IntN(copyOneIn) > 0 {
		return
	}
	again := s.newPacket()
	*again = packet{from: original.from, source: copier, bytes: append(again.bytes[:0], original.bytes...)}
	s.agenda.Add(s.now+soonest+s.within(longestCopyDelay>>s.random.IntN(8)), task{process: p, packet: again})
}

// Elsewhere implements node.Routes.
func (p *process) Elsewhere(peer node.ID) bool {
	return p.routes.source != 0 && p.routes.source != p.routes.to[peer]
}

// Follow implements node.Routes.
func (p *process) Follow(peer node.ID) {
	if p.routes.source == copier {
		panic(fmt.Sprintf("a copy of an old datagram has moved the route from %s to %s", p.id, peer))
	}
	if p.routes.to == nil {
		p.routes.to = map[node.ID]address{}
	}
	p.routes.to[peer] = p.routes.source
}

// Reply implements node.Routes.
func (p *process) Reply(peer node.ID, datagram []byte) { p.sendTo(peer, p.routes.source, datagram) }

// Dials implements node.Routes.
func (p *process) Dials() []node.ID {
	if p.nat == nil {
		return nil
	}
	return p.nat.peers
}
