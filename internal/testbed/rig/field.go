package rig

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
)

// Late is how long past its deadline a relay's step must be to be counted. That explains a broken
// promise, and excuses none.
const Late = 100 * time.Millisecond

func modelFile(id node.ID) string { return filepath.Join(NodeFolder, id.String()+".model.json") }

// SaveModel writes what a relay's model is built from into the work folder.
func SaveModel(work string, id node.ID, r *plan.Relay) error {
	return files.ReplaceJSON(filepath.Join(work, modelFile(id)), equipment.RelaySpec{ID: id, Ladder: r.Ladder, SwitchTime: r.SwitchTime}, files.Public)
}

// LoadJSON reads what files.ReplaceJSON wrote.
func LoadJSON(path string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, value); err != nil {
		return &os.PathError{Op: "read", Path: path, Err: err}
	}
	return nil
}

// modelRelay is a relay node with the model of its protection, as one machine.
type modelRelay struct {
	*equipment.Relay
	member  *member
	machine *relay.Relay
	// looked is the true time up to which the model has run, and selected when it last changed group.
	looked, selected time.Duration
	// deadline is the true time at which the node last asked to be stepped.
	deadline time.Duration
}

func (m *member) startRelay() error {
	var spec equipment.RelaySpec
	if err := LoadJSON(modelFile(m.id), &spec); err != nil {
		return err
	}
	r := &modelRelay{member: m, looked: host.Now(), deadline: node.Never}
	r.Relay = equipment.NewRelay(r.looked, spec, m.process)
	m.Setup.Keys = timedKeys{m.Setup.Keys, r}
	r.machine = relay.New(m.Now(), m.Setup, *m.Config.Relay, r)
	m.feed, m.stamp = r.Feed, r.stamp
	return m.Start(r)
}

// timedKeys runs the model on after each signature, so that their time counts in the history.
type timedKeys struct {
	node.Keys
	relay *modelRelay
}

func (k timedKeys) Verify(agent node.ID, message []byte, signature node.Signature) bool {
	defer k.relay.advance()
	return k.Keys.Verify(agent, message, signature)
}

// advance runs the model up to now. A relay's protection does not wait for a core, so the model goes
// through whatever fell due meanwhile, as of its time. Only a pause freezes it.
func (r *modelRelay) advance() {
	now, tally := host.Now(), r.member.tally
	r.member.process.readFeeds(now)
	resumed := time.Duration(tally.Resumed.Load())
	if paused := r.looked < resumed && resumed <= now; !paused {
		for r.Due() < now {
			r.Advance(r.Due())
		}
		if now-max(r.looked, r.deadline) > Late {
			tally.Late.Add(1)
		}
	}
	r.looked = now
	r.Advance(now)
}

// State runs the model up to this instant, as a real relay runs by itself.
func (r *modelRelay) State(now node.Time) relay.State {
	r.advance()
	return r.Relay.State(now)
}

func (r *modelRelay) Select(now node.Time, group plan.Group) {
	r.selected = r.looked
	r.Relay.Select(now, group)
}

// stamp keeps the node's records in order with the model's, however long the process waits for a
// core between acting and telling.
func (r *modelRelay) stamp(event node.Event) time.Duration {
	if _, switched := event.(node.Switched); switched {
		return r.selected
	}
	return r.looked
}

func (r *modelRelay) Receive(now node.Time, datagram []byte) {
	r.advance()
	r.machine.Receive(now, datagram)
}

func (r *modelRelay) Step(now node.Time) node.Time {
	r.advance()
	next := r.machine.Step(now)
	r.deadline = r.member.Host(next)
	return min(next, r.member.Local(r.Due()))
}

// modelSite is a site node with its plant, as one machine.
type modelSite struct {
	*site.Site
	member *member
	plant  *equipment.Plant
}

func (m *member) startSite() error {
	s := &modelSite{Site: site.New(m.Now(), m.Setup, *m.Config.Site), member: m}
	s.plant = equipment.NewPlant(host.Now(), m.id, s.Site, m.process)
	m.feed = s.plant.Feed
	return m.Start(s)
}

func (s *modelSite) Step(node.Time) node.Time {
	return s.member.Local(s.plant.Step(host.Now(), &s.member.clock))
}
