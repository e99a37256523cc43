package launch

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// findHosts works out which nodes are served together, on every machine.
//
// Each node has a process of its own by default. With `--serve`, a substation's relays and sites share one process and one
// port. So do a server's agents, on as many loops as `serve` would give them.
//
//reference:testbed Real processes
func (s *Share) findHosts() {
	if !s.Serve {
		return
	}
	// A server's process is of no one station, and the field's is on no server.
	type place struct{ station, machine, server int }
	s.hosts = map[node.ID]node.ID{}
	first := map[place]node.ID{}
	for _, at := range s.Timeline.Stations {
		for _, id := range at.Nodes() {
			where := place{at.Index, s.Machine.Of(id), -1}
			switch server, isAgent := at.Servers[id]; {
			case isAgent && s.AgentsApart:
				where.server = id.Index()
			case isAgent:
				where = place{server: server, station: -1}
			}
			first[where] = cmp.Or(first[where], id)
			s.hosts[id] = first[where]
		}
	}
}

// hostOf returns the node whose port another uses.
func (s *Share) hostOf(id node.ID) node.ID { return cmp.Or(s.hosts[id], id) }

// arrange deals this machine's nodes out to processes, in the order of their start, and counts them.
func (l *launcher) arrange() (nodes int) {
	l.served = map[node.ID]*process{}
	for _, at := range l.Timeline.Stations {
		s := &station{Station: at, launcher: l, members: map[node.ID]*member{}, stopped: make(chan struct{})}
		byRole := map[node.Role][]*member{}
		for _, id := range world.Nodes(at) {
			if l.Machine.Hosts(id) {
				m := &member{id: id, slot: nodes, station: s}
				s.members[id], byRole[id.Role()], nodes = m, append(byRole[id.Role()], m), nodes+1
			}
		}
		s.starter = s.members[world.Starter(at)]
		s.deal(byRole[node.RoleAgent], l.Serve && !l.AgentsApart, 1)
		// Sites first, so that they have their permits by the time that the last relay has an epoch.
		s.deal(slices.Concat(byRole[node.RoleSite], byRole[node.RoleRelay]), l.Serve, l.Pack)
		l.stations, l.processes = append(l.stations, s), append(l.processes, s.processes...)
	}
	return nodes
}

// deal gives a process to the members of each port, or else to so many at a time.
//
// With `--pack N`, up to N relays and sites of one substation share a process, but each keeps its own socket, key and files.
// Agents are never packed. It cannot go with `--serve`.
//
//reference:testbed Real processes
func (s *station) deal(members []*member, byPort bool, most int) {
	l := s.launcher
	if !byPort {
		for together := range slices.Chunk(members, most) {
			s.newProcess().add(together...)
		}
		return
	}
	for _, m := range members {
		host := l.hostOf(m.id)
		if l.served[host] == nil {
			l.served[host] = s.newProcess()
		}
		l.served[host].add(m)
	}
}

func (s *station) newProcess() *process {
	p := &process{owner: s}
	s.processes = append(s.processes, p)
	return p
}

func (p *process) add(members ...*member) {
	p.members = append(p.members, members...)
	switch role := p.members[0].id.Role(); {
	case role == node.RoleAgent:
		p.role = "agent"
	case p.packed():
		p.role = "packed"
	case role == node.RoleRelay:
		p.role = "relay"
	default:
		p.role = "site"
	}
	for _, m := range members {
		m.process = p
	}
}
