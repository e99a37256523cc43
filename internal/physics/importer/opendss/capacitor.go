package opendss

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
)

// step is one stage of a capacitor bank, with any reactor in series.
//
// Each step of a capacitor has its own `kvar`, where OpenDSS uses the first's.
//
//reference:opendss Where it differs from OpenDSS
type step struct{ kvar, microfarads, r, x, harmonic, on float64 }

// capacitor is a bank as its properties leave it.
type capacitor struct {
	by           string // "kvar", "cuf" or "cmatrix"
	phases       int
	delta, tuned bool
	kv, omega    float64
	steps        []step
}

func (c *capacitor) set(p script.Property) {
	switch p.Name {
	case "phases":
		c.phases = p.Int(1, 3)
	case "conn":
		c.delta = isDelta(p)
	case "kv":
		c.kv = p.Positive()
	case "cmatrix":
		p.Replace()
		c.by = p.Name
	case "numsteps":
		count, first := p.Int(1, 100), c.steps[0]
		if len(c.steps) > 1 {
			if count > len(c.steps) {
				p.Failf("OpenDSS divides a bank only once")
				return
			}
			c.steps = c.steps[:count]
			return
		}
		if first.on = 1; c.by == "kvar" {
			first.kvar, first.r, first.x = first.kvar/float64(count), first.r*float64(count), first.x*float64(count)
		}
		c.steps = slices.Repeat([]step{first}, count)
	case "kvar", "cuf", "r", "xl", "harm", "states":
		c.setSteps(p)
	}
}

func (c *capacitor) setSteps(p script.Property) {
	items := p.AtMost(len(c.steps), "steps")
	if p.Name == "kvar" && len(items) == 1 { // one rating is every step's
		items = slices.Repeat(items, len(c.steps))
	}
	if len(items) < len(c.steps) {
		p.Failf("it needs a value for each of the %d steps", len(c.steps))
	}
	for i, item := range items {
		s := &c.steps[i]
		*map[string]*float64{"kvar": &s.kvar, "cuf": &s.microfarads, "r": &s.r, "xl": &s.x, "harm": &s.harmonic, "states": &s.on}[p.Name] = item.Number()
		if p.Name == "xl" && s.r == 0 {
			s.r = math.Abs(s.x) / 1000
		}
	}
	switch p.Name {
	case "kvar", "cuf":
		c.by = p.Name
	case "xl", "harm":
		c.tuned = p.Name == "harm"
	}
}

func (c *capacitor) derive() {
	for i := range c.steps {
		s := &c.steps[i]
		if c.by == "kvar" {
			s.microfarads = 1e6 / (c.omega * ratedOhm(c.phases, c.delta, c.kv, s.kvar))
		}
		if !c.tuned {
			continue
		}
		if s.x = 0; s.harmonic != 0 {
			s.x = 1e6 / (c.omega * s.microfarads * s.harmonic * s.harmonic)
		}
		if s.r == 0 {
			s.r = s.x / 1000
		}
	}
}

// markSwitched notes the capacitor that a control switches.
func (b *builder) markSwitched(o *script.Object) {
	if o.Class != "capcontrol" {
		return
	} else if !o.Enabled() {
		o.Replace()
		return
	}
	o.All() // whatever is not read from here on is an error
	if p, given := o.Last("capacitor"); given {
		b.switched[b.script.Named(p, "capacitor")] = true
	} else {
		o.Failf("it names no capacitor")
	}
}

// addSteps adds those of a bank's steps that are in service, or those that are out. The latter matter only if a control can close them.
func (b *builder) addSteps(o *script.Object, ohms wires.Matrix, on bool) {
	if b.switched[o] && !inDelta(o) {
		if from, to := b.terminals(o, len(ohms)); from.bus != to.bus && !from.grounded() && !to.grounded() {
			if b.LeaveOut("as the switching of a capacitor in series is not modelled", "the control of "+o.String()); !on {
				return
			}
		}
	}
	first := len(b.Shunts)
	b.addLump(o, ohms)
	for i := first; i < len(b.Shunts); i++ {
		b.Shunts[i].Switched, b.Shunts[i].Open = b.switched[o], !on
	}
}

func (b *builder) addCapacitor(o *script.Object) {
	omega, ratio := 2*math.Pi*b.script.FrequencyHz, b.frequencyRatio(o)
	c := capacitor{by: "kvar", phases: 3, kv: 12.47, omega: omega / ratio, steps: []step{{kvar: 1200, on: 1}}}
	for _, p := range o.All() {
		if c.set(p); p.Ends {
			c.derive()
		}
	}
	if c.derive(); b.switched[o] && (o.Open(1, c.phases) || o.Open(2, c.phases)) { // its control may close it
		for i := range c.steps {
			c.steps[i].on = 0
		}
	} else if b.isCutOff(o, c.phases) {
		return
	}
	b.noteDefault(o, "kvar", "cuf", "cmatrix")
	hasCoil := slices.ContainsFunc(c.steps, func(s step) bool { return s.r != 0 || s.x != 0 })
	if c.by == "cmatrix" {
		p, _ := o.Last("cmatrix")
		if c.delta || hasCoil || len(c.steps) > 1 {
			p.Failf("a matrix cannot be in delta, in steps or in series with a reactor")
		}
		if values := p.Matrix(c.phases); c.steps[0].on != 0 || b.switched[o] {
			b.addSteps(o, wires.Fill(c.phases, func(i, j int) complex128 { return complex(0, values[i][j]*1e-6*omega) }).Inverse(), c.steps[0].on != 0)
		}
		o.Replace("bus1", "bus2")
		return
	}
	// The reactor of a delta bank is in each lead, which is as if each leg had it this many times.
	leads := 1.0
	if c.delta {
		if leads = min(float64(c.phases+1), 3); c.phases == 2 && hasCoil {
			o.Failf("an open delta with a reactor in series is not supported")
		}
	}
	siemens := map[bool]complex128{}
	for _, s := range c.steps {
		if on := s.on != 0; s.microfarads != 0 && (on || b.switched[o]) {
			siemens[on] += 1 / complex(leads*s.r, leads*s.x*ratio-1e6/(omega*s.microfarads))
		}
	}
	for _, on := range [...]bool{true, false} {
		if siemens[on] != 0 {
			b.addSteps(o, wires.Sequence(c.phases, 1/siemens[on], 1/siemens[on]), on)
		}
	}
	if siemens[true] == 0 && siemens[false] == 0 {
		o.Replace("bus1", "bus2")
	} else if c.by == "kvar" {
		b.rateBank(o, c.phases)
	}
}
