package spec

import "slices"

// Renumber gives a plan's sites and relays the numbers that their nodes have under an earlier plan.
// Newcomers follow the rest, and what has gone leaves a place with no name.
func (p *Plan) Renumber(former *Plan) {
	var sites []int
	p.Sites, sites = reseat(former.Sites, p.Sites, Site{}, func(s Site) string { return s.Name })
	for i := range p.Sites {
		p.Sites[i].Index = i
	}
	relays := make([][]int, len(p.Zones))
	for i, z := range p.Zones {
		vacancy := Relay{Ladder: make([]Settings, 1), Valid: make([][]condition, 1)}
		z.Relays, relays[i] = reseat(former.Zones[i].Relays, z.Relays, vacancy, func(r Relay) string { return r.Name })
	}
	for _, z := range p.Zones {
		for i, s := range z.Sites {
			z.Sites[i].Index = sites[s.Index]
		}
		for i, pair := range z.Pairs {
			z.Pairs[i].Primary, z.Pairs[i].Backup = relays[pair.PrimaryZone][pair.Primary], relays[z.Index][pair.Backup]
		}
		for i, m := range z.Modes {
			z.Modes[i].Switch = sites[m.Switch]
			for k, step := range m.SideSteps {
				m.SideSteps[k].Relay = relays[z.Index][step.Relay]
			}
			for k, move := range m.Moves {
				m.Moves[k].Relay = relays[z.Index][move.Relay]
			}
		}
	}
}

// reseat returns the present list in the former's order, and where each of its members went.
func reseat[T any](former, present []T, vacancy T, name func(T) string) (seated []T, places []int) {
	seated = slices.Repeat([]T{vacancy}, len(former))
	for _, member := range present {
		place := slices.IndexFunc(former, func(old T) bool { return name(old) == name(member) })
		if place < 0 {
			place, seated = len(seated), append(seated, vacancy)
		}
		seated[place], places = member, append(places, place)
	}
	return seated, places
}
