package gateway

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/sunspec"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// revertTime is the one whole number of seconds that outlasts a promise and still frees
	// the site within 15 s, on a clock that drifts by 1%.
	revertTime = plan.Promise + time.Second
	// refresh is how often the timer is restarted. Each start covers 0.7 s of new promises.
	refresh = 250 * time.Millisecond
	// meterError is how far a measured output may be from a limit that it is sitting on.
	meterError = 0.005
)

// measurement is what the limiter knows of an inverter.
type measurement struct {
	reached bool
	status  plan.Status
	// The inverter keeps to level until at least until, with no more help.
	level plan.Level
	until node.Time
}

// limiter is the goroutine that talks to an inverter.
type limiter struct {
	poller
	host   Host
	device Device
	site   *plan.Site

	// inherited is the latest that a promise of the gateway's last life can end.
	inherited node.Time

	inverter *sunspec.Inverter
	// written is the level last written, at writtenAt. stale is set if it must be written anew.
	written   plan.Level
	writtenAt node.Time
	stale     bool
	// obeyed[l] is when the inverter will have obeyed a limit of level l or less, or Never.
	obeyed []node.Time

	mutex sync.Mutex
	order plan.Level
	seen  measurement
}

func newLimiter(host Host, device Device, site *plan.Site) *limiter {
	l := &limiter{poller: newPoller(host, device), host: host, device: device, site: site, order: site.Top()}
	if site.Control == plan.Permit {
		l.inherited = host.Now() + plan.Promise
	}
	return l
}

func (l *limiter) look() measurement {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.seen
}

// instruct sets the level to keep to. What it returns stays true until a higher one is set.
func (l *limiter) instruct(level plan.Level) measurement {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if level != l.order {
		l.order = level
		l.poke()
	}
	return l.seen
}

func (l *limiter) run(ctx context.Context) {
	l.repeat(ctx, func() error {
		client, err := dialModbus(l.device)
		if err != nil {
			return err
		}
		defer func() {
			_ = client.Close() // the reason for leaving is the one to log
			l.publish(measurement{})
		}()
		if l.inverter, err = sunspec.Discover(client); err != nil {
			return err
		}
		if err := l.inverter.CanLimit(); err != nil && l.site.Control == plan.Permit {
			return fmt.Errorf(`%w: plan the site with control = "nameplate"`, err)
		}
		l.stale, l.obeyed = true, slices.Repeat([]node.Time{node.Never}, int(l.site.Top()))
		return l.poll(ctx, l.exchange)
	})
}

func (l *limiter) exchange() error {
	if l.host.Now() < l.inherited {
		if restricted, err := l.inverter.Restricted(); err != nil || restricted {
			return err
		}
		l.inherited = 0
	}
	l.mutex.Lock()
	order := l.order
	l.seen.level = max(l.seen.level, order) // a rise counts from before it is written
	l.mutex.Unlock()
	if l.site.Control != plan.Permit {
		order = l.site.Top()
	} else if err := l.restrict(order); err != nil {
		return err
	}
	reading, err := l.inverter.Read()
	if err != nil {
		return err
	}
	limit := l.restriction(order)
	seen := measurement{reached: true, status: statusOf(reading, limit), level: l.site.Top()}
	for level, at := range l.obeyed {
		if at <= l.host.Now() && math.Abs(reading.Output) <= l.restriction(plan.Level(level)).Limit+meterError && (level > 0 || !reading.OnGrid) {
			seen.level, seen.until = plan.Level(level), l.writtenAt+node.AtLeast(revertTime)
			break
		}
	}
	l.publish(seen)
	return nil
}

func (l *limiter) restriction(level plan.Level) sunspec.Restriction {
	switch level {
	case l.site.Top():
		return sunspec.Restriction{}
	case 0:
		return sunspec.Restriction{Disconnect: true, Revert: revertTime}
	}
	return sunspec.Restriction{Limit: float64(l.site.Bands[level-1]) / plan.FullOutput, Revert: revertTime}
}

func (l *limiter) restrict(level plan.Level) error {
	now := l.host.Now()
	if !l.stale && level == l.written && (level == l.site.Top() || now < l.writtenAt+refresh) {
		return nil
	}
	if err := l.inverter.Restrict(l.restriction(level)); err != nil {
		return err
	}
	// An inverter reads a limit back before it obeys it, and a low output shows nothing.
	done := l.host.Now()
	lapsed := done > l.writtenAt+node.AtLeast(revertTime)
	for i := range l.obeyed {
		if i < int(level) || lapsed {
			l.obeyed[i] = node.Never
		}
		if i >= int(level) {
			l.obeyed[i] = min(l.obeyed[i], done+node.AtMost(l.device.switchTime()))
		}
	}
	l.written, l.writtenAt, l.stale = level, now, false
	return nil
}

// statusOf estimates what the inverter would do if it were free. One that sits on its limit
// and does not say what it has to spare wishes for one more band, and so feels its way up.
// Only yield depends on the estimate: safety rests on the limit.
func statusOf(r sunspec.Reading, limit sunspec.Restriction) plan.Status {
	if !r.Ready {
		return plan.Status{}
	}
	output := r.Output
	if r.Available > math.Abs(output) {
		output = r.Available
	}
	if limit.Limit > 0 && r.Output >= limit.Limit-meterError && (r.Throttled || r.Available == 0) {
		output = max(output, limit.Limit+1.0/plan.FullOutput)
	}
	return plan.Status{Connected: true, Output: int16(math.Round(max(-1, min(1, output)) * plan.FullOutput))}
}

func (l *limiter) publish(seen measurement) {
	l.mutex.Lock()
	changed := seen != l.seen
	l.seen = seen
	l.mutex.Unlock()
	if changed {
		l.host.Wake()
	}
}
