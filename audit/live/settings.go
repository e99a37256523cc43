package live

import (
	"context"
	"encoding/csv"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file gives the second feeder a new load, and changes its relays' settings while the first stays in fast trip.

const mill = "[[load]]\nname = 'F2.mill'\nbus = 'F2.B6'\nkw = 1500\nlegs = [[1, 0], [2, 0], [3, 0]]\nleg_kv = 7.2\n"

// checkSettings plans for that load. Both plan --keep and settings compare must name just the relays whose settings differ.
func (r *room) checkSettings(ctx context.Context) {
	grid, err := os.ReadFile(r.path("grid.toml"))
	r.try(errors.Join(err, os.WriteFile(r.path("next.toml"), append(grid, mill...), 0o644)))
	kept := r.give(ctx, "plan", r.path("next.toml"), "--scheme", "leases", "--keep", r.path(diary.PlanFile), "--out", r.path("next"))
	r.give(ctx, "settings", "export", r.path("plan"), "--out", r.path("found.csv"))
	status, differences := r.run(ctx, "settings", "compare", r.path("next"), r.path("found.csv"))
	next, err := spec.ReadPlan(r.path(nextPlan))
	groups, groupsErr := spec.ReadGroups(r.path("plan", "groups.csv"))
	exported, exportErr := spec.ReadGroups(r.path("found.csv"))
	if r.try(errors.Join(err, groupsErr, exportErr)); r.err != nil {
		return
	}
	r.outcome("settings true", status, 1, "the status of comparing the old settings with the new plan")
	for zone, z := range next.Zones {
		for i, relay := range z.Relays {
			changed := bit(!relay.SetLike(&r.plan.Zones[zone].Relays[i]))
			r.outcome("plan kept", bit(strings.Contains(kept, "\n  "+relay.Name+": ")), changed, "listings of %s as to be loaded", relay.Name)
			r.outcome("plan kept", changed*bit(zone == 0), 0, "changes to %s, whose feeder is as it was", relay.Name)
			r.outcome("settings true", bit(strings.Contains(string(differences), relay.Name+", ")), changed, "findings that %s differs", relay.Name)
		}
	}
	missing := groups.NotExported(exported)
	r.outcome("settings true", len(missing), 0, "values of groups.csv that are not exported, %.200v", missing)
	r.compare(ctx, exported, outcome{"settings true", 0, "No difference"})
	for range 1 + 19*bit(!r.Short) {
		i := 1 + r.script.IntN(len(exported)-1)
		found, due := slices.Clone(exported), outcome{"settings true", 1, exported[i][3]}
		found[i] = slices.Clone(found[i])
		found[i][4] = "1" + found[i][4]
		r.compare(ctx, found, due)
		r.compare(ctx, slices.Delete(found, i, i+1), due)
	}
}

// compare holds a table against the first plan, as if it had been read from the relays.
func (r *room) compare(ctx context.Context, found [][]string, due outcome) {
	var text strings.Builder
	r.try(csv.NewWriter(&text).WriteAll(found))
	r.try(os.WriteFile(r.path("found.csv"), []byte(text.String()), 0o644))
	r.ran(ctx, due, "settings", "compare", r.path("plan"), r.path("found.csv"))
}

// changeInFastTrip rolls that plan out under an order for both feeders. Only the one with a waiver may leave fast trip, and it must return.
func (r *room) changeInFastTrip(ctx context.Context) {
	next, err := spec.ReadPlan(r.path(nextPlan))
	r.try(err)
	r.stand(ctx, 0, "bo", "red-flag", r.fast(0, 1))
	steps := r.give(ctx, "rollout", "begin", r.path("site"), "--from", r.path(diary.PlanFile), "--to", r.path(nextPlan), "--grid", r.path("next.toml"), "--inventory", r.path("inventory.toml"))
	r.ran(ctx, outcome{"waiver", 2, "F2"}, "rollout", "step", r.path("site"), "1", "--api", r.apis(), "--ca", r.apiFile("api.crt"))
	r.ship(centres...)
	waiver := diary.Terms{Mode: spec.Normal, Zones: []string{"F1"}, ForRollout: true}
	r.outcome("waiver", r.send(standCall(0, "operate", "needless", waiver))/100, 4, "the class of the answer to a waiver for a feeder that may stay")
	waiver.Zones = []string{"F2"}
	r.stand(ctx, 1, "di", "load-f2", waiver)
	r.takeSteps(ctx, steps, func(ctx context.Context, action string, nodes []string) {
		if action == "change-sites" {
			r.note(diary.Entry{Kind: diary.Amended})
		}
		r.follow(ctx, action, nodes, next)
	})
	if r.err == nil {
		r.expectMode(ctx, "waiver", next.Zones[1], next.Zones[1].Mode(fastTrip))
		r.obtain(ctx, r.history(1, 0, time.Since(r.start)-spec.Patience))
	}
}
