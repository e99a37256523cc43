package ready

import (
	"context"
	"net/url"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
)

// dialling is how long a relay's node is given to read it, if it has a standby. Only the node that serves stays connected.
const dialling = "?wait=6s"

// askGateways asks a second time, and waits for longer, if a node had yet to dial its relay.
func (s *survey) askGateways(ctx context.Context, name string) (picture.Gateways, error) {
	path := "zones/" + url.PathEscape(name) + "/gateways"
	zone, err := get[picture.Gateways](ctx, s, path+silence)
	if slices.ContainsFunc(zone.Gateways, zone.MayBeDialling) {
		return get[picture.Gateways](ctx, s, path+dialling)
	}
	return zone, err
}

// standby judges a relay's second node. It must be fenced, stopped and restarted as the first is, but only the first shows the relay.
func (s *survey) standby(g picture.Gateway) {
	step, staysUp := s.Taken[g.Node], s.Loadings[g.Node.Principal()].Witness == OldGateway
	switch {
	case s.Needs == Unloaded:
	case s.Needs == Restarted:
		s.onNewPlan(g)
	case !g.Answers && step == 0:
		s.miss(g.Node, g.Name)
	case !g.Answers, s.Needs != Stopped:
	case step > 0 && !staysUp:
		s.stillRuns(g, step)
	case g.Obeys:
		s.unfenced(g.Name, g.Node)
	}
}
