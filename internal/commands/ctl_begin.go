package commands

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
)

// beginToTheEnd repeats a beginning for as long as it gets on. Thousands of zones can take longer than the API lets one request wait.
func beginToTheEnd(ctx context.Context, try func(context.Context) (io.ReadCloser, error)) (io.ReadCloser, error) {
	ctx = api.AsOneOrder(ctx)
	begun := map[string]bool{}
	for {
		answer, err := try(ctx)
		if err == nil {
			return withEarlier(answer, begun)
		}
		refusal, answered := errors.AsType[*reply.Refusal](err)
		if !answered || !getsOn(refusal, begun) {
			return nil, despiteEarlier(err, begun)
		}
		for _, z := range refusal.Zones {
			if z.Outcome == reply.OutcomeFinished {
				begun[z.Zone] = true
			}
		}
	}
}

// getsOn reports whether a try has begun more zones, and has left some that only lack the time.
func getsOn(refusal *reply.Refusal, earlier map[string]bool) bool {
	isNew := func(z reply.Ordered) bool { return z.Outcome == reply.OutcomeFinished && !earlier[z.Zone] }
	lacksTime := func(z reply.Ordered) bool { return z.Outcome == reply.OutcomeUnfinished }
	return refusal.Code == reply.NotBegun && slices.ContainsFunc(refusal.Zones, isNew) && slices.ContainsFunc(refusal.Zones, lacksTime)
}

// withEarlier has an answer count the zones of the earlier tries as begun.
func withEarlier(answer io.ReadCloser, earlier map[string]bool) (io.ReadCloser, error) {
	if len(earlier) == 0 {
		return answer, nil
	}
	var all control.Begun
	if err := errors.Join(json.NewDecoder(answer).Decode(&all), answer.Close()); err != nil {
		return nil, despiteEarlier(err, earlier)
	}
	for i := range all.Zones {
		all.Zones[i].Begun = all.Zones[i].Begun || earlier[all.Zones[i].Zone]
	}
	var text bytes.Buffer
	return io.NopCloser(&text), json.NewEncoder(&text).Encode(all)
}

func despiteEarlier(err error, earlier map[string]bool) error {
	if len(earlier) == 0 {
		return err
	}
	return fmt.Errorf("%w. Earlier tries have begun %s", err, reply.Listed(slices.Sorted(maps.Keys(earlier)), ", "))
}
