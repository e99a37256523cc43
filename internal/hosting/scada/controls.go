package scada

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// A master sends one request at a time, so a control is answered once the feeder's log has it, and not once its relays have moved.
// The API is given firstWait for that, and then twice as long each time while any feeder has not said.
// answerWithin is less than the 5 s that masters usually wait.
const firstWait, answerWithin = 125 * time.Millisecond, 4 * time.Second

func (o *Outstation) selectable(ctx context.Context, latches []dnp3.Latch) []dnp3.Status {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	p, statuses := o.current(), make([]dnp3.Status, len(latches))
	var stale []string
	for _, latch := range latches {
		if p.isStale(int(latch.Index)) {
			stale = append(stale, p.feeder(int(latch.Index)).Name)
		}
	}
	heardElsewhere := len(stale) > 0 && o.api.PreferBestHearing(ctx, stale...)
	for i, latch := range latches {
		statuses[i] = p.bar(int(latch.Index))
		// A latch on is always tried, since a feeder that seems stale may well take it.
		if !latch.On && !heardElsewhere && p.isStale(int(latch.Index)) {
			statuses[i] = dnp3.DownstreamFail
		}
		if statuses[i] != 0 {
			o.log.Warn("select refused", "output", latch.Index, "error", statuses[i])
		}
	}
	return statuses
}

// operate gives an order with no id for the feeders that are latched on, and one for the rest. They go side by side, or a dead
// zone in the first would use up the time of the second.
func (o *Outstation) operate(ctx context.Context, master string, latches []dnp3.Latch) []dnp3.Status {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	p, statuses, lists := o.current(), make([]dnp3.Status, len(latches)), map[bool][]string{}
	var declaring sync.WaitGroup
	for i, latch := range latches {
		output := int(latch.Index)
		statuses[i] = p.bar(output)
		switch {
		case statuses[i] != 0:
		case declares(output):
			declaring.Go(func() { statuses[i] = o.declare(ctx, master, p, p.feeder(output).Name, latch.On) })
		default:
			lists[latch.On] = append(lists[latch.On], p.feeder(output).Name)
		}
	}
	var first sync.WaitGroup
	var on map[string]dnp3.Status
	first.Go(func() { on = o.order(ctx, master, o.mode, lists[true]) })
	if slices.ContainsFunc(lists[true], func(name string) bool { return slices.Contains(lists[false], name) }) {
		first.Wait() // two orders for one feeder must not race
	}
	off := o.order(ctx, master, plan.Normal, lists[false])
	first.Wait()
	declaring.Wait()
	outcomes := map[bool]map[string]dnp3.Status{true: on, false: off}
	for i, latch := range latches {
		if statuses[i] == 0 && !declares(int(latch.Index)) {
			statuses[i] = outcomes[latch.On][p.feeders[latch.Index].Name]
		}
	}
	return statuses
}

// order returns each feeder's status. Every try has the whole list, or a zone would take it for a new order, which could undo a later one.
func (o *Outstation) order(ctx context.Context, master, mode string, feeders []string) map[string]dnp3.Status {
	ctx = api.AsOneOrder(ctx)
	outcomes := map[string]reply.Ordered{}
	isOpen := func(name string) bool { return statusOf(outcomes[name]) == dnp3.DownstreamFail }
	for wait := firstWait; slices.ContainsFunc(feeders, isOpen) && wait < answerWithin && ctx.Err() == nil; wait *= 2 {
		query := url.Values{"logged": {"true"}, "wait": {wait.String()}, "reason": {"DNP3 control from " + master}}
		for _, outcome := range o.put(ctx, "/v1/mode?"+query.Encode(), api.Mode{Mode: mode, Zones: feeders}) {
			// A token that has just been removed leaves it open what became of an earlier try.
			tells := wait == firstWait || statusOf(outcome) != dnp3.NotAuthorized
			if tells && outcomes[outcome.Zone].Epoch == 0 {
				outcomes[outcome.Zone] = outcome
			}
		}
	}
	statuses := map[string]dnp3.Status{}
	for _, name := range feeders {
		statuses[name] = statusOf(outcomes[name])
		o.log.Info("control", "master", master, "feeder", name, "mode", mode, "status", int(statuses[name]), "why", outcomes[name].Why)
	}
	return statuses
}

// put returns an outcome for each feeder. If the whole order is refused, that is its code.
func (o *Outstation) put(ctx context.Context, path string, order api.Mode) []reply.Ordered {
	var result reply.Ordering
	answer, err := o.api.Do(ctx, http.MethodPut, path, order)
	if err == nil {
		err = errors.Join(json.NewDecoder(answer).Decode(&result), answer.Close())
	}
	if err == nil {
		return result.Zones
	}
	refusal, answered := errors.AsType[*reply.Refusal](err)
	if !answered {
		refusal = &reply.Refusal{Code: reply.Unreachable, Message: err.Error()}
	}
	if len(refusal.Zones) > 0 {
		return refusal.Zones
	}
	outcomes := make([]reply.Ordered, len(order.Zones))
	for i, name := range order.Zones {
		outcomes[i] = reply.Ordered{Zone: name, Outcome: string(refusal.Code), Why: refusal.Message}
	}
	return outcomes
}

// statusOf is DownstreamFail if it is not known whether the feeder has taken the order.
//
// Status 4, not supported, means that the feeder lacks the mode or is not there. Status 9, not authorized, means that it is
// outside the token's zones. Status 10, automation inhibit, means that a standing order, a switch, a bypass, a rollout or a
// later order is in the way.
//
//reference:scada Controls
func statusOf(outcome reply.Ordered) dnp3.Status {
	code := reply.Code(outcome.Outcome)
	switch class := api.StatusOf(code); {
	case outcome.Taken(): // even if the feeder falls short of it
		return 0
	case code == reply.Late:
	case outcome.Refused(), class == http.StatusConflict:
		return dnp3.Inhibited
	case class == http.StatusUnauthorized, class == http.StatusForbidden:
		return dnp3.NotAuthorized
	case class == http.StatusNotFound:
		return dnp3.NotSupported
	}
	return dnp3.DownstreamFail
}
