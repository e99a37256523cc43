package worker

import (
	"context"

	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// Rival starts another system's node in place of ours, so that a benchmark can time both among the same
// processes, network, devices and failures. It may take the seats of other nodes too, if their own processes take none.
type Rival func(id node.ID, take func(node.ID) (Seat, error)) error

// Seat is a node with its socket, keys and history, and no machine yet.
type Seat struct {
	*member
	// Life ends if the node is killed in a process that lives on.
	Life context.Context
}

func (m *member) seat() (Seat, error) {
	config, err := loadConfig(m.id)
	if err != nil {
		return Seat{}, err
	}
	n, err := service.Open(m.process.Process, config, m)
	if err != nil {
		return Seat{}, err
	}
	m.surround(n)
	m.join()
	s := Seat{member: m}
	s.Life, m.unseat = context.WithCancel(context.Background())
	return s, nil
}

// Configuration returns any node's, from within a process.
func Configuration(id node.ID) (*nodeconfig.Config, error) { return loadConfig(id) }

// Command goes to the node's modelled device.
func (s Seat) Command(c world.Command) { s.command(c) }

// StartField starts a machine that takes its modelled device's replies.
func (s Seat) StartField(field world.Field) error {
	s.field = field
	return s.Start(s.timed(field.Machine))
}

// Conditions are the node's at this moment. Any goroutine may ask.
func (s Seat) Conditions() *world.Conditions { return s.conditions.Load() }

// Inverter is how a site's modelled equipment behaves.
func (s Seat) Inverter() device.SiteSpec { return s.process.brief.Inverter }
