package study

import "fmt"

// LoopError says that a unit would have to trail itself, across the topologies of transfers.
type LoopError struct{ Name string }

func (e LoopError) Error() string {
	return fmt.Sprintf("%s would have to trail a relay that trails it in another topology", e.Name)
}

// Order lists every unit that has a fault to clear, each after all its primaries.
func (s *Study) Order() ([]Unit, error) {
	const entered, done = 1, 2
	var order []Unit
	state := make([]int8, len(s.Duties))
	var visit func(Unit) error
	visit = func(u Unit) error {
		switch state[u] {
		case entered:
			return LoopError{s.Name(u)}
		case done:
			return nil
		}
		state[u] = entered
		for _, duty := range s.Duties[u] {
			for _, link := range duty.Links {
				if err := visit(link.Primary); err != nil {
					return err
				}
			}
		}
		state[u], order = done, append(order, u)
		return nil
	}
	for u := range Unit(len(s.Duties)) {
		if u.Reverse() && !s.carries(u) {
			continue
		}
		if err := visit(u); err != nil {
			return nil, err
		}
	}
	return order, nil
}

// carries says whether the source feeds faults through the unit in some topology.
func (s *Study) carries(u Unit) bool {
	for _, duty := range s.Duties[u] {
		if len(duty.Weakest) > 0 || len(duty.Links) > 0 {
			return true
		}
	}
	return false
}

// Primaries lists the units that one backs up in the normal topology.
func (s *Study) Primaries(u Unit) (primaries []Unit) {
	for _, duty := range s.Duties[u] {
		for _, link := range duty.Links {
			if duty.Transfer == Normal && link.Kind == Phase && !link.Turned {
				primaries = append(primaries, link.Primary)
			}
		}
	}
	return primaries
}

// InService says whether a unit has a duty in the normal topology. One on a tie has not.
func (s *Study) InService(u Unit) bool {
	return len(s.Duties[u]) > 0 && s.Duties[u][0].Transfer == Normal
}
