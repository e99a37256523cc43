package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/write"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// On each day of the season, every feeder that has a fast trip is in it from morning to evening, under an order of that day.
const day, morning, evening = 24 * time.Hour, 6 * time.Hour, 20 * time.Hour

// seasonEnd is early enough for the running agents to have recorded nothing of it.
var seasonEnd = time.Now().UTC().Truncate(day).Add(-2 * day)

func (d *deployment) seasonStart() time.Time { return seasonEnd.AddDate(0, 0, -d.season) }

// writeSeason gives the agents the record of a past season, written by their own code and under their own keys.
func (d *deployment) writeSeason(context.Context) error {
	var zones errgroup.Group
	zones.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for _, zone := range d.plan.Zones {
		zones.Go(func() error { return d.writeSeasonOf(zone) })
	}
	return zones.Wait()
}

// placeOf returns an agent's key file and its record's folder.
func (d *deployment) placeOf(agent node.ID) (key, folder string) {
	for m := range centres {
		key, folder = filepath.Join(d.folder(m), keys.FileName(agent)), filepath.Join(d.dir, "data", machine(m), agent.String(), record.Folder)
		if _, err := os.Stat(key); err == nil {
			break
		}
	}
	return key, folder
}

func (d *deployment) writeSeasonOf(zone *plan.Zone) error {
	ids := node.Agents(zone)
	keyFile, own := d.placeOf(ids[0])
	key, err := keys.Load(keyFile, ids[0])
	if err != nil {
		return err
	}
	dir, signer := filepath.Join(d.dir, "season", ids[0].String()), key.Signer()
	l := &pastLeader{zone: zone, now: d.seasonStart(), Recorder: write.NewRecorder(record.Settings{
		Dir: dir, Zone: zone.Index, Plan: d.plan.Digest, Planned: zone, Days: func() int { return d.season },
		Signer: func() *keys.Signer { return signer }, Tasks: func(write func()) { write() },
	})}
	if err := l.lead(d.unthinned); err != nil {
		return err
	}
	// The last to have them is the one that the others copy from.
	for _, id := range ids[1:] {
		_, folder := d.placeOf(id)
		err = errors.Join(err, linkAll(dir, filepath.Join(folder, "copies", ids[0].String())))
	}
	return errors.Join(err, linkAll(dir, own))
}

// linkAll leaves a file that an agent has begun to copy meanwhile.
func linkAll(from, to string) error {
	days, err := os.ReadDir(from)
	err = errors.Join(err, os.MkdirAll(to, 0o700))
	for _, file := range days {
		if failure := os.Link(filepath.Join(from, file.Name()), filepath.Join(to, file.Name())); !os.IsExist(failure) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// pastLeader tells a recorder what a leader would.
type pastLeader struct {
	*write.Recorder
	zone   *plan.Zone
	now    time.Time
	epoch  uint64
	groups []plan.Group
}

// lead leaves out the marks that thinning would remove, but for those of the season's end.
func (l *pastLeader) lead(unthinned time.Duration) error {
	l.Observe(l.now, node.Elected{Term: 1})
	l.move(0, node.Modes{})
	l.certify(node.Modes{})
	fast, _ := l.zone.Takes(plan.FastTrip)
	marked := seasonEnd.Add(-unthinned)
	for start := l.now; start.Before(seasonEnd); start = start.Add(day) {
		l.pass(start.Add(10*time.Second), start)
		order := node.Order{
			ID: start.Format("red-flag-0102"), Edition: uint64(start.Unix()), Mode: plan.FastTrip, From: start.Add(morning), Until: start.Add(evening),
			Given: node.Deed{By: "weather desk", Reason: "dry wind from the east", At: start},
		}
		if hasFastTrip(l.zone) {
			l.pass(start.Add(morning), marked)
			l.change(fast, node.Modes{Ordered: fast, In: fast, Phase: node.Entering}, order, node.OrderStarted)
			l.pass(start.Add(evening), marked)
			l.change(0, node.Modes{In: fast, Phase: node.Leaving}, order, node.OrderEnded)
		}
		l.pass(start.Add(day-time.Second), marked)
	}
	return errors.Join(l.Close(l.now, nil), l.Thin(l.now, func() {}))
}

// pass goes on to a time, with a mark there and every 5 s from marked on.
func (l *pastLeader) pass(until, marked time.Time) {
	heard := make([]node.Time, len(l.zone.Relays))
	for l.now.Before(until) {
		next := slices.MaxFunc([]time.Time{l.now.Add(5*time.Second + 12347), marked}, time.Time.Compare)
		l.now = slices.MinFunc([]time.Time{next, until}, time.Time.Compare)
		l.Led(0)
		l.Flush(l.now, heard)
	}
}

func (l *pastLeader) change(mode int, open node.Modes, order node.Order, state node.OrderState) {
	order.State = state
	l.certify(open, order)
	l.move(mode, open)
	l.certify(node.Modes{Ordered: mode, In: mode})
	l.pass(l.now.Add(time.Second), l.now)
}

// move takes the relays to their groups for a mode, each in an epoch of its own.
func (l *pastLeader) move(mode int, open node.Modes) {
	l.groups = nil
	for r := range l.zone.Relays {
		l.groups = append(l.groups, l.zone.Relays[r].Default())
	}
	if mode > 0 {
		l.groups = l.zone.Ends(mode)
	}
	for r, group := range l.groups {
		l.certify(open)
		l.now = l.now.Add(80 * time.Millisecond)
		l.Observe(l.now, node.Stayed{Relay: r, Group: group, Epoch: l.epoch, Mover: node.ByGrant, Left: 20 * time.Millisecond})
	}
}

// certify makes up the epoch's own signatures, which a history does not read.
func (l *pastLeader) certify(modes node.Modes, orders ...node.Order) {
	l.epoch++
	signatures := []node.AgentSignature{{Agent: 0}, {Agent: 1}}
	l.Observe(l.now, node.Certified{Certificate: node.Certificate{Epoch: l.epoch, Term: 1, Groups: l.groups, Signatures: signatures}, Modes: modes, Orders: orders})
}

func (d *deployment) saveSeason(ctx context.Context) error {
	return d.saveHistory(ctx, d.seasonStart(), seasonEnd)
}

// checkHistory wants each feeder's hours of fast trip, with no doubt, to within a few seconds a day.
func (d *deployment) checkHistory() error {
	periods, err := d.readHistory()
	if err != nil {
		return err
	}
	sure := map[string]float64{}
	for i := range periods {
		if p := &periods[i]; p.ordered == plan.FastTrip && p.achieved != changing && p.doubt == "" {
			sure[p.feeder] += p.to.Sub(p.from).Seconds()
		}
	}
	for _, name := range d.ordered() {
		if short := (evening - morning).Seconds() - sure[name]/float64(d.season); short < 0 || short > 5 {
			return fmt.Errorf("the history is wrong: it has %s in fast trip for %.3f s", name, sure[name])
		}
	}
	return nil
}
