package scada

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

const (
	// readEvery is the pause between two readings. readWithin leaves time to go over to another API.
	readEvery, readWithin = 500 * time.Millisecond, 3 * time.Second
	// believedFor is how long a reading counts if no other follows, as when this process has been paused.
	believedFor = readEvery + readWithin
)

// API is an *api.Client.
type API interface {
	Get(ctx context.Context, path string, into any) error
	Do(ctx context.Context, method, path string, body any) (io.ReadCloser, error)
	PreferBestHearing(ctx context.Context, zones ...string) bool
}

// SetupError is one that no waiting mends.
type SetupError struct{ error }

// Outstation shows a master how each feeder stands towards one mode, and takes its orders for that.
type Outstation struct {
	api   API
	mode  string
	log   *slog.Logger
	table dnp3.Table

	mutex  sync.Mutex
	last   *snapshot
	inputs []dnp3.Bit
	// heard is when last came. It is zero while the API is lost.
	heard time.Time
}

// Open takes the first reading.
func Open(ctx context.Context, client API, mode string, log *slog.Logger) (*Outstation, error) {
	o := &Outstation{api: client, mode: mode, log: log}
	p, err := o.read(ctx)
	if refusal, ok := errors.AsType[*reply.Refusal](err); ok && api.StatusOf(refusal.Code) == http.StatusUnauthorized {
		return nil, SetupError{err}
	} else if err != nil {
		return nil, err
	}
	offers := func(zone *describe.Summary) bool { return zone != nil && slices.Contains(zone.Modes, mode) }
	if mode == plan.Normal || !slices.ContainsFunc(p.feeders, offers) {
		return nil, SetupError{fmt.Errorf("no feeder can be ordered from normal into a mode %q", mode)}
	}
	o.heard = time.Now()
	o.show(p)
	return o, nil
}

func (o *Outstation) read(ctx context.Context) (*snapshot, error) {
	asked := time.Now()
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	u := new(api.Utility)
	switch err := o.api.Get(ctx, "/v1/utility?wait=1s&recent=true", u); {
	case err != nil:
		return nil, err
	case time.Since(asked) > readWithin:
		return nil, errors.New("the API's answer is too old")
	case u.User == nil:
		return nil, SetupError{errors.New("that token is a shared one: give SCADA its own, with epochrelay users add")}
	case slices.ContainsFunc(u.Zones, func(zone describe.Summary) bool { return zone.Number >= mostFeeders }):
		return nil, SetupError{fmt.Errorf("DNP3 has room for the points of only %d feeders", mostFeeders)}
	}
	return snapshotOf(u, o.mode), nil
}

// List writes the point list as CSV.
func (o *Outstation) List(out io.Writer) error { return o.current().list(out) }

// watch keeps the points up to date until the context ends.
//
// The outstation reads the API twice a second. An event has the time of that reading, in UTC by the outstation's clock. A
// shorter state may have no event, so take exact times from `ctl history`.
//
//reference:scada Quality and events
func (o *Outstation) watch(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(readEvery):
			o.take(o.read(ctx))
		}
	}
}

// seek looks for another API while a feeder is stale. It runs beside watch, so that a dead API delays no reading.
func (o *Outstation) seek(ctx context.Context) {
	stale := func(zone *describe.Summary) bool { return zone != nil && zone.State != picture.Live }
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(readWithin):
			if slices.ContainsFunc(o.current().feeders, stale) {
				o.api.PreferBestHearing(ctx)
			}
		}
	}
}

func (o *Outstation) take(p *snapshot, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err != nil {
		o.lose(err)
		return
	}
	if o.heard.IsZero() {
		o.log.Info("the API answers again")
	}
	o.heard = time.Now()
	o.show(p)
}

// current first gives up a reading that is too old.
func (o *Outstation) current() *snapshot {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if time.Since(o.heard) > believedFor {
		o.lose(errors.New("its last answer is too old"))
	}
	return o.last
}

// lose needs the lock.
func (o *Outstation) lose(why error) {
	if o.heard.IsZero() {
		return
	}
	o.heard = time.Time{}
	o.show(o.last.unheard())
	o.log.Error("the API is lost, so every feeder is stale", "error", why)
}

// show needs the lock.
func (o *Outstation) show(p *snapshot) {
	inputs, outputs := p.points(o.inputs)
	o.last, o.inputs = p, inputs
	o.table.Set(inputs, outputs, time.Now())
}
