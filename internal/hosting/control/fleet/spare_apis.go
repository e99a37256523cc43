package fleet

import (
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/census"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// spareAPIs finds out whether an outage leaves an API that reaches every zone which any does. It is used with
// the client's lock held, and is nil if no API goes.
type spareAPIs struct {
	client *Client
	outage *outage
	all    []node.ID
	// answered and through have a question and the probes for each API but the client's own.
	answered map[node.ID]func() bool
	through  map[node.ID]*census.Probing
}

func (d *Client) askAPIs(o *outage, all []node.ID) *spareAPIs {
	s := &spareAPIs{d, o, all, map[node.ID]func() bool{}, map[node.ID]*census.Probing{}}
	var agents []node.ID
	for _, z := range d.watcher.InService {
		agents = append(agents, o.staying(z.IDs)...)
	}
	taken := d.census
	for _, api := range all {
		if !s.isOwn(api) {
			s.through[api] = taken.ProbeEach(map[node.ID][]node.ID{api: agents})
		}
	}
	d.node.Post(func(node.Time) {
		d.watcher.Lock()
		defer d.watcher.Unlock()
		for api := range s.through {
			s.answered[api] = taken.AskAPI(time.Now(), api)
		}
	})
	return s
}

func (s *spareAPIs) isOwn(api node.ID) bool { return api == s.client.self }

func (s *spareAPIs) probings() []*census.Probing {
	if s == nil {
		return nil
	}
	return slices.Collect(maps.Values(s.through))
}

// lacking reports whether no API that stays has shown that it would do.
func (s *spareAPIs) lacking() bool {
	return s != nil && !slices.ContainsFunc(s.outage.staying(s.all), s.wouldDo)
}

// awaited is also true while another API, which goes, may yet reach a zone that seems down from here.
func (s *spareAPIs) awaited() bool {
	if s == nil {
		return false
	}
	anotherGoes := s.outage.takesAny(slices.Collect(maps.Keys(s.through)))
	seemsDown := func(z *picture.Zone) bool { return !mostAreHeard(z) && !s.goesOn(z) }
	return s.lacking() || (anotherGoes && slices.ContainsFunc(s.client.watcher.InService, seemsDown))
}

func (s *spareAPIs) wouldDo(api node.ID) bool {
	works := s.answered[api]
	if s.isOwn(api) {
		works = s.client.hearsMajority
	}
	misses := func(z *picture.Zone) bool { return s.goesOn(z) && !s.serves(api, z) }
	return works != nil && works() && !slices.ContainsFunc(s.client.watcher.InService, misses)
}

// goesOn reports whether most of a zone's agents stay, and are heard by some API.
func (s *spareAPIs) goesOn(z *picture.Zone) bool {
	return s.mostStay(z, func(agent node.ID) bool {
		heard := z.Agents[agent.Index()].HealthAt(time.Now()) != picture.AgentSilent
		return heard || slices.ContainsFunc(s.all, func(api node.ID) bool { return s.reached(api, z, agent) })
	})
}

// serves reports whether an API has reached most of a zone's agents, and its leader if that stays.
func (s *spareAPIs) serves(api node.ID, z *picture.Zone) bool {
	if z.State(time.Now(), 0) == picture.Live {
		if leader := z.IDs[z.View.Certificate.Leader]; !s.outage.goes[leader] && !s.reached(api, z, leader) {
			return false
		}
	}
	return s.mostStay(z, func(agent node.ID) bool { return s.reached(api, z, agent) })
}

func (s *spareAPIs) mostStay(z *picture.Zone, counts func(agent node.ID) bool) bool {
	counted := slices.DeleteFunc(s.outage.staying(z.IDs), func(id node.ID) bool { return !counts(id) })
	return len(counted) >= node.Majority(len(z.IDs))
}

// reached reports whether an API has had word with an agent since the question.
func (s *spareAPIs) reached(api node.ID, z *picture.Zone, agent node.ID) bool {
	if s.isOwn(api) {
		return !z.Agents[agent.Index()].Spoke.Before(s.outage.began)
	}
	return s.through[api].Reached(api, agent)
}
