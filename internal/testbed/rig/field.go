package rig

import (
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
)

func modelFile(id node.ID) string { return filepath.Join(NodeFolder, id.String()+".model.json") }

// SaveModel writes what a relay's model is built from into the work folder.
func SaveModel(work string, id node.ID, r *plan.Relay) error {
	return files.ReplaceJSON(filepath.Join(work, modelFile(id)), equipment.RelaySpec{ID: id, Ladder: r.Ladder, SwitchTime: r.SwitchTime}, files.Public)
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
