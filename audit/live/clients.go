package live

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// sleep reports whether the audit is still on afterwards.
func sleep(ctx context.Context, length time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
	return ctx.Err() == nil
}

// wait gives up on one request in four almost at once, while failures are being made, so that
// some take effect after their client has moved on.
func (c *cluster) wait(d dice) string {
	if query := []string{diary.Hasty, "?wait=1s", "?wait=1s", "?wait=3s"}[d.IntN(4)]; c.stormy.Load() {
		return query
	}
	return ""
}

// forbidden is an output that only bad requests give.
const forbidden = 777

func (d dice) output() int {
	if output := d.IntN(1300) - 300; output > 0 && output != forbidden {
		return output
	}
	return diary.Off
}

// plant falls before it reports, and rises only on a permit.
func (c *cluster) plant(ctx context.Context, site spec.Site) {
	node, gives, d := fmt.Sprint("s", site.Index), diary.Off, c.dice("plant", site.Name)
	give := func(output int) {
		gives = output
		c.note(diary.Entry{Kind: diary.Cap, Node: node, Value: output})
	}
	// A quiet site's saved status must last through failures with nobody to repeat it.
	rest := []time.Duration{time.Second, 500 * time.Millisecond, 40 * time.Second}[site.Index%3]
	for pause := time.Second; ; pause = d.below(rest) {
		select {
		case <-ctx.Done():
			return
		case <-c.prompt:
			call := diary.Entry{Op: "permit", Node: node, Value: 1000, Path: "PUT /sites/" + site.Name + "/permit?wait=1s"}
			if answer := c.request(call, `{"connected":true,"output":1}`); answer != nil && answer.Permitted {
				give(1000)
			}
			continue
		case <-time.After(pause):
		}
		c.awaitStir()
		output, op, body := d.output(), "permit", `{"connected":false}`
		if output != diary.Off {
			body = fmt.Sprintf(`{"connected":true,"output":%.3f}`, float64(output)/1000)
		}
		if output <= gives {
			op = "status"
			give(output)
		}
		answer := c.request(diary.Entry{Op: op, Node: node, Value: output, Path: "PUT /sites/" + site.Name + "/" + op + c.wait(d)}, body)
		if op == "permit" && answer != nil && answer.Permitted {
			give(output)
		}
	}
}

// tie moves on a permit, and is back before it withdraws.
func (c *cluster) tie(ctx context.Context, site spec.Site) {
	node, path, d := fmt.Sprint("s", site.Index), " /transfers/"+site.Name, c.dice("tie", site.Name)
	withdraw := func() {
		for c.request(diary.Entry{Op: "withdraw", Node: node, Value: diary.Off, Path: "DELETE" + path + c.wait(d)}, "") == nil && sleep(ctx, d.below(time.Second)) {
			continue
		}
	}
	for withdraw(); sleep(ctx, d.below(time.Second)); {
		if d.IntN(8) > 0 {
			withdraw()
			continue
		}
		c.transferring.RLock()
		if answer := c.request(diary.Entry{Op: "transfer", Node: node, Value: 1000, Path: "PUT" + path + c.wait(d)}, ""); answer != nil && answer.Permitted {
			c.note(diary.Entry{Kind: diary.Cap, Node: node, Value: 1000})
			sleep(ctx, d.below(4*time.Second))
			c.note(diary.Entry{Kind: diary.Cap, Node: node, Value: diary.Off})
		}
		withdraw()
		c.transferring.RUnlock()
	}
}

func (c *cluster) holder(ctx context.Context, node, path string, longest time.Duration) {
	d := c.dice("holder", node)
	// One hold in two follows its release at once, while the grants of that are on their way.
	for round := 0; sleep(ctx, d.belowOrNone(12*time.Second)); round++ {
		ofRelay := strings.HasPrefix(path, "/relays/")
		give := func(op, method string, withID bool) *diary.Answer {
			query := c.wait(d)
			if withID {
				query = fmt.Sprint("?id=shift-", round, strings.Replace(query, "?", "&", 1))
			}
			return c.request(diary.Entry{Op: op, Node: node, Path: method + " " + path + "/hold" + query}, "")
		}
		give("hold", "PUT", ofRelay)
		sleep(ctx, d.below(longest))
		if ofRelay && round%2 == 0 { // which leaves the hold if a person may have been there
			give("release", "DELETE", false)
		}
		for give("release", "DELETE", ofRelay) == nil && sleep(ctx, 200*time.Millisecond) {
			continue
		}
	}
}

// crew places hold after hold on a relay that others hold too, and lifts each by its id. Meanwhile a stranger tries to lift or take it.
// The relay has no leases, so that holding it all the time takes no moves from the other checks.
func (c *cluster) crew(ctx context.Context, gang string) {
	d, z := c.dice("crew", gang), c.plan.Zones[1]
	last := len(z.Relays) - 1
	for job := 0; sleep(ctx, d.below(time.Second)); job++ {
		id := fmt.Sprint(gang, "-", job)
		send := func(op, method, by string) bool {
			query := cmp.Or(c.wait(d), "?wait=5s") + "&id=" + id + "&by=" + by
			return c.request(diary.Entry{Op: op, Node: fmt.Sprintf("r%d.%d", z.Index, last), Says: id, Path: method + " /relays/" + z.Relays[last].Name + "/hold" + query}, "") != nil
		}
		if job%4 == 1 {
			send(diary.Place, "PUT", diary.Crew(id)+diary.Overlong)
			continue
		}
		if send(diary.Place, "PUT", diary.Crew(id)) {
			send(diary.Meddle, []string{"PUT", "DELETE"}[d.IntN(2)], "stranger")
		}
		sleep(ctx, d.below(6*time.Second))
		for !send(diary.Lift, "DELETE", diary.Crew(id)) && sleep(ctx, 200*time.Millisecond) {
			continue
		}
	}
}

// siteHolder does as holder does for a site, with ctl.
func (c *cluster) siteHolder(ctx context.Context, site spec.Site) {
	d := c.dice("holder", site.Name)
	give := func(op string) bool {
		c.replacing.RLock()
		defer c.replacing.RUnlock()
		return c.byCommand(ctx, diary.Entry{Op: op, Node: fmt.Sprint("s", site.Index)}, c.ctl(op, "site", site.Name)...) != nil
	}
	for sleep(ctx, d.below(4*time.Second)) {
		give("hold")
		for sleep(ctx, d.below(4*time.Second)) && !give("release") {
			continue
		}
	}
}

// reader watches a zone.
func (c *cluster) reader(ctx context.Context, z *spec.Zone) {
	for sleep(ctx, 100*time.Millisecond) {
		if answer := c.request(diary.Entry{Op: "zone", Path: "GET /zones/" + z.Name}, ""); answer != nil && answer.Certificate != nil {
			c.leaders.Store(z.Index, fmt.Sprintf("a%d.%d", z.Index, answer.Certificate.Leader))
		}
	}
}

// weather moves the inverters' sun, and makes relays pick up.
func (c *cluster) weather(ctx context.Context) {
	d, inverters := c.dice("weather"), slices.Sorted(maps.Keys(c.inverters))
	for sleep(ctx, 200*time.Millisecond) {
		c.awaitStir()
		for _, name := range inverters {
			if d.IntN(4) == 0 {
				c.do(func() { c.inverters[name].sun = d.output() })
			}
		}
		c.do(func() { c.relays[d.IntN(len(c.relays))].pickUp(d) })
	}
}

// keepStill has no site change for some time.
func (c *cluster) keepStill(ctx context.Context, length time.Duration) {
	c.transferring.Lock()
	defer c.transferring.Unlock()
	c.stirring.Lock()
	defer c.stirring.Unlock()
	sleep(ctx, length)
}

func (c *cluster) awaitStir() {
	c.stirring.RLock()
	defer c.stirring.RUnlock()
}

// noteStalls notes when the audit, and so every device, was kept from running.
func (c *cluster) noteStalls(ctx context.Context) {
	for last := time.Now(); sleep(ctx, 10*time.Millisecond); last = time.Now() {
		if gap := time.Since(last); gap > 60*time.Millisecond {
			c.note(diary.Entry{Kind: diary.Stall, Value: int(gap.Milliseconds())})
		}
	}
}
