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
	deeds  []Deed
	doubts []string
}

// Actions reads them from the records of some zones. With a person's name, it keeps only theirs.
func (d *Client) Actions(ctx context.Context, zones []int, from, to time.Time, person string) (Actions, error) {
	select {
	case <-time.After(time.Until(to.Add(recordedWithin))):
	case <-ctx.Done():
	}
	blank := func() *query.History { return query.NewActions(from, to) }
	sumUp := func(z *picture.Zone, h *query.History) feederActions { return d.actionsIn(z, h, person) }
	// A feeder's log may have one deed twice, as when an order is repeated within its second.
	type occurrence struct {
		Deed
		repeat int
	}
	feeders, doubted := map[occurrence][]string{}, map[string][]string{}
	for part := range readEach(ctx, d, zones, blank, sumUp) {
		repeats := map[Deed]int{}
		for _, deed := range part.deeds {
			key := occurrence{deed, repeats[deed]}
			feeders[key] = append(feeders[key], part.feeder)
			repeats[deed]++
		}
		for _, text := range part.doubts {
			doubted[text] = append(doubted[text], part.feeder)
		}
	}
	all := Actions{from, to, []Action{}, []Doubt{}}
	for key, names := range feeders {
		all.Actions = append(all.Actions, Action{key.Deed, names})
	}
	slices.SortFunc(all.Actions, compareActions)
	for _, text := range slices.Sorted(maps.Keys(doubted)) {
		all.Doubts = append(all.Doubts, Doubt{text, doubted[text]})
	}
	return all, ctx.Err()
}

// compareActions puts what ends something last within its second.
func compareActions(a, b Action) int {
	ending := func(a Action) int { return slices.Index([]string{"cancel", "release", "reinstate", "withdraw"}, a.Did) }
	if order := cmp.Or(a.At.Compare(b.At), ending(a)-ending(b)); order != 0 {
		return order
	}
	return cmp.Compare(fmt.Sprint(a.Deed, a.Feeders[0]), fmt.Sprint(b.Deed, b.Feeders[0]))
}

func (d *Client) actionsIn(z *picture.Zone, h *query.History, person string) feederActions {
	actions, doubts := h.Actions()
	if len(h.Unread) > 0 {
		doubts = append(doubts, "an agent's record could not be read, and the others may lack its last seconds")
	}
	part := feederActions{feeder: z.Plan.Name, doubts: doubts}
	for _, a := range actions {
		if person == "" || isCalled(a.By, person) {
			part.deeds = append(part.deeds, Deed{a.At.UTC(), a.By, a.Reason, a.Did, d.nameOf(a.To), a.ID, a.Mode, a.From.UTC(), a.Until.UTC(), a.Unsigned})
		}
	}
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
