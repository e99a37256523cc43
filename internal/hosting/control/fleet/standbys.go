package fleet

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// survivor is the one of a relay's two nodes that would stay, if the other would go.
func (o *outage) survivor(z *picture.Zone, relay int) (id node.ID, one bool) {
	id = node.Relay(z.Plan.Index, relay)
	if o.goes[id] {
		id = id.Twin()
	}
	return id, z.Paired(relay) && !o.goes[id] && o.goes[id.Twin()]
}

// survivors lists those of a zone.
func (o *outage) survivors(z *picture.Zone) (ids []node.ID) {
	for r := range z.Plan.Relays {
		if id, one := o.survivor(z, r); one {
			ids = append(ids, id)
		}
	}
	return ids
}

// checkNodes returns, for each zone with survivors, what its leader has heard of them since the question.
func (d *Client) checkNodes(ctx context.Context, o *outage) map[*picture.Zone]*wire.NodeCheck {
	checks, awaited := map[*picture.Zone]*wire.NodeCheck{}, map[*picture.Zone][]node.ID{}
	d.watcher.Lock()
	for _, z := range o.zones {
		if ids := o.survivors(z); ids != nil {
			checks[z], awaited[z] = new(wire.NodeCheck), ids
		}
	}
	d.watcher.Unlock()
	var calling sync.WaitGroup
	for z, ids := range awaited {
		request := func(node.Time) *operator.Request { return nodeCheck(z.IDs, ids, checks[z]) }
		calling.Go(func() { d.watcher.Await(ctx, request) })
	}
	calling.Wait()
	return checks
}

// nodeCheck asks whichever of some agents leads, until some nodes have all answered it or had their time. It keeps the last reply in check.
func nodeCheck(agents, awaited []node.ID, check *wire.NodeCheck) *operator.Request {
	question := new(wire.NodeCheck)
	hear := func(_ node.Time, _ node.ID, body codec.Value) bool {
		heard, ok := body.(*wire.NodeCheck)
		if !ok || heard.Term < check.Term {
			return false
		}
		if heard.Term > question.Term {
			question.Term, question.Since = heard.Term, heard.Since
		}
		if heard.Since == question.Since {
			*check = *heard
		}
		return check.Over || !slices.ContainsFunc(awaited, func(id node.ID) bool { return !slices.Contains(check.Answered, id) })
	}
	return &operator.Request{To: agents, Message: question, Reply: hear, Pause: nodeCheckPause, Until: node.Never}
}

// nodeCheckPause keeps the questions about thousands of zones from crowding out their answers.
const nodeCheckPause = 200 * time.Millisecond

// fate is what an outage does to a relay.
type fate int

const (
	untouched fate = iota
	takenOver
	unserved
)

func (o *outage) fateOf(z *picture.Zone, relay int) fate {
	principal := node.Relay(z.Plan.Index, relay)
	id, one := o.survivor(z, relay)
	switch {
	case !one && o.goes[principal]:
		return unserved
	case !one:
		return untouched
	case o.checks[z] == nil || !slices.Contains(o.checks[z].Answered, id):
		return unserved
	case id == z.Serving(relay):
		return untouched
	}
	return takenOver
}

// isUnchecked reports whether the wait has ended before a zone's leader could say that all of its survivors answer, or that one does not.
func (o *outage) isUnchecked(z *picture.Zone) bool {
	return o.strandsAny(z) && (o.checks[z] == nil || !o.checks[z].Over)
}

// strandsAny reports whether a relay's other node would stay, but cannot be counted on.
func (o *outage) strandsAny(z *picture.Zone) bool {
	for r := range z.Plan.Relays {
		if _, one := o.survivor(z, r); one && o.fateOf(z, r) == unserved {
			return true
		}
	}
	return false
}

// relaysWith names those of a zone's relays that would meet a fate.
func (o *outage) relaysWith(z *picture.Zone, f fate) (names []string) {
	for r := range z.Plan.Relays {
		if o.fateOf(z, r) == f {
			names = append(names, z.Plan.Relays[r].Name)
		}
	}
	return names
}
