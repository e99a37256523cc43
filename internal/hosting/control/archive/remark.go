package archive

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/folder"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A zone's log does not see who works a switch. So the API tells its leader, and keeps that remark on its own disk until it is recorded.
// It also sends it through the switch's node, which may outlast the API, or reach a leader that the API cannot.

const (
	remarksFile    = "remarks.json"
	remarksVersion = 1
	// A leader has remarkPatience to write a remark, before it is looked for again.
	remarkPatience = 4 * time.Second
	// RemarkWait is how long an answer waits for the API's disk.
	RemarkWait = 250 * time.Millisecond
)

type remark struct {
	Zone string   `json:"zone"`
	Act  node.Act `json:"act"`
}

type storedRemarks struct {
	Version int      `json:"version"`
	Waiting []remark `json:"remarks"`
}

// Remarks are those that wait. The watcher's lock guards them, and storing puts their writes in order.
type Remarks struct {
	watcher *picture.Watcher
	folder  folder.Folder
	// setup has the keys that seal a remark.
	setup   node.Config
	waiting []remark
	storing sync.Mutex
	log     *slog.Logger
	stopped bool
}

// NewRemarks returns none, until some are recalled.
func NewRemarks(w *picture.Watcher, setup node.Config, data folder.Folder) *Remarks {
	return &Remarks{watcher: w, setup: setup, folder: data}
}

// RecallRemarks reads those that an earlier life has left. It is called before the client runs.
func (d *Remarks) RecallRemarks(log *slog.Logger) {
	var stored storedRemarks
	d.log = log
	if d.folder.Recall(log, remarksFile, &stored, &stored.Version, remarksVersion) {
		d.waiting = stored.Waiting
	}
}

// KeepRemarks passes those on, and has all given up once the context ends.
func (d *Remarks) KeepRemarks(ctx context.Context) {
	d.watcher.Lock()
	for _, r := range d.waiting {
		go d.passRemark(r)
	}
	d.watcher.Unlock()
	<-ctx.Done()
	d.storing.Lock()
	defer d.storing.Unlock()
	d.watcher.Lock()
	defer d.watcher.Unlock()
	d.stopped = true
}

// Seal returns an act as its switch's node may pass it on to some zones. It is nil if the context ends first.
func (d *Remarks) Seal(ctx context.Context, zones []*picture.Zone, act node.Act) []byte {
	var agents []node.ID
	for _, z := range zones {
		agents = append(agents, z.IDs...)
	}
	sealed := make(chan []byte, 1)
	d.watcher.Node.Post(func(node.Time) { // the keys are the loop's
		sealed <- record.SealRemark(d.setup.Keys, d.setup.ID, agents, act)
	})
	select {
	case question := <-sealed:
		return question
	case <-ctx.Done():
		return nil
	}
}

// Add has the leaders of some zones record an act. It returns once the act is on the API's disk.
func (d *Remarks) Add(zones []*picture.Zone, act node.Act) {
	d.watcher.Lock()
	for _, z := range zones {
		r := remark{z.Plan.Name, act}
		d.waiting = append(d.waiting[max(0, len(d.waiting)-record.MostRemarks+1):], r)
		go d.passRemark(r)
	}
	d.watcher.Unlock()
	d.storeRemarks()
}

// NoteMissed has a zone's leader record an order that ended without reaching it. It needs the lock.
// That is not stored, since an API that restarts finds it again.
func (d *Remarks) NoteMissed(z *picture.Zone, order node.Order) {
	if !z.Plan.Retired {
		go d.deliver(z, node.Act{Missed: order}, func() bool { return true })
	}
}

// deliver repeats an act until a leader has written it, and reports whether one has. waits is called with the lock held.
func (d *Remarks) deliver(z *picture.Zone, act node.Act, waits func() bool) (written bool) {
	for !written {
		d.watcher.Lock()
		wanted := !d.stopped && waits()
		d.watcher.Unlock()
		if !wanted {
			return false
		}
		asking, stop := context.WithTimeout(context.Background(), remarkPatience)
		_, written = d.watcher.Question(asking, d.watcher.LastLeader(z), &wire.Question{Number: d.watcher.Next(), Text: record.Remark(act)})
		stop()
	}
	return true
}

func (d *Remarks) passRemark(r remark) {
	i := slices.IndexFunc(d.watcher.InService, func(z *picture.Zone) bool { return z.Plan.Name == r.Zone })
	if i >= 0 && !d.deliver(d.watcher.InService[i], r.Act, func() bool { return slices.Contains(d.waiting, r) }) {
		return
	}
	d.watcher.Lock()
	d.waiting = slices.DeleteFunc(d.waiting, func(other remark) bool { return other == r })
	d.watcher.Unlock()
	d.storeRemarks()
}

func (d *Remarks) storeRemarks() {
	d.storing.Lock()
	defer d.storing.Unlock()
	d.watcher.Lock()
	stored, stopped := storedRemarks{remarksVersion, slices.Clone(d.waiting)}, d.stopped
	d.watcher.Unlock()
	if stopped || d.folder == "" {
		return
	}
	if err := d.folder.Store(remarksFile, stored); err != nil {
		d.log.Warn("who has worked a switch is not kept on this API's disk", "error", err)
	}
}
