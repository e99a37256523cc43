package ready

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// Witness is who can tell that a relay has been loaded.
type Witness string

// The witnesses.
const (
	// Operator: no gateway reads its stamp.
	Operator Witness = ""
	// OldGateway stays up on the old plan, fenced, and reads the new stamp.
	OldGateway Witness = "old gateway"
	// NewGateway reads the stamp of a relay that an amendment adds, before the agents start.
	NewGateway Witness = "new gateway"
)

// Loading is what one step asks to be entered in a relay.
type Loading struct {
	Name    string     `json:"name"`
	Step    int        `json:"step"`
	Stamp   plan.Stamp `json:"stamp,omitempty"`
	Default plan.Group `json:"default"`
	// Changes says that its settings are other than they were.
	Changes bool    `json:"changes,omitempty"`
	Witness Witness `json:"witness,omitempty"`
}

// NeedsWord reports whether only the operator can say that it is done.
func (l Loading) NeedsWord() bool { return l.Changes && l.Witness == Operator }

func holdsOtherSettings(g picture.Gateway) bool { return g.Settings == device.OtherSettings.String() }

// loaded judges a relay of an earlier wave by its old gateway. One that is silent has been seen or answered for, unless its wave was the last.
func (s *survey) loaded(g picture.Gateway, loading Loading) {
	switch {
	case !g.Answers && loading.Step == s.Step-1 && loading.Changes:
		s.miss(g.Node, g.Name)
	case !g.Answers:
	case g.Obeys:
		s.unfenced(g.Name, g.Node)
	case g.Stamp == nil:
		s.object("the gateway of %s (%s) cannot read it: if it is loaded and will stay so, stop that gateway, and name it with --unheard and --loaded", g.Name, g.Node)
	case *g.Stamp != loading.Stamp:
		s.object("%s shows the stamp %d, and not its new one, %d, so step %d is not done: load it. If its profile is new, restart its gateway", g.Name, *g.Stamp, loading.Stamp, loading.Step)
	case *g.Group != loading.Default:
		s.offNewDefault(g, loading.Default)
	}
}

func (s *survey) offNewDefault(g picture.Gateway, group plan.Group) {
	s.object("%s is on group %d, and not on its new default, %d: has it been loaded?", g.Name, *g.Group, group)
}

// unvouched objects to each loading of the last step that neither a gateway nor the operator has told of.
func (s *survey) unvouched() {
	var names []string
	for _, id := range slices.Sorted(maps.Keys(s.Loadings)) {
		loading := s.Loadings[id]
		_, silent := s.silent[id]
		needsWord := loading.Step == s.Step-1 && (loading.NeedsWord() || loading.Changes && silent)
		if needsWord && !slices.Contains(s.Loaded, id) {
			names = append(names, loading.Name+" ("+id.String()+")")
		}
	}
	if len(names) > 0 {
		s.askWord(strings.Join(names, ", "))
	}
}

func (s *survey) askWord(names string) {
	s.object("no gateway reads the stamp of: %s. Give what was read from each with --found, or compare it with the new groups.csv and name it with --loaded", names)
}

// lostWitness reports whether nobody has told of a new relay's loading, since its profile has been mended to read no stamp.
func (s *survey) lostWitness(g picture.Gateway) bool {
	return s.Loadings[g.Node].Witness == NewGateway && g.Settings == device.Unchecked.String() && !slices.Contains(s.Loaded, g.Node)
}

// loadedEarly objects to a relay that should still hold the old plan.
func (s *survey) loadedEarly(g picture.Gateway) {
	s.object("%s (%s) does not show the running plan's stamp: load it with that plan. If it has the new one already, "+
		"leave it so: stop its gateway, and name that with --unheard", g.Name, g.Node)
}

// unloaded checks that every relay still holds the old plan.
func (s *survey) unloaded(ctx context.Context) error {
	return s.gateways(ctx, func(g picture.Gateway) {
		switch {
		case holdsOtherSettings(g):
			s.object("%s (%s) does not show the old plan's stamp: finish the change, or load it with that plan again", g.Name, g.Node)
		case g.Stamp == nil || s.Loadings[g.Node].NeedsWord():
			s.miss(g.Node, g.Name)
		}
	})
}
