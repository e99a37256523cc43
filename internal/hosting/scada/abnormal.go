package scada

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
)

// declare works the output that says that a feeder is abnormal.
//
// Binary output 8192 + N is on while feeder N is declared abnormal, by anyone. Latch on declares it so, under an id that begins
// with `scada-`. Latch off releases the outstation's own declarations, and gives status 10 if a person's still stands.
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

// setAbnormal goes by a new reading, since the outstation keeps no ids.
func (o *Outstation) setAbnormal(ctx context.Context, master, by, feeder string, on bool) error {
	path := "/v1/zones/" + url.PathEscape(feeder)
	var zone describe.Summary
	if err := o.api.Get(ctx, path+"?wait=1s", &zone); err != nil {
		return err
	}
	if zone.State != picture.Live {
		return reply.Refuse(reply.Unreachable, "no leader answers")
	}
	order := func(method, path, id string, body any) error {
		answer, err := o.api.Do(ctx, method, path+"?"+url.Values{"id": {id}, "wait": {"2s"}, "reason": {"DNP3 control from " + master}}.Encode(), body)
		if err != nil {
			return err
		}
		return answer.Close()
	}
	own := slices.DeleteFunc(slices.Clone(zone.Abnormal), func(h reply.Hold) bool { return h.By != by })
	switch {
	case on && len(own) > 0:
		return nil
	case on:
		return order(http.MethodPut, "/v1/abnormal", "scada-"+control.NewHoldID(), api.Feeders{Zones: []string{feeder}})
	}
	for _, declared := range own {
		if err := order(http.MethodDelete, path+"/hold", declared.ID, nil); err != nil {
			return err
		}
	}
	if len(own) < len(zone.Abnormal) {
		return reply.Refuse(reply.AnothersHold, "it stays abnormal, as another person has declared")
	}
	return nil
}
