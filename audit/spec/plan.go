// Package spec is the audit's own reading of the documents: the plan file, its table, the relay
// curves and the certificate. It shares no code with the product.
package spec

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"slices"
	"time"
)

// Plan is a plan file.
type Plan struct {
	Version int
	Digest  string
	Sites   []Site
	Zones   []*Zone `json:"-"`
	// Former is the plan before a rollout, under which the older epochs are signed.
	Former *Plan `json:"-"`
}

// Site is a source or a transfer.
type Site struct {
	Index                  int
	Name, Control, Refused string
	Transfer, Island       bool
	Bands, Zones           []int
}

// Level is the lowest band that holds an output, in thousandths of nameplate.
func (s *Site) Level(output int) int {
	for i, top := range s.Bands {
		if max(output, -output) <= top {
			return i + 1
		}
	}
	return len(s.Bands)
}

// Zone is one feeder.
type Zone struct {
	Index, Agents int
	Name          string
	Relays        []Relay
	Sites         []Site
	Bounds        []bound
	Pairs         []Pair
	Modes         []Mode
}

// Relay is a ladder of groups, whose last is normal's default, and the other modes' defaults.
type Relay struct {
	Name           string
	OnTie          bool `json:"on_tie"`
	Ladder, Others []Settings
	Timeout        time.Duration `json:"timeout_ns"`
	WriteBound     time.Duration `json:"write_bound_ns"`
	Boot           time.Duration `json:"boot_ns"`
	Valid          [][]condition
	SwitchTime     time.Duration `json:"switch_time_ns"`
	Stagger        time.Duration `json:"stagger_ns"`
	Dwell          time.Duration `json:"dwell_ns"`
	Budget         int           `json:"daily_switches"`
	Stamp          int
	// Band is set for a fuse that relays wait for only so long.
	Band *struct {
		WaitS float64 `json:"wait_s"`
	}
}

// Groups are all that the relay has, in order.
func (r *Relay) Groups() []Settings { return slices.Concat(r.Ladder, r.Others) }

// SetLike reports whether a relay needs nothing entered to become another.
func (r *Relay) SetLike(other *Relay) bool {
	return reflect.DeepEqual(r.Groups(), other.Groups()) && r.Timeout == other.Timeout && r.Stagger == other.Stagger
}

// Settings are those of a group, which the relay must have.
func (r *Relay) Settings(group int) *Settings {
	if group > len(r.Ladder) {
		return &r.Others[group-len(r.Ladder)-1]
	}
	return &r.Ladder[group-1]
}

// Leased reports whether a group needs a lease.
func (r *Relay) Leased(group int) bool { return 0 < group && group < len(r.Ladder) }

// Fallback is where a group leads without one.
func (r *Relay) Fallback(group int) int { return max(group, len(r.Ladder)) }

// Pair is a primary and its backup, listed in the backup's zone.
type Pair struct {
	PrimaryZone     int `json:"primary_zone"`
	Primary, Backup int
	Ordered         bool
	Compatible      [][][]condition
}

type bound struct {
	Transfer *int
	Base     int
	Terms    []struct {
		Site int
		Amps []int
	}
}

type condition struct{ B, Max int }

// ReadPlan reads a plan file.
func ReadPlan(path string) (*Plan, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	text, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	lines, p := json.NewDecoder(text), new(Plan)
	for err = lines.Decode(p); err == nil && lines.More(); {
		p.Zones = append(p.Zones, new(Zone))
		err = lines.Decode(p.Zones[len(p.Zones)-1])
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if p.Version != 1 {
		return nil, fmt.Errorf("%s: version %d is unknown", path, p.Version)
	}
	return p, nil
}

// State gives a site's level, and a relay's group: 0 if it trips nothing.
type State interface {
	Level(site int) int
	Group(zone, relay int) int
}

// Conflict describes the first thing in a state that the zone's table forbids, or is empty.
// Other modes' groups are left to Disorder.
func (z *Zone) Conflict(s State) string {
	for r := range z.Relays {
		if g := s.Group(z.Index, r); g > len(z.Relays[r].Ladder)+len(z.Relays[r].Others) || g > 0 && g <= len(z.Relays[r].Ladder) && !z.meets(z.Relays[r].Valid[g-1], s) {
			return fmt.Sprintf("r%d.%d is on group %d, which is not valid", z.Index, r, g)
		}
	}
	for _, pair := range z.Pairs {
		p, b := s.Group(pair.PrimaryZone, pair.Primary), s.Group(z.Index, pair.Backup)
		if p > 0 && b > 0 && p <= len(pair.Compatible) && b <= len(pair.Compatible[p-1]) && !z.meets(pair.Compatible[p-1][b-1], s) {
			return fmt.Sprintf("backup r%d.%d on group %d does not trail r%d.%d on group %d", z.Index, pair.Backup, b, pair.PrimaryZone, pair.Primary, p)
		}
	}
	return ""
}

func (z *Zone) meets(conditions []condition, s State) bool {
	for _, c := range conditions {
		if c.B < 0 {
			return false
		}
		b := &z.Bounds[c.B]
		if b.Transfer != nil && s.Level(z.Sites[*b.Transfer].Index) == 0 {
			continue
		}
		amps := b.Base
		for _, term := range b.Terms {
			if level := s.Level(z.Sites[term.Site].Index); level > 0 {
				amps += term.Amps[level-1]
			}
		}
		if amps > c.Max {
			return false
		}
	}
	return true
}

// Defaults returns each relay's top group, by node.
func (p *Plan) Defaults() map[string]*Settings {
	defaults := map[string]*Settings{}
	for _, z := range p.Zones {
		for i, r := range z.Relays {
			defaults[fmt.Sprintf("r%d.%d", z.Index, i)] = &r.Ladder[len(r.Ladder)-1]
		}
	}
	return defaults
}
