package opendss

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// instantaneousS is how long OpenDSS's instantaneous stages take. They act on the first shot only.
const instantaneousS = 0.01

var kinds = [2]string{"phase", "ground"}

func (d device) read(relay *grid.Relay) {
	if d.NewNames {
		d.Replace("ratedcurrent", "interruptingrating") // they are only labels
	}
	switch d.Class {
	case "fuse":
		relay.Fixed = d.readFuse()
	case "relay":
		relay.Fixed, relay.BreakerS = d.readRelay(), d.Number("breakertime", 0)
	default:
		relay.Fixed = d.readRecloser()
	}
	if relay.Fixed.Phase.PickupA == 0 && relay.Fixed.Ground.PickupA == 0 {
		d.refuse("it has no curve and no delay, so it never trips")
	}
	if relay.Fixed.FastShots() > 0 {
		relay.Fuses = d.FuseChoice(d.supplied, d.String())
	}
}

// pickup reads a setting whose default in OpenDSS, 1 A, is never what is meant.
func (d device) pickup(names ...string) float64 {
	p, given := d.Last(names...)
	if !given {
		d.refuse("it has no %s, and OpenDSS would take 1 A", names[0])
		return 1
	}
	return max(p.Number(), 0)
}

// A `Fuse` becomes a fixed device, or the link of the service transformer that it is on. `TLink` and `KLink` are the standard links.
// A `CurveMultiplier` gives its size, and its `RatedCurrent` is then only a label.
//
//reference:opendss Protective devices
func (d device) readFuse() *protection.Settings {
	usual, size := "tlink", "ratedcurrent"
	if d.NewNames {
		usual, size = "none", "curvemultiplier"
	}
	curve, ratingA := d.Word("fusecurve", usual), d.pickup(size)
	e := d.element(curve, ratingA, 1)
	if e.AdderS = d.Number("delay", 0); e.AdderS == 0 && d.isLink(curve) {
		d.Links[d.name] = link(curve, ratingA)
	}
	return &protection.Settings{Fuse: true, Phase: e}
}

// readRelay reads a relay, whose delay replaces its curves.
func (d device) readRelay() *protection.Settings {
	var delayS float64
	if p, _ := d.Last("type", "delay"); p.Name == "delay" { // naming a type resets it
		delayS = p.Number()
	}
	var own [2]protection.Element
	for i, kind := range kinds {
		curve, dial := d.curveName(kind+"curve", ""), d.Positive("td"+kind, 1)
		switch {
		case delayS > 0:
			own[i] = protection.Element{Curve: protection.Definite, PickupA: d.pickup(kind + "trip"), TMS: delayS}
		case curve != "":
			own[i] = d.element(curve, d.pickup(kind+"trip"), dial)
		}
	}
	return d.withShots(own, nil, instantaneousS+d.Number("breakertime", 0))
}

// readRecloser reads a recloser, whose delay adds to its curves.
func (d device) readRecloser() *protection.Settings {
	fastShots, delayS := 1, d.Number("delay", 0)
	if p, given := d.Last("numfast"); given {
		fastShots = p.Int(0, 100)
	}
	var slow, fast [2]protection.Element
	for i, kind := range kinds {
		read := func(name, usual, dial, speed string) (e protection.Element) {
			if curve, dial := d.curveName(kind+name, [2]string{usual}[i]), d.Positive("td"+[]string{"ph", "gr"}[i]+dial, 1); curve != "" {
				e = d.element(curve, d.pickup(kind+"trip", []string{"ph", "gnd"}[i]+speed+"pickup"), dial)
				e.AdderS = delayS
			}
			return e
		}
		slow[i], fast[i] = read("delayed", "d", "delayed", "slow"), read("fast", "a", "fast", "fast")
		if fastShots > 0 && fast[i].PickupA == 0 && slow[i].PickupA != 0 {
			d.refuse("it has no %sfast curve, so in OpenDSS that element is blind on the first shot; give one, or numfast=0", kind)
		}
	}
	if fastShots > len(d.intervals()) {
		slow, fastShots = fast, 0
	}
	return d.withShots(slow, slices.Repeat([][2]protection.Element{fast}, fastShots), instantaneousS+2*delayS)
}

// intervals returns the time open before each reclosure.
func (d device) intervals() []float64 {
	usual := []float64{0.5, 2, 2}
	openS, count := usual, len(usual)
	for _, p := range d.All() {
		switch {
		case p.Name == "type":
			openS, count = usual, len(usual)
		case p.Name == "shots":
			count = p.Int(1, protection.MaxShots) - 1
		case p.Name == "recloseintervals" && p.Word() == "none":
			count = 0
		case p.Name == "recloseintervals":
			openS = p.Numbers()
			count = len(openS)
		}
	}
	if count > len(openS) {
		d.refuse("it has %d shots, and only %d recloseintervals", count+1, len(openS))
		return nil
	}
	return openS[:count]
}

// withShots completes a device's settings with its reclosing and its instantaneous stages.
func (d device) withShots(own [2]protection.Element, fast [][2]protection.Element, stageS float64) *protection.Settings {
	openS, first := d.intervals(), own
	if len(fast) > 0 {
		first = fast[0]
	}
	staged := false
	for i, kind := range kinds {
		amps := d.Number(kind+"inst", 0)
		if first[i].PickupA == 0 && (amps > 0 || d.Number(kind+"trip", 1) > 1) {
			d.refuse("its %s element has a pickup and no curve, so in OpenDSS it never trips", kind)
		} else if amps > 0 && d.NewNames {
			d.refuse("an instantaneous stage is not supported under the names of current OpenDSS")
		} else if amps > 0 && amps < first[i].PickupA {
			d.refuse("its %sinst is below the pickup of its curve", kind)
		} else if amps > 0 {
			first[i].Stages, staged = []protection.Stage{{PickupA: amps, DelayS: draft.Round(stageS)}}, true
		}
	}
	switch {
	case len(openS) == 0:
		return &protection.Settings{Fuse: true, Phase: first[0], Ground: first[1]}
	case len(fast) > 0:
		fast[0] = first
	case staged:
		fast = append(fast, first)
	}
	s := &protection.Settings{Fuse: true, Phase: own[0], Ground: own[1], Reclosing: &protection.Reclosing{OpenS: openS}}
	for _, shot := range fast {
		s.Reclosing.Fast = append(s.Reclosing.Fast, protection.Shot{Phase: shot[0], Ground: shot[1]})
	}
	return s
}

func (d device) curveName(property, usual string) string {
	if d.NewNames {
		usual = ""
	}
	name := d.Word(property, usual)
	if name == "none" {
		return ""
	}
	return name
}
