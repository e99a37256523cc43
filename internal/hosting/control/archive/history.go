package archive

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// historiesAtOnce bounds the feeders whose records are being read, for all requests together.
	historiesAtOnce = 32
	// An agent that still answers otherwise has testifyWithin for each part of a history. It is looked at every testifyLook.
	testifyWithin, testifyLook = 10 * time.Second, time.Second
)

// FeederHistory is one feeder's periods.
type FeederHistory struct {
	Feeder string `json:"feeder"`
	// Unread lists the agents whose records could not be read. The others have copies.
	Unread  []node.ID      `json:"unread,omitempty"`
	Periods []query.Period `json:"periods"`
}

// Histories gives that of each of some zones in turn, from the agents' records.
func (d *Client) Histories(ctx context.Context, zones []int, from, to time.Time) iter.Seq[FeederHistory] {
	blank := func() *query.History { return query.NewHistory(from, to) }
	return readEach(ctx, d, zones, blank, func(z *picture.Zone, h *query.History) FeederHistory {
		h.HasRefusedSwitch = hasRefusedSwitch(z)
		return FeederHistory{z.Plan.Name, h.Unread, h.Periods()}
	})
}

func hasRefusedSwitch(z *picture.Zone) bool {
	return slices.ContainsFunc(z.Plan.Sites, func(s plan.Site) bool { return s.Refused != "" })
}

// readEach fills a blank history for each of some zones, and gives in turn what is made of it. It reads a few ahead, and stops if the context ends.
func readEach[T any](ctx context.Context, d *Client, zones []int, blank func() *query.History, sumUp func(*picture.Zone, *query.History) T) iter.Seq[T] {
	return func(yield func(T) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var earlier earlierRecords
		var finding sync.WaitGroup
		finding.Go(func() { earlier = d.findEarlier(ctx) })
		kept := func() earlierRecords {
			finding.Wait()
			return earlier
		}
		var ahead []chan T
		for zones := zones; len(zones)+len(ahead) > 0; ahead = ahead[1:] {
			for ; len(zones) > 0 && len(ahead) < historiesAtOnce; zones = zones[1:] {
				z, done := d.watcher.Zones[zones[0]], make(chan T, 1)
				ahead = append(ahead, done)
				go func() {
					d.histories <- struct{}{}
					defer func() { <-d.histories }()
					done <- sumUp(z, d.fill(ctx, z, blank(), kept))
				}()
			}
			if next := <-ahead[0]; ctx.Err() != nil || !yield(next) {
				return
			}
		}
	}
}

func (d *Client) fill(ctx context.Context, z *picture.Zone, h *query.History, kept func() earlierRecords) *query.History {
	for i := range z.IDs {
		agent := z.IDs[(i+z.Plan.Index)%len(z.IDs)] // the first does most of the work
		h.Hear(agent, d.asking(ctx, agent))
	}
	if earlier := h.Earlier(z.Plan.Name); earlier != nil {
		earlier.Unread = slices.Clone(kept().unread)
		for _, agent := range kept().holders[z.Plan.Name] {
			earlier.Hear(agent, d.asking(ctx, agent))
		}
		h.Prepend(earlier)
	}
	slices.Sort(h.Unread)
	return h
}

// earlierRecords says which agents have set each feeder's record aside, by its name, and which could not say.
type earlierRecords struct {
	holders map[string][]node.ID
	unread  []node.ID
}

func (d *Client) findEarlier(ctx context.Context) earlierRecords {
	const noZone = -1
	_, agents := d.keepers(noZone)
	feeders, errs := make([][]string, len(agents)), make([]error, len(agents))
	dispatch.InTurns(len(agents), func(i int) { feeders[i], errs[i] = query.FeedersKept(d.asking(ctx, agents[i])) })
	kept := earlierRecords{holders: map[string][]node.ID{}}
	for i, agent := range agents {
		if errs[i] != nil {
			kept.unread = append(kept.unread, agent)
		}
		for _, name := range feeders[i] {
			kept.holders[name] = append(kept.holders[name], agent)
		}
	}
	return kept
}

func (d *Client) asking(ctx context.Context, agent node.ID) query.Ask {
	return func(question []byte) []byte { return d.inquire(ctx, d.watcher.Zones[agent.Zone()], agent, question) }
}

func (d *Client) inquire(ctx context.Context, z *picture.Zone, agent node.ID, text []byte) []byte {
	ctx, cancel := context.WithTimeout(ctx, testifyWithin)
	defer cancel()
	question := &wire.Question{Number: d.watcher.Next(), Text: text}
	for ctx.Err() == nil && !slices.Contains(d.watcher.Absent(z), agent) {
		look, stop := context.WithTimeout(ctx, testifyLook)
		answer, answered := d.watcher.Question(look, agent, question)
		stop()
		if answered {
			return answer
		}
	}
	return nil
}
