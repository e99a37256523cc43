package live

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
)

// This file gives people their tokens, and has each ask for what their role or their zones do not allow.

// staff has each person's role and zones.
var staff = map[string][2]string{
	"ada": {"operator", "F1"}, "bo": {"operator", "*"}, "cy": {"reader", ""}, "di": {"supervisor", "F2"},
	"ed": {"operator", "*"}, "leaver": {"operator", "*"}, "scada": {"operator", "F1"}, "sue": {"supervisor", "*"},
}

// tomorrow is an order of Bo's that stands, and never starts, through the whole audit.
const tomorrow = "tomorrow"

func (r *room) tokenFile(person string) string { return r.path(person + ".token") }

func (r *room) hire(ctx context.Context) {
	for person, rights := range staff {
		args := []string{"users", "add", r.path("site"), person, "--out", r.tokenFile(person), "--role", rights[0], "--zones", rights[1]}
		r.give(ctx, args[:len(args)-2*bit(rights[1] == "")]...)
		r.try(r.readToken(person, r.tokenFile(person)))
	}
	r.reloadAPIs(ctx)
	r.startOutstation(ctx)
	terms := r.fast(0, 1)
	terms.At = r.start.Add(24 * time.Hour)
	r.stand(ctx, 0, "bo", tomorrow, terms)
}

func (r *room) reloadAPIs(ctx context.Context) {
	r.ship(centres...)
	r.reload(ctx, "reloaded", r.targets("api")...)
}

func trespass(via int, person string, status int, code, path, body string) diary.Entry {
	call := diary.Entry{Op: diary.Trespass, Via: via, Node: person, Code: status, Says: code, Path: path}
	if body != "" {
		call.Body = []byte(body)
	}
	return call
}

func (r *room) trespasser(ctx context.Context) {
	const order, id, cancel = "PUT /orders/" + diary.Trespass, "?id=" + diary.Trespass, "DELETE /orders/" + tomorrow
	const all, first = `{"mode":"fast-trip"}`, `{"mode":"fast-trip","zones":["F1"]}`
	const relay, site = " /relays/F2.R3", " /sites/F2.wind1"
	tries := [][3]string{
		{"ada", order, all}, {"ada", order, `{"mode":"fast-trip","zones":["F1","F2"]}`}, {"ada", "PUT /mode", all}, {"ada", "PUT /zones/F2/mode", all},
		{"ada", "PUT /zones/F2/hold" + id}, {"ada", "PUT" + relay + "/hold" + id}, {"ada", "PUT" + site + "/hold" + id}, {"ada", "PUT" + relay + "/bypass"},
		{"ada", "DELETE" + relay + "/hold"}, {"ada", "PUT" + site + "/status", `{"connected":false}`}, {"ada", order + "?by=bo", first},
		{"cy", order, first}, {"cy", "PUT /zones/F1/hold" + id}, {"cy", cancel},
		{"di", order, first}, {"di", cancel + "?anyones=true"}, {"bo", cancel + "?" + diary.DespiteHolds}, {"di", "PUT /begin", "{}"},
		{"ed", cancel + "?anyones=true"}, {"ed", "PUT /begin", "{}"}, {"ed", order, `{"mode":"normal","zones":["F1"],"for_rollout":true}`},
	}
	for d := r.dice("trespasser"); sleep(ctx, 100*time.Millisecond); {
		call := trespass(d.IntN(2), []string{"ada", "ed"}[d.IntN(2)], http.StatusConflict, "anothers_order", cancel, "")
		if i := d.IntN(len(tries) + 2); i < len(tries) {
			call = trespass(call.Via, tries[i][0], http.StatusForbidden, "forbidden", tries[i][1], tries[i][2])
		}
		if call.Says == "anothers_order" || call.Node == "di" && call.Path == cancel+"?anyones=true" {
			call.Value = 1 // the others are refused by their roles alone
		}
		r.replacing.RLock()
		r.send(call)
		r.replacing.RUnlock()
	}
}

// shutOut wants a token to be refused by both APIs.
func (r *room) shutOut(ctx context.Context, person string) {
	for via := range centres {
		call := trespass(via, person, http.StatusUnauthorized, "unauthenticated", "PUT /zones/F1/hold?id="+diary.Trespass, "")
		r.try(await(ctx, fmt.Sprint("an answer from o", via), func() bool { return r.err != nil || r.send(call) != 0 }))
	}
}

// dismiss removes a person, and then restarts the APIs on folders that still list them. Nor may the shared token pass for theirs.
func (r *room) dismiss(ctx context.Context) {
	const hold = " /relays/F2.R8/hold?id=posed&reason=work&by=user:leaver"
	posed := slices.ContainsFunc(r.obtain(ctx, diary.Entry{Op: "hold", Node: "r1.7", Path: "PUT" + hold}).HoldList, func(h diary.Hold) bool {
		return h.ID == "posed" && !strings.HasPrefix(h.By, "user:")
	})
	r.outcome("names", bit(posed), 1, "holds by the shared token that are not listed as a person's")
	r.obtain(ctx, diary.Entry{Op: "release", Node: "r1.7", Path: "DELETE" + hold})

	r.try(mirror(r.path("deployed"), r.path("old-folders")))
	r.give(ctx, "users", "remove", r.path("site"), "leaver")
	r.reloadAPIs(ctx)
	r.shutOut(ctx, "leaver")
	r.unplug(r.targets("api")...)
	r.try(mirror(r.path("old-folders"), r.path("deployed")))
	r.boot(r.targets("api")...)
	r.shutOut(ctx, "leaver")
	r.reloadAPIs(ctx)
}
