package live

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file gives and cancels standing orders through two APIs.

// fast gives the terms of a fast trip in some zones, from now on.
func (r *room) fast(zones ...int) diary.Terms {
	terms := diary.Terms{Mode: fastTrip}
	for _, zone := range zones {
		terms.Zones = append(terms.Zones, r.plan.Zones[zone].Name)
	}
	return terms
}

func standCall(via int, person, id string, terms diary.Terms) diary.Entry {
	body, _ := json.Marshal(terms) // names and times of today
	return diary.Entry{Op: diary.Stand, Via: via, Node: person, Says: id, Body: body, Path: "PUT /orders/" + id + "?wait=2s&reason=" + id}
}

func cancelCall(via int, person, id string) diary.Entry {
	return diary.Entry{Op: diary.Cancel, Via: via, Node: person, Says: id, Path: "DELETE /orders/" + id + "?wait=2s"}
}

// send makes a call with the token of its Node, and returns the status.
func (r *room) send(call diary.Entry) (status int) {
	r.converse(call, func(id int) (_ int, body []byte) {
		status, body = r.transmit(id, call, string(call.Body), "Authorization", r.token(call.Node))
		return status, body
	})
	return status
}

// persist goes from one API to the other until a call succeeds, or its order is over.
func (r *room) persist(ctx context.Context, call diary.Entry, until time.Time) error {
	return await(ctx, call.Path, func() bool {
		status := r.send(call)
		call.Via = 1 - call.Via
		return status == http.StatusOK || status == http.StatusNotFound || !until.IsZero() && time.Now().After(until)
	})
}

func (r *room) stand(ctx context.Context, via int, person, id string, terms diary.Terms) {
	if r.err == nil {
		r.try(r.persist(ctx, standCall(via, person, id, terms), terms.Until))
	}
}

func (r *room) cancel(ctx context.Context, via int, person, id string) {
	if r.err == nil {
		r.try(r.persist(ctx, cancelCall(via, person, id), time.Time{}))
	}
}

// dispatcher gives order after order while the storm lasts, and leaves none standing.
func (r *room) dispatcher(ctx context.Context, person string, lists ...[]int) (err error) {
	d := r.dice("dispatcher", person)
	for n := 0; err == nil && r.stormy.Load() && sleep(ctx, d.below(r.scale(3*time.Second))); n++ {
		id, terms := fmt.Sprint(person, "-", n), r.fast(lists[d.IntN(len(lists))]...)
		if d.IntN(3) == 0 {
			terms.At = time.Now().Add(d.below(time.Second))
			terms.Until = terms.At.Add(time.Second + d.below(2*time.Second))
		}
		if err = r.persist(ctx, standCall(d.IntN(2), person, id, terms), terms.Until); err != nil {
			return err
		}
		sleep(ctx, d.belowOrNone(r.scale(8*time.Second)))
		err = r.persist(ctx, cancelCall(d.IntN(2), person, id), time.Time{})
	}
	return err
}

// storm makes failures while two people give orders whose lists overlap.
func (r *room) storm(ctx context.Context) {
	const s = time.Second
	failures := []failure{{"kill", "leaders", s / 2}, {"isolate", "two", s}}
	if !r.Short {
		failures = []failure{
			{"kill", "leaders", 2 * s}, {"isolate", "one", 18 * s}, {"kill", "two", 3 * s}, {"pause", "one", 6 * s}, {"rough", "", 6 * s},
			{"kill", "api", 6 * s}, {"isolate", "two", 8 * s}, {"kill", "everything", s}, {"kill", "one", 3 * s}, {"pause", "two", 6 * s},
			{"kill", "majorities", 7 * s}, {"kill", "pole", 2 * s}, {"deafen", "leaders", 4 * s}, {"kill", "witness", 3 * s},
		}
	}
	var people errgroup.Group
	r.stormy.Store(true)
	people.Go(func() error { return r.dispatcher(ctx, "ada", []int{0}) })
	people.Go(func() error { return r.dispatcher(ctx, "bo", []int{0, 1}, []int{1}) })
	for i := 0; r.err == nil && i < len(failures); i++ {
		r.try(r.awaitAgents(ctx))
		sleep(ctx, r.scale(3*s))
		if f := failures[i]; f.how == "isolate" {
			heal := r.isolate(r.nodes(f.whom)...)
			sleep(ctx, f.length)
			heal()
		} else {
			r.try(r.inflict(ctx, f))
		}
	}
	r.stormy.Store(false)
	r.try(people.Wait())
	r.try(r.awaitAgents(ctx))
}

// timetable has an order start and end under new leaders, with no API running. A hold puts its end off in one feeder.
func (r *room) timetable(ctx context.Context) {
	held, free, terms := r.plan.Zones[0], r.plan.Zones[1], r.fast(0, 1)
	r.holdZone(ctx, held)
	terms.At = time.Now().Add(spec.Fallback)
	terms.Until = terms.At.Add(spec.Fallback)
	r.stand(ctx, 1, "bo", "timed", terms)
	r.unplug(r.targets("api")...)
	r.try(r.inflict(ctx, failure{"kill", "leaders", 0}))
	sleep(ctx, time.Until(terms.At))
	r.expectMode(ctx, "order timed", held, held.Mode(fastTrip))
	r.expectMode(ctx, "order timed", free, free.Mode(fastTrip))
	sleep(ctx, time.Until(terms.Until))
	r.expectMode(ctx, "order timed", free, free.Mode(spec.Normal))
	r.boot(r.targets("api")...)
	sleep(ctx, 3*time.Second)
	r.try(r.releaseZones(ctx))
	r.expectMode(ctx, "order timed", held, held.Mode(spec.Normal))
	r.cancel(ctx, 0, "bo", "timed")
}

// cancelUnderAHold ends a fast trip in a held feeder and a free one. The first waits through a change of leader, until a supervisor insists.
func (r *room) cancelUnderAHold(ctx context.Context) {
	const id = "crewed"
	held, free := r.plan.Zones[0], r.plan.Zones[1]
	r.stand(ctx, 0, "bo", id, r.fast(0, 1))
	r.holdZone(ctx, held)
	var answer []byte
	r.try(await(ctx, "a cancelling that names the hold", func() bool { // it is late if its API has only just heard of the order
		call := cancelCall(1, "bo", id)
		r.converse(call, func(id int) (status int, _ []byte) {
			status, answer = r.transmit(id, call, "", "Authorization", r.token(call.Node))
			return status, answer
		})
		return bytes.Contains(answer, []byte("work (id work-"))
	}))
	r.expectMode(ctx, "hold keeps fast trip", free, free.Mode(spec.Normal))
	r.try(r.inflict(ctx, failure{"kill", "leaders", 0}))
	r.try(r.awaitAgents(ctx))
	override := cancelCall(0, "sue", id)
	override.Path += "&anyones=true&" + diary.DespiteHolds
	r.try(r.persist(ctx, override, time.Time{}))
	r.expectMode(ctx, "hold keeps fast trip", held, held.Mode(spec.Normal))
	r.try(r.releaseZones(ctx))
}

// cross leaves an order waiting in a centre that is cut off, and repeats and cancels it at the other. It must not come back with the first.
func (r *room) cross(ctx context.Context) {
	for via, longer := range []time.Duration{0, 3 * time.Second} {
		id, heal := fmt.Sprint("crossed-", via), r.isolate(r.nodes(centres[via])...)
		r.stand(ctx, via, "bo", id, r.fast(0, 1))
		r.cancel(ctx, 1-via, "bo", id)
		sleep(ctx, longer)
		heal()
		sleep(ctx, spec.Fallback)
		r.cancel(ctx, via, "bo", id) // so that one which has come back spoils no later chapter
	}
}

// passOn gives an order while one of its feeders has no agent, and then loses the API that took it.
func (r *room) passOn(ctx context.Context) {
	z, agents := r.plan.Zones[0], []string{"a0.0", "a0.1", "a0.2"}
	r.unplug(agents...)
	r.send(standCall(0, "ada", "passed-on", r.fast(0)))
	r.unplug("o0")
	r.boot(agents...)
	r.expectMode(ctx, "order passed on", z, z.Mode(fastTrip))
	r.boot("o0")
	r.cancel(ctx, 0, "ada", "passed-on")
}
