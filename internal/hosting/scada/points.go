// Package scada is a DNP3 outstation for the control room's master. It is only a client of the API, and keeps nothing.
package scada

import (
	"io"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
)

// Input is one of a feeder's binary inputs. Masters are set up with these numbers, so none may ever change.
type Input int

// The inputs.
const (
	Ordered   Input = iota // The feeder's orders come to the mode, whoever gave them.
	Achieved               // The feeder has the mode, with no exception.
	Stalled                // A change of mode has stalled.
	Stale                  // The zone's leader or the API does not answer.
	Short                  // Nothing is moving, but the feeder has less than the mode, or than a standing order for fire, such as partial or no-reclose.
	Changing               // A change of mode is under way, stalled or not.
	Normal                 // The feeder is in normal.
	Standing               // A standing order has started, and has not ended.
	perFeeder = iota
)

// mostFeeders is how many have room among DNP3's indices.
const mostFeeders = 1 << 16 / perFeeder

// firstAbnormal is the index of the output that declares feeder 0 abnormal. Those below it order the mode.
const firstAbnormal = mostFeeders

func declares(output int) bool { return output >= firstAbnormal }

func (in Input) String() string {
	return [perFeeder]string{"ordered", "achieved", "stalled", "stale", "short", "changing", "normal", "standing"}[in]
}

// Of is the input's index for a feeder. A feeder's number is that of its zone, which no amendment changes or gives to another.
func (in Input) Of(feeder int) int { return feeder*perFeeder + int(in) }

// snapshot is one answer of the API. Its feeders are in the places of their numbers, with nil for any that has been removed.
type snapshot struct {
	mode    string
	feeders []*describe.Summary
	// own are the feeders of the token, which the record knows as by.
	own []string
	by  string
}

func snapshotOf(u *api.Utility, mode string) *snapshot {
	p := &snapshot{mode: mode, own: u.User.Zones, by: u.User.By}
	for i := range u.Zones {
		zone := &u.Zones[i]
		p.feeders = append(p.feeders, make([]*describe.Summary, max(0, zone.Number+1-len(p.feeders)))...)
		p.feeders[zone.Number] = zone
	}
	return p
}

// unheard is the snapshot of the same feeders, with nothing known of them.
func (p *snapshot) unheard() *snapshot {
	lost := &snapshot{mode: p.mode, own: p.own, by: p.by, feeders: slices.Clone(p.feeders)}
	for i, zone := range p.feeders {
		if zone != nil {
			lost.feeders[i] = &describe.Summary{Name: zone.Name, Modes: zone.Modes, Abnormal: zone.Abnormal, State: picture.Unheard}
		}
	}
	return lost
}

// feeder is the one that an output is for, or nil.
func (p *snapshot) feeder(output int) *describe.Summary {
	number := output
	if declares(output) {
		number -= firstAbnormal
	}
	if number >= len(p.feeders) {
		return nil
	}
	return p.feeders[number]
}

// known has those of a feeder's inputs that can be vouched for.
func (p *snapshot) known(zone *describe.Summary) map[Input]bool {
	if zone.State != picture.Live {
		return map[Input]bool{Stale: true}
	}
	known := map[Input]bool{
		Stale: false, Changing: zone.Change != nil, Stalled: zone.Change != nil && zone.Change.Stalled,
		Standing: slices.ContainsFunc(zone.Orders, func(o describe.ZoneOrder) bool { return o.State != describe.OrderScheduled && !o.Ended }),
	}
	if zone.OrderedMode != nil {
		known[Ordered] = *zone.OrderedMode == p.mode
	}
	if zone.Mode != nil {
		known[Achieved], known[Normal] = *zone.Mode == p.mode, *zone.Mode == plan.Normal
		// A feeder that lacks the mode, or has a waiver, is under an order that it does not follow.
		unmet := slices.ContainsFunc(zone.Orders, func(o describe.ZoneOrder) bool {
			return o.State == describe.OrderUnmet && plan.ForFire(o.Mode) && !achieved.IsFastTrip(*zone.Mode)
		})
		known[Short] = (known[Ordered] || unmet) && !known[Achieved] && !known[Changing]
	}
	return known
}

// points follow some earlier inputs. One that is not known keeps its last value, with bad quality. Those of a removed feeder are offline.
func (p *snapshot) points(before []dnp3.Bit) (inputs, outputs []dnp3.Bit) {
	outputs = make([]dnp3.Bit, max(len(p.feeders), len(before)/perFeeder))
	inputs = make([]dnp3.Bit, len(outputs)*perFeeder)
	abnormal := make([]dnp3.Bit, len(outputs))
	for number, zone := range p.feeders {
		if zone == nil {
			continue
		}
		abnormal[number] = dnp3.Bit{On: len(zone.Abnormal) > 0, Quality: dnp3.Lost}
		if zone.State == picture.Live {
			abnormal[number].Quality = dnp3.Good
		}
		known := p.known(zone)
		for in := range Input(perFeeder) {
			i := in.Of(number)
			inputs[i] = dnp3.Bit{On: i < len(before) && before[i].On, Quality: dnp3.Lost}
			if on, vouched := known[in]; vouched {
				inputs[i] = dnp3.Bit{On: on, Quality: dnp3.Good}
			}
		}
		outputs[number] = inputs[Ordered.Of(number)]
	}
	gap := slices.Repeat([]dnp3.Bit{{Quality: dnp3.Absent}}, firstAbnormal-len(outputs))
	return inputs, slices.Concat(outputs, gap, abnormal)
}

// bar says why an output has no control, or is 0.
func (p *snapshot) bar(output int) dnp3.Status {
	switch zone := p.feeder(output); {
	case zone == nil, !declares(output) && !slices.Contains(zone.Modes, p.mode):
		return dnp3.NotSupported
	case !slices.Contains(p.own, zone.Name):
		return dnp3.NotAuthorized
	}
	return 0
}

// isStale reports whether an output has a control, and its feeder is not heard.
func (p *snapshot) isStale(output int) bool {
	return p.bar(output) == 0 && p.feeder(output).State != picture.Live
}

func (p *snapshot) list(out io.Writer) error {
	notes := map[dnp3.Status]string{dnp3.NotSupported: "the feeder has no " + p.mode, dnp3.NotAuthorized: "outside the token's zones"}
	table := sheet.NewWriter(out, "type", "index", "feeder", "substation", "point", "note")
	for number, zone := range p.feeders {
		if zone == nil {
			continue
		}
		table.Row("binary-output", number, zone.Name, zone.Substation, p.mode, notes[p.bar(number)])
		for in := range Input(perFeeder) {
			table.Row("binary-input", in.Of(number), zone.Name, zone.Substation, in.String(), "")
		}
	}
	for number, zone := range p.feeders {
		if zone != nil {
			table.Row("binary-output", firstAbnormal+number, zone.Name, zone.Substation, "abnormal", notes[p.bar(firstAbnormal+number)])
		}
	}
	return table.Flush()
}
