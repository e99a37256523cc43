package control

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A zone's log does not see who works a switch. So the API tells its leader, and keeps that remark on its own disk until it is recorded.
// It also sends it through the switch's node, which may outlast the API, or reach a leader that the API cannot.

const (
	remarksFile    = "remarks.json"
	remarksVersion = 1
	// A leader has remarkPatience to write a remark, before it is looked for again. An answer waits remarkWait for the API's disk.
	remarkPatience, remarkWait = 4 * time.Second, 250 * time.Millisecond
)

type remark struct {
	Zone string   `json:"zone"`
	Act  node.Act `json:"act"`
}

type storedRemarks struct {
	Version int      `json:"version"`
	Waiting []remark `json:"remarks"`
}

// remarks are those that wait. The client's lock guards them, and storing puts their writes in order.
type remarks struct {
	waiting []remark
	storing sync.Mutex
	log     *slog.Logger
	stopped bool
}

// RecallRemarks reads those that an earlier life has left. It is called before the client runs.
func (d *Client) RecallRemarks(log *slog.Logger) {
	var stored storedRemarks
	d.remarks.log = log
	if d.recall(log, remarksFile, &stored, &stored.Version, remarksVersion) {
		d.remarks.waiting = stored.Waiting
	}
}

// KeepRemarks passes those on, and has all given up once the context ends.
func (d *Client) KeepRemarks(ctx context.Context) {
	d.mu.Lock()
	for _, r := range d.remarks.waiting {
		go d.passRemark(r)
	}
	d.mu.Unlock()
	<-ctx.Done()
	d.remarks.storing.Lock()
	defer d.remarks.storing.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.remarks.stopped = true
}

// seal returns an act as its switch's node may pass it on to some zones. It is nil if the context ends first.
func (d *Client) seal(ctx context.Context, zones []*zone, act node.Act) []byte {
	var agents []node.ID
	for _, z := range zones {
		agents = append(agents, z.ids...)
	}
	sealed := make(chan []byte, 1)
	d.node.Post(func(node.Time) { // the keys are the loop's
		sealed <- record.SealRemark(d.node.Setup.Keys, d.node.Config.Node, agents, act)
	})
	select {
	case question := <-sealed:
		return question
	case <-ctx.Done():
		return nil
	}
}

// remark has the leaders of some zones record an act. It returns once the act is on the API's disk.
func (d *Client) remark(zones []*zone, act node.Act) {
	d.mu.Lock()
	for _, z := range zones {
		r := remark{z.plan.Name, act}
		d.remarks.waiting = append(d.remarks.waiting[max(0, len(d.remarks.waiting)-record.MostRemarks+1):], r)
		go d.passRemark(r)
	}
	d.mu.Unlock()
	d.storeRemarks()
}

func (d *Client) passRemark(r remark) {
	i := slices.IndexFunc(d.inService, func(z *zone) bool { return z.plan.Name == r.Zone })
	for written := i < 0; !written; {
		d.mu.Lock()
		waits := !d.remarks.stopped && slices.Contains(d.remarks.waiting, r)
		d.mu.Unlock()
		if !waits {
			return
		}
		asking, stop := context.WithTimeout(context.Background(), remarkPatience)
		_, written = d.question(asking, d.lastLeader(d.inService[i]), &wire.Question{Number: d.next(), Text: record.Remark(r.Act)})
		stop()
	}
	d.mu.Lock()
	d.remarks.waiting = slices.DeleteFunc(d.remarks.waiting, func(other remark) bool { return other == r })
	d.mu.Unlock()
	d.storeRemarks()
}

func (d *Client) storeRemarks() {
	d.remarks.storing.Lock()
	defer d.remarks.storing.Unlock()
	d.mu.Lock()
	stored, stopped := storedRemarks{remarksVersion, slices.Clone(d.remarks.waiting)}, d.remarks.stopped
	d.mu.Unlock()
	if stopped || d.node.Config.Data == "" {
		return
	}
	if err := d.store(remarksFile, stored); err != nil {
		d.remarks.log.Warn("who has worked a switch is not kept on this API's disk", "error", err)
	}
}

func (d *Client) lastLeader(z *zone) node.ID {
	d.mu.Lock()
	defer d.mu.Unlock()
	if z.view == nil {
		return z.ids[0]
	}
	return z.ids[z.view.Certificate.Leader]
}
