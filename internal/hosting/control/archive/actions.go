package archive

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/hosting/record/write"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// recordedWithin is how long a leader takes to write what it has certified.
const recordedWithin = write.FlushEvery + write.FlushEvery/2

// countWithin is how long a leader is given to say how many deeds its log has.
const countWithin = 5 * time.Second

// Actions is what people have done between two times, oldest first.
type Actions struct {
	From    time.Time `json:"from"`
	To      time.Time `json:"to"`
	Actions []Action  `json:"actions"`
	// Doubts say why some may be missing.
	Doubts []Doubt `json:"doubts"`
}

// Action is one person's deed, with all the feeders whose records have it.
type Action struct {
	Deed
	Feeders []string `json:"feeders"`
}

// Deed is what is the same in each of them.
type Deed struct {
	At     time.Time `json:"at"`
	By     string    `json:"by"`
	Reason string    `json:"reason"`
	Did    string    `json:"did"`
	// Of is as in a node.Act.
	Of string `json:"of,omitempty"`
	// To names the relay, site, transfer or island. It is empty for a whole feeder.
	To string `json:"to,omitempty"`
	ID string `json:"id,omitempty"`
	// Mode, Starts and Ends are an order's.
	Mode   string    `json:"mode,omitempty"`
	Starts time.Time `json:"starts,omitzero"`
	Ends   time.Time `json:"ends,omitzero"`
	// Unsigned says that an edit would not show in that record.
	Unsigned bool `json:"unsigned,omitempty"`
}

// Doubt is about the records of some feeders.
type Doubt struct {
	Text    string   `json:"text"`
	Feeders []string `json:"feeders"`
}

// feederActions is one feeder's part.
type feederActions struct {
	feeder string
	deeds  []placedDeed
	doubts []string
}

// placedDeed has twice its number in the feeder's log, or 0. One that no log has lies between two of those.
type placedDeed struct {
	Deed
	place uint64
	// key is as in a node.Act.
	key uint64
}

// occurrence tells apart one deed that a feeder's log has twice, as when an order is repeated within its second.
type occurrence struct {
	Deed
	repeat int
}

// Actions reads them from the records of some zones. With a person's name, it keeps only theirs.
func (d *Client) Actions(ctx context.Context, zones []int, from, to time.Time, person string) (Actions, error) {
	present := d.presentDeeds(ctx, zones)
	select {
	case <-time.After(time.Until(to.Add(recordedWithin))):
	case <-ctx.Done():
	}
	blank := func() *query.History { return query.NewActions(from, to) }
	sumUp := func(z *picture.Zone, h *query.History) feederActions { return d.actionsIn(z, h, present[z], person) }
	feeders, doubted := map[occurrence][]string{}, map[string][]string{}
	// before has, for each deed, those of its second that some log has just before it.
	before := map[occurrence][]occurrence{}
	parts := slices.Collect(readEach(ctx, d, zones, blank, sumUp))
	dateRepeats(parts)
	for _, part := range parts {
		repeats, last := map[Deed]int{}, occurrence{}
		for _, deed := range part.deeds {
			key := occurrence{deed.Deed, repeats[deed.Deed]}
			feeders[key] = append(feeders[key], part.feeder)
			repeats[deed.Deed]++
			if deed.place == 0 {
				continue
			}
			if last.At.Unix() == key.At.Unix() && !slices.Contains(before[key], last) {
				before[key] = append(before[key], last)
			}
			last = key
		}
		for _, text := range part.doubts {
			doubted[text] = append(doubted[text], part.feeder)
		}
	}
	all := Actions{from, to, inSequence(feeders, before), []Doubt{}}
	for _, text := range slices.Sorted(maps.Keys(doubted)) {
		all.Doubts = append(all.Doubts, Doubt{text, doubted[text]})
	}
	return all, ctx.Err()
}

// dateRepeats gives a request that several APIs have passed on the time of its first try. One that any feeder took twice was no mere repeat.
func dateRepeats(parts []feederActions) {
	requestOf := func(d placedDeed) placedDeed {
		d.At, d.place = time.Time{}, 0
		return d
	}
	first, takenTwice := map[placedDeed]time.Time{}, map[placedDeed]bool{}
	for _, part := range parts {
		taken := map[placedDeed]bool{}
		for _, deed := range part.deeds {
			request := requestOf(deed)
			takenTwice[request], taken[request] = takenTwice[request] || taken[request], true
			if at, seen := first[request]; !seen || deed.At.Before(at) {
				first[request] = deed.At
			}
		}
	}
	for _, part := range parts {
		for i, deed := range part.deeds {
			if request := requestOf(deed); deed.key != 0 && !takenTwice[request] {
				part.deeds[i].At = first[request]
			}
		}
	}
}

// presentDeeds has the count of each log that is heard. It is taken before the records are given their time to catch up.
func (d *Client) presentDeeds(ctx context.Context, indices []int) map[*picture.Zone]*node.Deeds {
	zones, present := make([]*picture.Zone, len(indices)), map[*picture.Zone]*node.Deeds{}
	for i, index := range indices {
		zones[i] = d.watcher.Zones[index]
	}
	look, cancel := context.WithTimeout(ctx, countWithin)
	defer cancel()
	read := d.watcher.Refresh(look, zones...)
	d.watcher.Lock()
	defer d.watcher.Unlock()
	for _, z := range zones {
		if z.State(time.Now(), read) == picture.Live {
			present[z] = &node.Deeds{Began: z.View.Began, After: z.View.Count, Upto: z.View.Count}
		}
	}
	return present
}

// inSequence lists deeds by their times, and within a second as the logs have them.
func inSequence(feeders map[occurrence][]string, before map[occurrence][]occurrence) []Action {
	actions, listed := []Action{}, map[occurrence]bool{}
	var list func(occurrence)
	list = func(key occurrence) {
		if listed[key] {
			return
		}
		listed[key] = true
		for _, earlier := range before[key] {
			list(earlier)
		}
		actions = append(actions, Action{key.Deed, feeders[key]})
	}
	for _, key := range slices.SortedFunc(maps.Keys(feeders), func(a, b occurrence) int { return cmp.Or(compareDeeds(a.Deed, b.Deed), a.repeat-b.repeat) }) {
		list(key)
	}
	return actions
}

// compareDeeds is for those that no log puts in order. What ends something comes last within its second.
func compareDeeds(a, b Deed) int {
	ending := func(d Deed) int { return slices.Index([]string{"cancel", "release", "reinstate", "withdraw"}, d.Did) }
	if order := cmp.Or(a.At.Compare(b.At), ending(a)-ending(b)); order != 0 {
		return order
	}
	return cmp.Compare(fmt.Sprint(a), fmt.Sprint(b))
}

func (d *Client) actionsIn(z *picture.Zone, h *query.History, present *node.Deeds, person string) feederActions {
	actions, doubts := h.Actions(present)
	if len(h.Unread) > 0 {
		doubts = append(doubts, "an agent's record could not be read, and the others may lack its last seconds")
	}
	part := feederActions{feeder: z.Plan.Name, doubts: doubts}
	// Latest first, since a remark that was slow to arrive still comes before the next.
	slices.SortFunc(actions, func(a, b query.Action) int { return b.At.Compare(a.At) })
	var nextRemark placedDeed
	for _, a := range actions {
		deed := placedDeed{Deed{a.At.UTC(), a.By, a.Reason, a.Did, a.Of, d.nameOf(a.To), a.ID, a.Mode, a.From.UTC(), a.Until.UTC(), a.Unsigned}, 2 * a.Place, a.Key}
		if a.IsRemark() && a.Place != 0 {
			deed.place--
			if nextRemark.At.Unix() == deed.At.Unix() {
				deed.place = min(deed.place, nextRemark.place)
			}
			nextRemark = deed
		}
		if person == "" || isCalled(a.By, person) {
			part.deeds = append(part.deeds, deed)
		}
	}
	slices.SortFunc(part.deeds, func(a, b placedDeed) int {
		return cmp.Or(cmp.Compare(a.At.Unix(), b.At.Unix()), cmp.Compare(a.place, b.place), compareDeeds(a.Deed, b.Deed))
	})
	return part
}

// isCalled takes a name as the record has it, or without what says whose token came with it.
func isCalled(by, name string) bool {
	bare := strings.TrimPrefix(strings.TrimPrefix(by, wire.Checked), wire.Unchecked)
	return strings.EqualFold(by, name) || strings.EqualFold(bare, name)
}

// nameOf is the name of a relay's or a site's node, even if that has been removed since.
func (d *Client) nameOf(id node.ID) string {
	isRelay := id.Role() == node.RoleRelay && id.Zone() < len(d.plan.Zones)
	name := ""
	switch {
	case id == 0:
		return ""
	case isRelay && id.Index() < len(d.plan.Zones[id.Zone()].Relays):
		name = d.plan.Zones[id.Zone()].Relays[id.Index()].Name
		if name == "" {
			name = d.recordedName(id)
		}
	case id.Role() == node.RoleSite && id.Index() < len(d.plan.Sites):
		name = d.plan.Sites[id.Index()].Name
	}
	return cmp.Or(name, id.String())
}
