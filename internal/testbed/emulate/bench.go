package emulate

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strconv"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// timed is a model that must be told the time.
type timed interface {
	Advance(now time.Duration)
	Due() time.Duration
}

// realTime runs a model on the machine's clock, from a time of 0.
type realTime[M timed] struct {
	mutex   sync.Mutex
	model   M
	start   time.Time
	timer   *time.Timer
	stopped bool
}

func (r *realTime[M]) run(model M) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.model, r.start = model, time.Now()
	r.timer = time.AfterFunc(0, func() { r.Access(func(M) {}) })
}

// Access calls use with the model as of now.
func (r *realTime[M]) Access(use func(M)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.model.Advance(time.Since(r.start))
	use(r.model)
	if !r.stopped {
		r.timer.Reset(min(r.model.Due()-time.Since(r.start), time.Hour))
	}
}

func (r *realTime[M]) stop() {
	r.Access(func(M) {
		r.stopped = true
		r.timer.Stop()
	})
}

// fallible is a model that can be made to fail.
type fallible interface {
	timed
	Failures() model.Failures
	Fail(model.Failures)
}

// served is a model with ports.
type served[M fallible] struct {
	realTime[M]
	panel  func(M) panel
	fronts []*RelayFront
}

// Bench is a modelled relay with no grid around it.
type Bench struct{ served[*model.Relay] }

// relayLog tells what a relay really does.
type relayLog struct{ *slog.Logger }

func (l relayLog) Add(r *history.Record) {
	if r.Kind == history.Active {
		l.Info("switched", "group", r.Group, "cause", r.Cause)
	} else {
		l.Info(string(r.Kind))
	}
}

// SpecFor returns a relay whose logic has been entered as its node's spec requires.
func SpecFor(spec relay.Spec) model.RelaySpec {
	entered := model.RelaySpec{
		Groups: make([]model.Group, spec.Default+spec.Others), Stamp: spec.Stamp, Start: spec.Default,
		Heartbeat: spec.Timeout, FallbackDelay: spec.Stagger, WriteBound: spec.WriteBound,
	}
	for i := 0; spec.Leased() && i < int(spec.Default)-1; i++ {
		entered.Groups[i].Fallback = spec.Default
	}
	return entered
}

// NewBench returns a relay that runs until Close.
func NewBench(spec model.RelaySpec, log *slog.Logger) *Bench {
	b, r := &Bench{}, model.NewRelay(0, spec, relayLog{log})
	r.Report, b.panel = b.report, func(r *model.Relay) panel { return relayPanel{r} }
	b.run(r)
	return b
}

func (b *served[M]) report() {
	for _, front := range b.fronts {
		front.Report()
	}
}

// Serve adds a port. An MMS client must give the password, unless that is empty.
func (b *served[M]) Serve(protocol gateway.Protocol, address, password string) (*RelayFront, error) {
	return b.ServeIn(host.Linux{}, protocol, address, password)
}

// ServeIn is Serve on any world's network.
func (b *served[M]) ServeIn(world host.World, protocol gateway.Protocol, address, password string) (*RelayFront, error) {
	front, err := serveRelay(world, protocol, address, password, func(use func(panel)) { b.Access(func(m M) { use(b.panel(m)) }) })
	if err == nil {
		b.Access(func(M) { b.fronts = append(b.fronts, front) })
	}
	return front, err
}

// Close ends the device and its ports.
func (b *served[M]) Close() {
	b.stop()
	for _, front := range b.fronts {
		front.Close()
	}
}

func (b *served[M]) drop(lasting time.Duration) {
	for _, front := range b.fronts {
		front.Drop(lasting)
	}
}

func (b *served[M]) fail(change func(*model.Failures)) {
	b.Access(func(r M) {
		failures := r.Failures()
		change(&failures)
		r.Fail(failures)
	})
}

// writes gives every write a fate, or makes them sound again.
func (b *served[M]) writes(fate model.Writes, delay time.Duration, on bool) {
	if !on {
		fate = model.WritesSound
	}
	b.fail(func(f *model.Failures) { f.Writes, f.Delay = fate, delay })
}

func (b *Bench) power(on bool) {
	if on {
		b.Access((*model.Relay).PowerOn)
	} else {
		b.Access((*model.Relay).PowerOff)
		b.drop(0)
	}
}

// Knobs returns the relay's knobs.
func (b *Bench) Knobs() Knobs {
	return b.withCommon(Knobs{
		// With a group's number, a person takes control and chooses that group.
		"panel": func(word string) (err error) {
			b.Access(func(r *model.Relay) {
				if group, bad := strconv.Atoi(word); bad != nil || group < 1 || group > len(r.Spec().Groups) {
					err = fmt.Errorf("give a group from 1 to %d", len(r.Spec().Groups))
				} else {
					r.TakeControl(plan.Group(group))
				}
			})
			return err
		},
		// Enters another stamp.
		"stamp": func(word string) error {
			stamp, err := strconv.ParseUint(word, 10, 16)
			if err != nil {
				return errors.New("give a number from 0 to 65535")
			}
			b.Access(func(r *model.Relay) { r.Restamp(plan.Stamp(stamp)) })
			return nil
		},
		// With `on`, a person takes control, and with `off` hands it back.
		"local": toggle(func(on bool) {
			if on {
				b.Access(func(r *model.Relay) { r.TakeControl(r.Read().Group) })
			} else {
				b.Access((*model.Relay).ReturnControl)
			}
		}),
		// Puts a hot-line tag `on`, or takes it `off`.
		"tag": toggle(func(on bool) { b.Access(func(r *model.Relay) { r.SetTag(on) }) }),
		// Turns its start signal `on` or `off`.
		"pickup": toggle(func(on bool) { b.Access(func(r *model.Relay) { r.SetPickup(on) }) }),
		// Turns its power `off` or `on`, after which it boots.
		"power": toggle(b.power),
		// Cuts its power for a time, after which it boots.
		"restart": lasting(func(outage time.Duration) {
			b.power(false)
			time.AfterFunc(outage, func() { b.power(true) })
		}),
		// With `off`, loses its reports and events.
		"reports": toggle(func(on bool) { b.fail(func(f *model.Failures) { f.LosesReports = !on }) }),
		// Changes `ActSG` a time before its settings.
		"early": lasting(func(delay time.Duration) { b.writes(model.WritesEarly, delay, delay > 0) }),
		// After a fault, stays blocked for a time while it shows a dropout.
		"linger": lasting(func(time time.Duration) { b.fail(func(f *model.Failures) { f.Lingers = time }) }),
		// Breaks the heartbeat logic, with `never-falls-back` or `ignores-pulses`.
		"watchdog": choice(func(word string) {
			b.fail(func(f *model.Failures) {
				f.NeverFallsBack, f.IgnoresPulses = word == "never-falls-back", word == "ignores-pulses"
			})
		}, "sound", "never-falls-back", "ignores-pulses"),
	})
}

// withCommon adds the knobs that every device with these ports has.
func (b *served[M]) withCommon(knobs Knobs) Knobs {
	maps.Copy(knobs, Knobs{
		// Cuts every connection for a time.
		"drop": lasting(b.drop),
		// With `on`, turns down each write.
		"refuse": toggle(func(on bool) { b.writes(model.WritesRefused, 0, on) }),
		// Accepts a write, and acts on it a time later. With `--config`, that is W at most.
		"slow": lasting(func(delay time.Duration) { b.writes(model.WritesSlow, delay, delay > 0) }),
		// Hangs up on a write, and acts on it a time later.
		"late": lasting(func(delay time.Duration) { b.writes(model.WritesLate, delay, delay > 0) }),
		// Says that a write failed, and acts on it a time later.
		"unsure": lasting(func(delay time.Duration) { b.writes(model.WritesUnsure, delay, delay > 0) }),
		// Accepts a write, and acts on it a time later, whatever W is.
		"overrun": lasting(func(delay time.Duration) { b.writes(model.WritesHeld, delay, delay > 0) }),
		// Never answers a write (`lost`), accepts it and does nothing (`ignored`), turns it down (`refused`), or says that it `failed`.
		"writes": choice(func(fate string) { b.writes(model.Writes(fate), 0, fate != "sound") }, "sound", "refused", "lost", "ignored", "failed"),
	})
	return b.withManners(knobs)
}

// Group is the group in force.
func (b *Bench) Group() (group plan.Group) {
	b.Access(func(r *model.Relay) { group = r.Read().Group })
	return group
}
