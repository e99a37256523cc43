package importer

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// ownKeys points, by key, at what a user gives an entry by hand and no model does.
type ownKeys[T any] func(*T) (name string, keys []ownKey)

type ownKey struct {
	name  string
	value any
}

// carry gives each entry the user's keys of the earlier one of its name, unless the import has given it its own. usual is an entry with none.
func carry[T any](d *draft.Draft, now, earlier []T, usual T, keysOf ownKeys[T]) {
	compareKeys(d, now, earlier, usual, keysOf, func(name string, was, is ownKey) {
		reflect.ValueOf(is.value).Elem().Set(reflect.ValueOf(was.value).Elem())
		d.Note(was.name+" is kept from the earlier grid (--fresh keeps nothing)", name)
	})
}

// mention is carry for keys that a model or a list may have given. They are only named, since it may have withdrawn them too.
func mention[T any](d *draft.Draft, now, earlier []T, usual T, keysOf ownKeys[T]) {
	compareKeys(d, now, earlier, usual, keysOf, func(name string, was, _ ownKey) { was.noteReplaced(d, name) })
}

// noteReplaced gives each key a note of its own, since a note shows only its first few items.
func (key ownKey) noteReplaced(d *draft.Draft, entry string) {
	d.Note("the import replaces "+key.name+" of the earlier grid", entry)
}

// compareKeys notes the earlier keys that are lost or have another value, and visits those that their entries now lack.
func compareKeys[T any](d *draft.Draft, now, earlier []T, usual T, keysOf ownKeys[T], lacking func(name string, was, is ownKey)) {
	entries := map[string][]ownKey{}
	for i := range now {
		name, keys := keysOf(&now[i])
		entries[name] = keys
	}
	_, unset := keysOf(&usual)
	for i := range earlier {
		name, keys := keysOf(&earlier[i])
		for k, key := range keys {
			switch {
			case reflect.DeepEqual(key, unset[k]) || isProposed(key):
			case entries[name] == nil:
				d.Note("these keys of the earlier grid are lost, as nothing has that name now", key.name+" of "+name)
			case reflect.DeepEqual(entries[name][k], unset[k]):
				lacking(name, key, entries[name][k])
			case !reflect.DeepEqual(entries[name][k], key):
				key.noteReplaced(d, name)
			}
		}
	}
}

// isProposed says whether a key holds a reason that an import gave, and that this one must find again.
func isProposed(key ownKey) bool {
	reason, isText := key.value.(*string)
	return isText && (*reason == noBackupReason || strings.HasPrefix(*reason, secondaryReason))
}

// keepNetworkKeys comes before the fitting, on which they bear.
func keepNetworkKeys(d *draft.Draft, options Options) {
	earlier := options.Earlier
	if earlier == nil {
		return
	}
	limits := []grid.Limits{d.Limits}
	carry(d, limits, []grid.Limits{earlier.Limits}, grid.DefaultLimits(), func(l *grid.Limits) (string, []ownKey) {
		return "limits", []ownKey{{"cold_load", &l.ColdLoad}, {"inrush", &l.Inrush}, {"inrush_s", &l.InrushS}}
	})
	d.Limits = limits[0]
	carry(d, d.Sources, earlier.Sources, grid.Source{}, func(s *grid.Source) (string, []ownKey) {
		return "source " + s.Name, []ownKey{{"outage_factor", &s.OutageFactor}}
	})
	carry(d, d.Lines, earlier.Lines, grid.Line{}, func(l *grid.Line) (string, []ownKey) {
		return "line " + l.Name, []ownKey{{"unprotected", &l.Unprotected}}
	})
	carry(d, d.Sites, earlier.Sites, grid.Site{Control: grid.Nameplate}, func(s *grid.Site) (string, []ownKey) {
		keys := []ownKey{{"trips", &s.Trips}}
		if options.SiteList == "" {
			keys = append(keys, ownKey{"control", &s.Control})
		}
		return "site " + s.Name, keys
	})
}

// keepEquipmentKeys comes once the feeders are formed. A list of relays has the last word on all that it can give.
func keepEquipmentKeys(d *draft.Draft, options Options) {
	earlier := options.Earlier
	if earlier == nil {
		return
	}
	carry(d, d.Feeders, earlier.Feeders, grid.Feeder{Agents: defaultAgents}, func(f *grid.Feeder) (string, []ownKey) {
		return "feeder " + f.Name, []ownKey{{"fire_risk", &f.FireRisk}, {"rural", &f.Rural}, {"agents", &f.Agents}}
	})
	carry(d, d.Transfers, earlier.Transfers, grid.Transfer{}, func(t *grid.Transfer) (string, []ownKey) {
		return "transfer " + t.Name, []ownKey{{"restoration", &t.Restoration}}
	})
	usual := &grid.Relay{Groups: grid.DefaultType().Groups, SwitchTime: grid.DefaultType().Blind}
	planned, fixed := splitRelays(d.Relays)
	plannedEarlier, fixedEarlier := splitRelays(earlier.Relays)
	if options.RelayList == "" {
		carry(d, planned, plannedEarlier, usual, relayKeys)
	} else {
		mention(d, planned, plannedEarlier, usual, relayKeys)
	}
	mention(d, fixed, fixedEarlier, &grid.Relay{}, func(r **grid.Relay) (string, []ownKey) {
		return "relay " + (*r).Name, []ownKey{{"breaker_s", &(*r).BreakerS}, {"no_backup", &(*r).NoBackup}}
	})
	mentionNetworkKeys(d, earlier)
	noteReplaced(d, earlier)
}

// mentionNetworkKeys names the corrections that a proof rests on, and that users make where a model says too little.
func mentionNetworkKeys(d *draft.Draft, earlier *grid.Grid) {
	mention(d, d.Loads, earlier.Loads, grid.Load{}, func(l *grid.Load) (string, []ownKey) {
		return "load " + l.Name, []ownKey{{"start_kva", &l.StartKVA}, {"start_s", &l.StartS}}
	})
	mention(d, d.Shunts, earlier.Shunts, grid.Shunt{}, func(s *grid.Shunt) (string, []ownKey) {
		return "shunt " + s.Name, []ownKey{{"switched", &s.Switched}}
	})
	mention(d, d.Sites, earlier.Sites, grid.Site{}, func(s *grid.Site) (string, []ownKey) {
		return "site " + s.Name, []ownKey{{"limit_pu", &s.LimitPU}, {"x_pu", &s.XPU}, {"x0_pu", &s.X0PU}}
	})
	mention(d, d.Conductors, earlier.Conductors, grid.Conductor{}, func(c *grid.Conductor) (string, []ownKey) {
		return "conductor " + c.Name, []ownKey{{"withstand_ka", &c.WithstandKA}}
	})
	mention(d, d.Transformers, earlier.Transformers, grid.Transformer{}, func(t *grid.Transformer) (string, []ownKey) {
		return "transformer " + t.Name, []ownKey{{"link", &t.Link}, {"service", &t.Service}}
	})
	mention(d, d.Sources, earlier.Sources, grid.Source{}, func(s *grid.Source) (string, []ownKey) {
		return "source " + s.Name, []ownKey{{"outage", &s.Outage}}
	})
	mention(d, d.Islands, earlier.Islands, grid.Island{}, func(i *grid.Island) (string, []ownKey) {
		return "island " + i.Name, []ownKey{{"all", &i.Name}}
	})
	mention(d, d.Transfers, earlier.Transfers, grid.Transfer{}, func(t *grid.Transfer) (string, []ownKey) {
		return "transfer " + t.Name, []ownKey{{"all", &t.Name}}
	})
}

func splitRelays(relays []grid.Relay) (planned, fixed []*grid.Relay) {
	for i := range relays {
		if relays[i].Fixed == nil {
			planned = append(planned, &relays[i])
		} else {
			fixed = append(fixed, &relays[i])
		}
	}
	return planned, fixed
}

func relayKeys(relay **grid.Relay) (string, []ownKey) {
	r := *relay
	return "relay " + r.Name, []ownKey{
		{"type", &r.Type}, {"groups", &r.Groups}, {"switch_time", &r.SwitchTime}, {"directional", &r.NonDirectional},
		{"accept_blind", &r.AcceptBlind}, {"dwell", &r.Dwell}, {"daily_switches", &r.DailySwitches}, {"gateway", &r.Gateway},
		{"breaker_s", &r.BreakerS}, {"open_s", &r.OpenS}, {"fast_shots", &r.FastShots}, {"fuses", &r.Fuses}, {"no_backup", &r.NoBackup},
	}
}

// noteReplaced names what each import works out anew, and a user may have corrected.
func noteReplaced(d *draft.Draft, earlier *grid.Grid) {
	was, is := reflect.ValueOf(earlier.Limits), reflect.ValueOf(d.Limits)
	for i := range was.NumField() {
		if key, _, _ := strings.Cut(was.Type().Field(i).Tag.Get("toml"), ","); !was.Field(i).Equal(is.Field(i)) {
			d.Notes = append(d.Notes, fmt.Sprintf("the limit %s is now %v, and was %v in the earlier grid", key, is.Field(i), was.Field(i)))
		}
	}
	ratios := map[string]float64{}
	for _, relay := range earlier.Relays {
		ratios[relay.Name] = relay.CTRatio
	}
	for _, relay := range d.Relays {
		if ratio := ratios[relay.Name]; ratio != 0 && ratio != relay.CTRatio {
			d.Note("these relays had another ct_ratio in the earlier grid (supply --relays to give the real ones)", relay.Name)
		}
	}
}
