package inventory

import "slices"

// centres groups the machines that run agents by what fails together. A machine with no centre fails alone.
func (inv *Inventory) centres() (centres [][]int) {
	for _, machine := range inv.running(Agents) {
		i := slices.IndexFunc(centres, func(centre []int) bool { return inv.together(centre[0], machine) })
		if i < 0 {
			i, centres = len(centres), append(centres, nil)
		}
		centres[i] = append(centres[i], machine)
	}
	return centres
}

func (inv *Inventory) together(a, b int) bool {
	return a == b || inv.Machines[a].Centre != "" && inv.Machines[a].Centre == inv.Machines[b].Centre
}

// apart returns a free machine in a centre that has fewest of a zone's agents, or -1.
// Among equals, it tries the centres from first, and takes the machine with the least load.
func (inv *Inventory) apart(centres [][]int, used []int, first int, load []int) int {
	best, fewest := -1, len(used)+1
	for c := 0; c < len(centres) && fewest > 0; c++ {
		centre, has := centres[(first+c)%len(centres)], 0
		for _, machine := range used {
			if inv.together(machine, centre[0]) {
				has++
			}
		}
		free := slices.DeleteFunc(slices.Clone(centre), func(machine int) bool { return slices.Contains(used, machine) })
		if has < fewest && len(free) > 0 {
			best, fewest = slices.MinFunc(free, func(a, b int) int { return load[a] - load[b] }), has
		}
	}
	return best
}
