package launch

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/truegrid"
)

// coresPerGrid is how many cores it takes to be worth another grid process.
const coresPerGrid = 4

// Secret is what a run's keys are derived from, so that no machine needs a list of them all. A node
// process is given only its own key.
type Secret string

// NewSecret returns the secret of a new run.
func NewSecret() Secret { return Secret(rand.Text()) }

// Derive returns a key for one purpose.
func (s Secret) Derive(purpose string) [32]byte {
	return sha256.Sum256([]byte(string(s) + " " + purpose))
}

func (s Secret) key(id node.ID) keys.Private { return keys.FromSeed(id, s.Derive(id.String())) }

// Header returns a run's header, but for its machines.
func Header(t *timeline.Timeline, control node.Control, secret Secret) *history.Header {
	h := t.Header(control)
	h.Breaker = truegrid.Breaker
	for _, zone := range t.Plan.Zones {
		for i := range zone.Agents {
			id := node.Agent(zone.Index, i)
			h.Keys[id] = history.Hash(secret.key(id).Public().Signing)
		}
	}
	return h
}

// arrange deals this machine's nodes and substations out to processes, in the order of their start.
func (l *launcher) arrange() {
	var homes []*station
	for _, at := range l.Timeline.Stations {
		s := newStation(l, at)
		if l.stations = append(l.stations, s); s.home {
			homes = append(homes, s)
		}
	}
	for i := range min(len(homes), (runtime.NumCPU()+coresPerGrid-1)/coresPerGrid) {
		l.grids = append(l.grids, &process{role: "grid", socket: fmt.Sprintf("grid-%d.socket", i)})
	}
	for i, s := range homes {
		s.grid = l.grids[i%len(l.grids)]
		s.grid.stations = append(s.grid.stations, s)
	}
	var agents, field []*process
	for _, s := range l.stations {
		byRole := map[node.Role][]*member{}
		for _, id := range s.Nodes() {
			if l.Machine.Hosts(id) {
				m := &member{id: id, slot: len(l.members), station: s}
				l.members[id], byRole[id.Role()] = m, append(byRole[id.Role()], m)
			}
		}
		agents = append(agents, pack(byRole[node.RoleAgent], 1)...)
		// Sites first, so that they have their permits by the time that the last relay has an epoch.
		field = append(field, pack(slices.Concat(byRole[node.RoleSite], byRole[node.RoleRelay]), l.Pack)...)
	}
	l.processes = slices.Concat(l.grids, agents, field)
}

func pack(members []*member, most int) (processes []*process) {
	roles := map[node.Role]string{node.RoleAgent: "agent", node.RoleRelay: "relay", node.RoleSite: "site"}
	for together := range slices.Chunk(members, most) {
		p := &process{role: roles[together[0].id.Role()], members: together}
		if p.role != "agent" {
			p.socket = together[0].station.grid.socket
		}
		if p.packed() {
			p.role = "packed"
		}
		for _, m := range together {
			m.process = p
		}
		processes = append(processes, p)
	}
	return processes
}

// furnish writes each node's files. On a first start it empties the agents' disks too.
func (l *launcher) furnish(ctx context.Context) error {
	folder := filepath.Join(l.Work.Dir, rig.NodeFolder)
	if err := os.RemoveAll(folder); err != nil {
		return err
	}
	if err := os.Mkdir(folder, 0o700); err != nil {
		return err
	}
	var known sync.Map
	peer := func(id node.ID) service.Peer {
		found, ok := known.Load(id)
		if !ok {
			found, _ = known.LoadOrStore(id, l.peer(id))
		}
		return found.(service.Peer)
	}
	planned := l.Timeline.PartialPlan()
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(min(8, runtime.GOMAXPROCS(0)))
	for id := range l.members {
		writers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			c := service.Configure(planned, id, l.Machine.Listen(id), peer)
			if l.trainer != nil {
				c.Admit(peer(node.Operator(0)))
			}
			return l.furnishNode(folder, c)
		})
	}
	return writers.Wait()
}

func (s *Share) peer(id node.ID) service.Peer {
	return service.Peer{Public: s.Secret.key(id).Public(), Address: s.Machine.Address(id)}
}

func (l *launcher) furnishNode(folder string, c *service.Config) (err error) {
	switch id := c.Node; id.Role() {
	case node.RoleAgent:
		if c.Data = l.diskOf(id); l.past.last == 0 {
			err = os.RemoveAll(c.Data)
		}
	case node.RoleRelay:
		err = rig.SaveModel(l.Work.Dir, id, &l.members[id].station.Zone(id.Zone()).Relays[id.Index()])
	default:
	}
	if err != nil {
		return err
	}
	if err := l.Secret.key(c.Node).Save(filepath.Join(folder, c.Key)); err != nil {
		return err
	}
	return c.Save(filepath.Join(folder, service.FileName(c.Node)))
}

func (l *launcher) diskOf(agent node.ID) string {
	return filepath.Join(l.Data, "disks", agent.String())
}
