package inventory

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (inv *Inventory) checkStandbys() error {
	for i := range inv.Machines {
		m := &inv.Machines[i]
		if err := inv.checkStandby(m); err != nil {
			return fmt.Errorf("machine %d (%s): standby: %w", i+1, m.Name, err)
		}
	}
	return nil
}

func (inv *Inventory) checkStandby(m *Machine) error {
	if m.Standby == "" {
		return nil
	}
	other, err := inv.Find(m.Standby)
	switch {
	case err != nil:
		return err
	case m.Standby == m.Name:
		return errors.New("a machine cannot stand by for itself")
	case !m.DialsOut() && inv.Machines[other].Host == m.Host:
		return fmt.Errorf("%s has the same host, so the two would be lost together", m.Standby)
	}
	return nil
}

// PlaceStandbys gives a second node to each of some relays whose machine has a standby, and returns those nodes.
// No node that is placed already gets another port.
func (inv *Inventory) PlaceStandbys(placement Placement, relays []node.ID, pins Pins) (standbys []node.ID, _ error) {
	held := inv.held(pins)
	var placed []node.ID
	for id, place := range placement {
		placed, held[id] = append(placed, id), place
	}
	for _, id := range relays {
		if name := inv.Machines[placement[id].Machine].Standby; name != "" {
			machine, _ := inv.Find(name) // it was checked
			placement[id.Twin()], standbys = Place{Machine: machine}, append(standbys, id.Twin())
		}
	}
	return standbys, inv.givePorts(placement, slices.Concat(placed, standbys), held)
}
