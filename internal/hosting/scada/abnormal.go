package scada

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
)

// declare works the output that says that a feeder is abnormal.
//
// Binary output 8192 + N is on while feeder N is declared abnormal, by anyone. Latch on declares it so, under a new id that begins
// with `scada-`, in place of any that the outstation had. Latch off releases the outstation's own declarations, and gives status 10 if a person's still stands.
//
//reference:scada Controls
func (o *Outstation) declare(ctx context.Context, master string, p *snapshot, feeder string, on bool) dnp3.Status {
	err := o.setAbnormal(ctx, master, p.by, feeder, on)
	status := dnp3.DownstreamFail
	if refusal, answered := errors.AsType[*reply.Refusal](err); answered {
		status = statusOf(reply.Ordered{Outcome: string(refusal.Code)})
	} else if err == nil {
		status = 0
	}
	o.log.Info("control", "master", master, "feeder", feeder, "abnormal", on, "status", int(status), "why", err)
	return status
}

// setAbnormal always has the feeder's log take an order, since a reading lacks any earlier control that has timed out and may yet land.
// The answer to a release lists the declarations, for the outstation keeps no ids.
func (o *Outstation) setAbnormal(ctx context.Context, master, by, feeder string, on bool) error {
	path, id := "/v1/zones/"+url.PathEscape(feeder), "scada-"+control.NewHoldID()
	release := func(id string) ([]reply.Hold, error) {
		var answer control.Holding
		err := o.orderHold(ctx, master, http.MethodDelete, path+"/hold", id, nil, &answer)
		return answer.Abnormal, err
	}
	if on {
		if err := o.orderHold(ctx, master, http.MethodPut, "/v1/abnormal", id, api.Feeders{Zones: []string{feeder}}, new(control.Declared)); err != nil {
			return err
		}
	}
	standing, err := release(id + "-none") // which releases nothing
	if on {
		// They are in the log's order. Only earlier ones are released, or two latches at once would release each other's.
		own := slices.IndexFunc(standing, func(declared reply.Hold) bool { return declared.ID == id })
		standing = standing[:max(0, own)]
	}
	for _, declared := range standing {
		if err == nil && declared.By == by {
			standing, err = release(declared.ID)
		}
	}
	switch {
	case on:
		return nil // an older declaration that is left does no harm
	case err == nil && len(standing) > 0:
		return reply.Refuse(reply.AnothersHold, "it stays abnormal, as another person has declared")
	}
	return err
}

// orderHold waits its turn while the API has too many such orders at once.
func (o *Outstation) orderHold(ctx context.Context, master, method, path, id string, body, into any) error {
	query := url.Values{"id": {id}, "wait": {"3s"}, "reason": {"DNP3 control from " + master}}
	for {
		answer, err := o.api.Do(ctx, method, path+"?"+query.Encode(), body)
		if err == nil {
			return errors.Join(json.NewDecoder(answer).Decode(into), answer.Close())
		}
		if api.StatusOf(reply.CodeOf(err)) != http.StatusTooManyRequests {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(firstWait):
		}
	}
}
