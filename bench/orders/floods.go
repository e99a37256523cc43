package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// flood is many clients that each send a request as soon as their last is answered, even if it was refused.
type flood struct {
	name    string
	clients int
	// pause is what a client waits after each answer.
	pause time.Duration
	// request is a client's next, after so many that succeeded.
	request func(client, done int) (method, path string)

	mu sync.Mutex
	// took has the answers' times by their codes, and done counts each client's successes.
	took map[reply.Code][]time.Duration
	done []int
}

func (d *deployment) playFloods(ctx context.Context, out io.Writer) error {
	zones, around := d.ordered(), time.Now().UTC().Format(time.RFC3339)
	holds := &flood{name: "holds", clients: 2000, request: func(client, done int) (string, string) {
		return []string{http.MethodPut, http.MethodDelete}[done%2], fmt.Sprintf("/v1/zones/%s/hold?by=crew-%d&id=%[2]d-%d", zones[client%len(zones)], client, done/2)
	}}
	exports := &flood{name: "exports", clients: 1000, request: func(client, _ int) (string, string) {
		return http.MethodGet, []string{"/v1/events?limit=20000", "/v1/events.csv?span=1h&around=" + around}[client%2]
	}}
	floods := []*flood{holds, exports}
	if d.consoles > 0 {
		floods = []*flood{{name: "readings of every zone", clients: d.consoles, pause: 250 * time.Millisecond, request: func(int, int) (string, string) {
			return http.MethodGet, "/v1/utility?fold=true&wait=1000ms"
		}}}
	}
	for _, f := range floods {
		if err := d.playFlood(ctx, f, out); err != nil {
			return err
		}
	}
	return nil
}

func (d *deployment) playFlood(ctx context.Context, f *flood, out io.Writer) error {
	f.took, f.done = map[reply.Code][]time.Duration{}, make([]int, f.clients)
	flooding, stop := context.WithCancel(ctx)
	defer stop()
	var clients sync.WaitGroup
	for i := range f.clients {
		client, err := d.client(d.desk)
		if err != nil {
			return err
		}
		clients.Go(func() { f.run(flooding, client, i) })
	}
	fmt.Fprintf(out, "\n%d clients flood %s\n", f.clients, f.name)
	for i := 0; i < 2*d.rounds && sleep(ctx, d.rest) == nil; i++ {
		mode, began := []string{plan.FastTrip, plan.Normal}[i%2], time.Now()
		err := d.ctl(ctx, append([]string{"mode", mode, "--wait", "30s"}, d.ordered()...)...)
		took := time.Since(began)
		if err == nil {
			err = d.checkRelays(mode)
		}
		fmt.Fprintf(out, "%-12s %8.3f s, failure: %v\n", mode, took.Seconds(), err)
	}
	stop()
	clients.Wait()
	for _, code := range slices.Sorted(maps.Keys(f.took)) {
		took := slices.Sorted(slices.Values(f.took[code]))
		fmt.Fprintf(out, "%-16s %7d answers, median %.3f s, p99 %.3f s\n", code, len(took), took[len(took)/2].Seconds(), took[len(took)*99/100].Seconds())
	}
	slices.Sort(f.done)
	fmt.Fprintf(out, "successes of a client: least %d, median %d, most %d\n", f.done[0], f.done[f.clients/2], f.done[f.clients-1])
	return ctx.Err()
}

func (f *flood) run(ctx context.Context, client *api.Client, i int) {
	for {
		method, path := f.request(i, f.done[i])
		began, code := time.Now(), reply.Code("ok")
		body, err := client.Do(ctx, method, path, nil)
		if err == nil {
			_, err = io.Copy(io.Discard, body)
			err = errors.Join(err, body.Close())
		}
		switch refusal, refused := errors.AsType[*reply.Refusal](err); {
		case ctx.Err() != nil:
			return
		case refused:
			code = refusal.Code
		case err != nil:
			code = "no answer"
		default:
			f.done[i]++
		}
		f.mu.Lock()
		f.took[code] = append(f.took[code], time.Since(began))
		f.mu.Unlock()
		time.Sleep(f.pause)
	}
}
