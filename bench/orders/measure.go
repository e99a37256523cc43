package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
)

// kind is what a process runs.
type kind int

const (
	theAPI kind = iota
	agents
	field
	emulators
	kinds
)

var kindNames = [kinds]string{"API", "agents", "field", "emulators"}

func kindOf(machine int) kind {
	if machine < centres {
		return agents
	}
	return field
}

const (
	heading = "Step          Time, s   CPU, s: API   agents    field  devices  Elections  Not live"
	row     = "%-12s %8.3f %13.2f %8.2f %8.2f %8.2f %10d %9d"
	// longestStart is how long the zones may take to come up.
	longestStart = 2 * time.Minute
)

// measure times a step, and returns its row of the table.
func (d *deployment) measure(ctx context.Context, s step) (string, error) {
	before, began := d.cpu(), time.Now()
	err := s.do(ctx)
	took, used := time.Since(began), d.cpu()
	if err == nil && s.check != nil {
		err = s.check()
	}
	for k := range used {
		used[k] -= before[k]
	}
	zones, unread := zonesOf(ctx, d.api)
	elections, uncounted := d.newElections()
	notLive := 0
	for i := range zones {
		if zones[i].State != picture.Live {
			notLive++
		}
	}
	return fmt.Sprintf(row, s.name, took.Seconds(), used[theAPI], used[agents], used[field], used[emulators], elections, notLive), cmp.Or(err, unread, uncounted)
}

// newElections counts those since the last call. It goes by the servers' logs, since an API that was away has missed some.
func (d *deployment) newElections() (int, error) {
	earlier, all := d.elections, 0
	for m := range centres {
		text, err := os.ReadFile(d.logOf(process{m, "serve"}))
		if err != nil {
			return 0, err
		}
		all += bytes.Count(text, []byte(`"msg":"elected"`))
	}
	d.elections = all
	return all - earlier, nil
}

// cpu is the seconds that each kind of process has used so far.
func (d *deployment) cpu() (used [kinds]float64) {
	used = d.spent
	for p, cmd := range d.processes {
		used[p.kind()] += cpuOf(cmd.Process.Pid)
	}
	used[emulators] += cpuOf(os.Getpid())
	return used
}

// cpuOf reads the clock that clock_getcpuclockid would name. It is 0 for a process that has gone.
func cpuOf(pid int) float64 {
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|2), &used)
	return time.Duration(used.Nano()).Seconds()
}

func zonesOf(ctx context.Context, client *api.Client) ([]describe.Summary, error) {
	var utility struct{ Zones []describe.Summary }
	err := client.Get(ctx, "/v1/utility", &utility)
	return utility.Zones, err
}

func (d *deployment) read(ctx context.Context, path string) error {
	body, err := d.api.Do(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, body)
	return cmp.Or(err, body.Close())
}

func (d *deployment) awaitAgents(ctx context.Context) error {
	return d.await(ctx, func(z describe.Summary) bool { return z.State != picture.Unbegun })
}

func (d *deployment) awaitModes(ctx context.Context) error {
	return d.await(ctx, func(z describe.Summary) bool {
		return z.State != picture.Live || z.Mode == nil || z.AgentsReady < z.Agents
	})
}

// await returns once no zone is behind.
func (d *deployment) await(ctx context.Context, behind func(describe.Summary) bool) error {
	ctx, cancel := context.WithTimeout(ctx, longestStart)
	defer cancel()
	for {
		zones, err := zonesOf(ctx, d.api)
		if i := slices.IndexFunc(zones, behind); i >= 0 {
			err = fmt.Errorf("%s is %s, with %d agents ready", zones[i].Name, zones[i].State, zones[i].AgentsReady)
		}
		if err == nil || sleep(ctx, 500*time.Millisecond) != nil {
			return err
		}
	}
}
