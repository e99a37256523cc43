package grid

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

func (c *checker) curve(_ *Grid, curve *NamedCurve) {
	c.start("curve", string(curve.Name))
	_, builtIn := protection.ParseCurve(string(curve.Name))
	c.need(!builtIn, "name", "is that of a built-in curve")
	c.passes(curve.Table.Validate())
}

func (c *checker) relayType(_ *Grid, pointer **RelayType) {
	t := *pointer
	c.start("relay_type", t.Name)
	c.need(t.Name != DefaultTypeName && t.Name != WideRangeTypeName, "name", "is that of a built-in type")
	c.need(len(t.Curves) > 0, "curves", "is missing")
	for i := range t.Curves {
		offer := &t.Curves[i]
		e := protection.Element{Curve: offer.Curve, Table: offer.Table, PickupA: 1, TMS: 1}
		c.needf(offer.Curve.Known() || offer.Table != nil, "curves", "%q is none of %v, and no [[curve]] has that name", offer.Curve, protection.BuiltIn())
		c.needf(!e.IsFuse(), "curves", "%q is a fuse's", offer.Curve)
		c.needf(t.Offer(offer.Curve) == offer, "curves", "%q is listed twice", offer.Curve)
		c.span("curves.tms", offer.TMS, true)
	}
	c.span("pickup_a", t.PickupA, true)
	c.within("stages", float64(t.Stages), 0, 16)
	c.span("stage_a", t.StageA, t.Stages > 0)
	c.span("delay_s", t.DelayS, t.Stages > 0 || t.LongestTime)
	if t.FlatAt != 0 {
		c.within("flat_at", t.FlatAt, 2, 1000)
	}
	c.oneOf("reset", string(t.Reset), "", string(protection.Instant), string(protection.Disk))
	c.oneOf("power_up", t.PowerUp, "", OnDefault, OnLast)
	c.within("groups", float64(t.Groups), 1, MaxGroups)
	c.lasting("blind", t.Blind, 0, time.Minute)
	c.lasting("write_bound", t.WriteBound, time.Millisecond, longestWriteBound)
	c.lasting("boot", t.Boot, 0, time.Hour)
}

// span checks a range, which must be given exactly if the type has such a setting.
func (c *checker) span(key string, r Range, needed bool) {
	if !needed {
		c.need(r == Range{}, key, "does not apply, since the type has no such setting")
		return
	}
	c.need(r != Range{}, key, "must be given, as { min = 0.5, max = 15, step = 0.01 }")
	c.within(key+".min", r.Min, 0, 1e6)
	c.within(key+".max", r.Max, r.Min, 1e6)
	c.within(key+".step", r.Step, 0, r.Max)
}

func (c *checker) relay(g *Grid, r *Relay) {
	c.start("relay", r.Name)
	c.index("feeder", r.Feeder, len(g.Feeders))
	c.index("line", r.Line, len(g.Lines))
	c.need(r.SwitchTime >= 0, "switch_time", "must not be negative")
	c.need(r.Dwell >= 0, "dwell", "must not be negative")
	c.need(r.DailySwitches >= 0, "daily_switches", "must not be negative")
	c.oneOf("gateway", r.Gateway, "", Watchdog, Plain)
	c.oneOf("fuses", r.Fuses, "", SaveFuses, BlowFuses)
	c.within("breaker_s", r.BreakerS, 0, 2)
	if r.InService != nil {
		if err := r.InService.Validate(); err != nil {
			c.need(false, "in_service", err.Error())
		}
	}
	fastShots := r.FastShots
	if r.Fixed == nil {
		c.adjustable(r)
	} else {
		c.fixed(r)
		fastShots = r.Fixed.FastShots()
	}
	c.need(r.Fuses != "" || fastShots == 0, "fuses", `must say whether the fast shots "save" fuses, or "blow" them`)
	c.need(r.Fuses != SaveFuses || fastShots > 0, "fuses", "only a fast shot can save them, and it has none")
}

func (c *checker) adjustable(r *Relay) {
	c.positive("ct_ratio", r.CTRatio)
	c.within("groups", float64(r.Groups), 1, MaxGroups)
	if t := r.Type; t != nil {
		c.needf(r.Groups <= t.Groups, "groups", "its type %q has only %d", t.Name, t.Groups)
		c.needf(r.Gateway != Watchdog || t.Heartbeat, "gateway", "its type %q has no heartbeat", t.Name)
	}
	c.passes((&protection.Settings{Reclosing: &protection.Reclosing{OpenS: r.OpenS}}).Validate())
	c.need(r.FastShots >= 0 && r.FastShots <= len(r.OpenS), "fast_shots", "must be from 0 to the number of times in open_s, so that the last shot is slow")
}

func (c *checker) fixed(r *Relay) {
	c.notNegative("ct_ratio", r.CTRatio)
	if err := r.Fixed.Validate(); err != nil {
		c.need(false, "fixed", err.Error())
	}
	c.need(r.OpenS == nil, "open_s", "belongs in fixed.reclosing for a fixed device")
	c.need(r.FastShots == 0, "fast_shots", "does not apply to a fixed device, which lists them in fixed.reclosing.fast")
	c.need(r.Type == nil || r.CTRatio > 0, "ct_ratio", "must be given with a type, whose ranges are in secondary amps")
	if r.Fixed.IsFuse() {
		c.unused("a fuse", given{"type": r.Type != nil, "breaker_s": r.BreakerS != 0, "fuses": r.Fuses != "", "fixed.reclosing": r.Fixed.Reclosing != nil})
	}
}

// usedRelay refuses the keys of a relay that nothing would read.
func (c *checker) usedRelay(_ *Grid, r *Relay) {
	c.table, c.name = "relay", r.Name
	c.within("ct_ratio", r.CTRatio, 0, 1e5)
	c.lasting("switch_time", r.SwitchTime, 0, time.Minute)
	if r.InService != nil {
		for i, e := range r.InService.Elements() {
			c.usedElement("in_service."+protection.ElementNames()[i], e)
		}
	}
	s := r.Fixed
	if s == nil {
		c.need(r.CTRatio >= 1, "ct_ratio", "is primary amps for each secondary amp, so it must be 1 or more")
		return
	}
	c.unused("a fixed device", given{
		"groups": r.Groups > 1, "switch_time": r.SwitchTime != 0, "dwell": r.Dwell != 0, "daily_switches": r.DailySwitches != 0, "gateway": r.Gateway != "",
		"accept_blind": r.AcceptBlind,
	})
	for i, e := range s.Elements() {
		key := "fixed." + protection.ElementNames()[i]
		c.usedElement(key, e)
		c.need(e.PickupA == 0 || i < 2 || r.Spec().Directional, key, "does not apply to a device that cannot tell direction")
		c.need(e.PickupA == 0 || i == 0 || !s.IsFuse() && !e.IsFuse(), key, "does not apply: a fuse has a phase element and no other")
	}
	c.need(!s.IsFuse() || s.Fuse || r.NonDirectional, "fixed.fuse", "must be true, since a fuse cannot tell direction")
	for i := range s.FastShots() {
		c.usedElement("fixed.reclosing.fast.phase", &s.Reclosing.Fast[i].Phase)
		c.usedElement("fixed.reclosing.fast.ground", &s.Reclosing.Fast[i].Ground)
	}
}

func (c *checker) usedElement(key string, e *protection.Element) {
	set := e.Curve != "" || slices.ContainsFunc([]float64{e.TMS, e.BackstopS, e.AdderS, e.FlatAt}, func(value float64) bool { return value != 0 })
	c.need(e.PickupA != 0 || !set, key+".pickup_a", "is missing, so the element's other settings would not count")
}
