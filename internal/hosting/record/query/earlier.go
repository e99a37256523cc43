package query

import (
	"encoding/json"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Sought is a relay as today's deployment knows it.
type Sought struct {
	Name  string
	Relay node.ID
}

// Origin is an earlier deployment that had a relay, and the relay's number there.
type Origin struct {
	Deployment string `json:",omitempty"`
	Relay      node.ID
	// Unnamed says that its record has no list of members, so that only the number is the same.
	Unnamed bool `json:",omitempty"`
}

// Tour takes a search to each of some agents in turn, to Advance it there.
type Tour func(search []byte) ([]byte, error)

// origins lists what a relay may be called in one record that was set aside.
func (s *Sought) origins(folder string) (origins []Origin, err error) {
	members, err := record.ReadMembers(folder)
	if len(members.Names) == 0 && isOfZone(filepath.Join(folder, record.Folder), s.Relay.Zone()) {
		return []Origin{{Deployment: members.Deployment, Relay: s.Relay, Unnamed: true}}, err
	}
	for _, id := range slices.Sorted(maps.Keys(members.Names)) {
		if id.Role() == node.RoleRelay && members.Names[id] == s.Name {
			origins = append(origins, Origin{Deployment: members.Deployment, Relay: id})
		}
	}
	return origins, err
}

// isOfZone reports whether a record, or a copy in it, begins with that zone's header.
func isOfZone(dir string, zone int) bool {
	return slices.ContainsFunc(append(record.CopiesIn(dir), dir), func(dir string) bool {
		names, _ := record.Days(dir)
		return len(names) > 0 && record.WithFile(filepath.Join(dir, names[0]), zone, func(f *record.DayFile) error {
			return f.ReadSpans(record.Head(), func(*record.Entry, int64) {})
		}) == nil
	})
}

// advanceEarlier lists the origins that a data folder has or, once the search has one, reads its records.
func (q *query) advanceEarlier(data string) error {
	for _, folder := range record.EarlierIn(data) {
		origins, err := q.Sought.origins(folder)
		if err == nil && q.Origin != nil && slices.Contains(origins, *q.Origin) {
			err = q.searchAll(filepath.Join(folder, record.Folder))
		}
		if err != nil {
			return err
		}
		q.Origins = append(q.Origins, origins...)
	}
	return nil
}

// Origins asks some agents which earlier deployments' records they have of a relay.
func Origins(relay Sought, tour Tour) ([]Origin, error) {
	search, err := json.Marshal(&query{Version: record.Version, Relay: relay.Relay, Sought: &relay})
	if err == nil {
		search, err = tour(search)
	}
	if err != nil {
		return nil, err
	}
	q, err := parseSearch(search)
	if err != nil {
		return nil, err
	}
	return q.Origins, nil
}

// GatherEarlier is Gather for records that were set aside, given a tour of the agents that have each.
// It takes one that vouches for the time or, failing that, the one whose word is latest.
func GatherEarlier(relay Sought, at time.Time, tours map[Origin]Tour) (Stay, error) {
	var stays []Stay
	for origin, tour := range tours {
		stay, err := gather(query{Relay: origin.Relay, At: at, Sought: &relay, Origin: &origin}, tour)
		if errors.Is(err, ErrUnknown) {
			continue
		}
		if err != nil {
			return Stay{}, err
		}
		if origin.Unnamed {
			stay.AddDoubt("it is from a record that was set aside, which does not say what its numbers stood for")
		}
		stay.SetAside = true
		stays = append(stays, stay)
	}
	if len(stays) == 0 {
		return Stay{}, ErrUnknown
	}
	vouching := slices.DeleteFunc(slices.Clone(stays), func(s Stay) bool { return s.Doubt != "" })
	if len(vouching) > 0 {
		stays = vouching
	}
	best := slices.MaxFunc(stays, func(a, b Stay) int { return a.Since.Compare(b.Since) })
	if len(vouching) > 1 {
		best.distrust("two earlier deployments recorded a relay of that name at that time, so one was a rehearsal")
	}
	return best, nil
}

// queryEarlier is GatherEarlier on this machine.
func queryEarlier(dirs []string, relay node.ID, at time.Time, tour Tour) (Stay, error) {
	sought := Sought{Relay: relay}
	for i := 0; i < len(dirs) && sought.Name == ""; i++ {
		members, err := record.ReadMembers(filepath.Dir(dirs[i]))
		if err != nil {
			return Stay{}, err
		}
		sought.Name = members.Names[relay]
	}
	origins, err := Origins(sought, tour)
	if err != nil {
		return Stay{}, err
	}
	tours := map[Origin]Tour{}
	for _, origin := range origins {
		tours[origin] = tour
	}
	return GatherEarlier(sought, at, tours)
}
