package emulate

import (
	"errors"
	"log/slog"
	"math"
	"strconv"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// limitStep is how finely an inverter on a bench follows a limit, in thousandths.
//
// It follows a limit to the 0.5% below, after `--obey`.
//
//reference:emulators The inverter
const limitStep = 5

// InverterBench is a modelled inverter with no grid around it, and its port.
type InverterBench struct {
	realTime[*model.Inverter]
	*InverterFront
	// offered and limit are used only within Access. limit is -1 while it must stay off.
	offered plan.Status
	limit   int
}

// NewInverterBench serves an inverter of a size, with no sun, until Close.
func NewInverterBench(address string, kW float64, spec device.SiteSpec, log *slog.Logger, quirks ...Quirk) (*InverterBench, error) {
	return NewInverterBenchIn(host.Linux{}, address, kW, spec, log, quirks...)
}

// NewInverterBenchIn is NewInverterBench on any world's network.
func NewInverterBenchIn(world host.World, address string, kW float64, spec device.SiteSpec, log *slog.Logger, quirks ...Quirk) (_ *InverterBench, err error) {
	site := &plan.Site{KVA: kW}
	for band := uint16(limitStep); band <= plan.FullOutput; band += limitStep {
		site.Bands = append(site.Bands, band)
	}
	b, v := &InverterBench{limit: plan.FullOutput}, model.NewInverter(0, site, spec)
	v.Flow = func(output plan.Status, level plan.Level) {
		if b.limit = limitStep * int(level); level == 0 {
			b.limit = -1
		}
		inKW := func(thousandths int) float64 { return float64(thousandths) * kW / plan.FullOutput }
		log.Info("changed", "connected", output.Connected, "output_kw", inKW(int(output.Output)), "offered_kw", inKW(int(b.offered.Output)), "limit_kw", max(-1, inKW(b.limit)))
	}
	b.run(v)
	if b.InverterFront, err = serveInverter(world, address, site, b.Access, quirks); err != nil {
		b.stop()
	}
	return b, err
}

// Close ends the inverter and its port.
func (b *InverterBench) Close() {
	b.stop()
	b.InverterFront.Close()
}

// Offer sets what the inverter would do if nothing held it back.
func (b *InverterBench) Offer(status plan.Status) {
	b.Access(func(v *model.Inverter) {
		b.offered = status
		v.Offer(status)
	})
}

// State gives what the inverter does, and the most that it may in thousandths, or -1 if it must stay off.
func (b *InverterBench) State() (output plan.Status, limit int) {
	b.Access(func(v *model.Inverter) { output, limit = v.Output(), b.limit })
	return output, limit
}

func (b *InverterBench) writes(fate model.Writes, delay time.Duration, on bool) {
	if !on {
		fate = model.WritesSound
	}
	b.Access(func(v *model.Inverter) { v.Fail(model.Failures{Writes: fate, Delay: delay}) })
}

// share makes a knob that takes a share of the inverter's size, or "off".
func share(set func(plan.Status)) func(string) error {
	return func(word string) error {
		share, err := strconv.ParseFloat(word, 64)
		switch {
		case word == "off":
			set(plan.Status{})
		case err == nil && share >= 0 && share <= 1:
			set(plan.Status{Connected: true, Output: int16(math.Round(share * plan.FullOutput))})
		default:
			return errors.New("give off, or a share of the nameplate from 0 to 1")
		}
		return nil
	}
}

// limitAsOwner makes a knob with which an owner writes a limit and its enable, and whatever else edit does.
func (b *InverterBench) limitAsOwner(edit func(*controls)) func(string) error {
	return share(func(most plan.Status) {
		b.change(func(c *controls) exception {
			c.enabled, c.limit = 1, uint16(int(most.Output)*plan.FullOutput/b.wMax())
			edit(c)
			return 0
		})
	})
}

func (b *InverterBench) alter(edit func()) { b.Access(func(*model.Inverter) { edit() }) }

// restart forgets every restriction, and is out of reach for a time.
func (b *InverterBench) restart(away time.Duration) {
	b.Drop(away)
	b.Access(func(v *model.Inverter) {
		b.set, b.pending = b.unrestricted(), nil
		v.Own(b.site.Top())
	})
}

func (b *InverterBench) failRead(word string) error {
	id, err := strconv.ParseUint(word, 10, 16)
	if err != nil {
		return errors.New("give a model's number")
	}
	b.alter(func() { b.failing = uint16(id) })
	return nil
}

// Knobs returns the inverter's knobs.
func (b *InverterBench) Knobs() Knobs {
	return Knobs{
		// Sets what it could give: a share such as 0.7, or `off`.
		"sun": share(b.Offer),
		// Cuts every connection for a time.
		"drop": lasting(b.Drop),
		// With `on`, turns down each write.
		"refuse": toggle(func(on bool) { b.writes(model.WritesRefused, 0, on) }),
		// Accepts a write, and acts on it a time later.
		"slow": lasting(func(delay time.Duration) { b.writes(model.WritesSlow, delay, delay > 0) }),
		// Takes a share of its power.
		"charge": share(func(s plan.Status) { b.Offer(plan.Status{Connected: s.Connected, Output: -s.Output}) }),
		// Makes writes `lost`, `ignored` or `refused`, as for a relay.
		"writes": choice(func(fate string) { b.writes(model.Writes(fate), 0, fate != "sound") }, "sound", "refused", "lost", "ignored"),
		// Holds up every answer for a time.
		"answer-after": lasting(func(wait time.Duration) { b.alter(func() { b.answerAfter = wait }) }),
		// Holds up each write for a time.
		"hold": lasting(func(wait time.Duration) { b.alter(func() { b.hold = wait }) }),
		// Puts a logger before it that `stores`, `polls` or `retries`, as for a relay.
		"converter": choice(func(word string) { b.alter(func() { b.converter = word }) }, "sound", "stores", "polls", "retries"),
		// Gives exception 4 to the next read of a model's header, such as 123.
		"fail-read": b.failRead,
		// With `on`, shows a storage model with a rating.
		"storage": toggle(func(on bool) { b.alter(func() { b.storage = on }) }),
		// Forgets its limit, and is out of reach for a time.
		"restart": lasting(b.restart),
		// Restarts likewise, and comes back with another serial number.
		"replace": lasting(func(away time.Duration) {
			b.alter(func() { b.serial++ })
			b.restart(away)
		}),
		// Its owner disconnects it, with a revert time.
		"owner-off": lasting(func(lasts time.Duration) {
			b.change(func(c *controls) exception {
				c.connected, c.connRevert = 0, uint16(min(lasts/time.Second, math.MaxUint16-1))
				return 0
			})
		}),
		// Its owner limits it to a share, and leaves the revert time as it is.
		"owner-bare": b.limitAsOwner(func(*controls) {}),
		// Its owner limits it to a share for an hour.
		"owner-hour": b.limitAsOwner(func(c *controls) { c.limitRevert = uint16(time.Hour.Seconds()) }),
		// An owner sets the same points with no timer, so nothing but a gateway's care keeps them.
		// A share limits it, `off` switches it off, and 1 hands it back.
		"owner": share(func(most plan.Status) {
			b.change(func(c *controls) exception {
				*c = controls{connected: bit(most.Connected), limit: plan.FullOutput}
				if most.Connected && most.Output < plan.FullOutput {
					c.enabled, c.limit = 1, uint16(int(most.Output)*plan.FullOutput/b.wMax())
				}
				return 0
			})
		}),
	}
}
