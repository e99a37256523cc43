package live

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file makes the changes of docs/upkeep.md and docs/security.md.

func (o *operator) keysCommand(ctx context.Context, step string, nodes ...string) {
	o.note(diary.Entry{Kind: diary.Signers})
	o.give(ctx, append([]string{"keys", step, o.path("site")}, nodes...)...)
	o.learnKeys()
}

// rotateCalmly has no failure in it, so nothing at all may be disturbed. The field is a step behind
// for longer than any lease.
func (o *operator) rotateCalmly(ctx context.Context) error {
	defer o.quieten(ctx, o.relays)()
	o.note(diary.Entry{Kind: diary.Steady, Op: "a rotation of keys", Value: 1})
	before := o.leasesTaken()
	o.spoil(ctx)
	for _, step := range [][]string{{"announce", "*"}, {"switch"}, {"retire"}} {
		o.keysCommand(ctx, step[0], step[1:]...)
		o.keysCommand(ctx, step[0], step[1:]...) // as after an interruption
		o.rollOutTo(ctx, o.machines(o.field()...)...)
		sleep(ctx, o.scale(spec.Fallback))
		o.rollOutTo(ctx, o.field()...)
	}
	o.noteSigners()
	sleep(ctx, o.scale(3*time.Second))
	if o.Short { // too short for the clients to be sure to move a relay
		_ = await(ctx, "a lease", func() bool { return o.leasesTaken() > before }) // if none comes, `undisturbed` fails
	}
	o.note(diary.Entry{Kind: diary.Steady, Op: "a rotation of keys"})
	return ctx.Err()
}

func (o *operator) leasesTaken() (count int) {
	o.do(func() {
		for _, r := range o.relays {
			count += r.leases
		}
	})
	return count
}

// quieten spares relays any pickup until the function that it returns is called. One that holds up a move ends
// a lease at any time, so only without them does a lost lease show what an operation costs.
//
// `undisturbed` and `others run on` are judged with no pickups, and excuse nothing. A machine that keeps a node from a core for 0.2 s can fail them.
//
//reference:audit What a check allows
func (o *operator) quieten(ctx context.Context, relays []*relay) (end func()) {
	set := func(quiet bool) (picked bool) {
		o.do(func() {
			for _, r := range relays {
				r.quiet, picked = quiet, picked || r.picked
			}
		})
		return picked
	}
	o.try(await(ctx, "the last dropout", func() bool { return !set(true) }))
	sleep(ctx, o.scale(spec.Fallback)) // by when a lease that was ending has ended
	return func() { set(false) }
}

// spoil has every node reload a file that is cut short, and then one whose key is missing.
func (o *operator) spoil(ctx context.Context) {
	for _, damage := range []func([]byte) []byte{
		func(text []byte) []byte { return text[:len(text)/2] },
		func(text []byte) []byte { return bytes.ReplaceAll(text, []byte(`.key"`), []byte(`.lost"`)) },
	} {
		for node := range o.processes {
			text, err := os.ReadFile(o.configOf(node))
			o.try(cmp.Or(err, os.WriteFile(o.configOf(node), damage(text), 0o644)))
		}
		o.reload(ctx, "not reloaded", o.targets("everything")...)
		o.ship(o.machines()...)
	}
}

// rotateBadly loses leaders on the way, and leaves the field two steps behind.
func (o *operator) rotateBadly(ctx context.Context) error {
	o.keysCommand(ctx, "announce", "*")
	o.refused(ctx, "switch", "keys", "retire", o.path("site"))
	o.rollOutTo(ctx, o.machines()...)
	o.try(o.meanwhile(ctx, 0, failure{how: "kill", whom: "leaders"}))
	o.try(o.awaitAgents(ctx))
	o.keysCommand(ctx, "switch")
	o.rollOutTo(ctx, o.machines(o.field()...)...)
	o.try(o.meanwhile(ctx, time.Second, failure{how: "pause", whom: "leaders"}))
	o.keysCommand(ctx, "retire")
	o.rollOutTo(ctx, o.machines(o.field()...)...)
	o.ban(ctx, o.nodes(o.field()...))
	o.noteSigners()
	return ctx.Err()
}

// revoke takes the keys of a feeder's relays, and of a site that reports often.
func (o *operator) revoke(ctx context.Context) error {
	o.awaitLease(ctx)
	o.keysCommand(ctx, "revoke", "r0.*", "s1")
	o.rollOutTo(ctx, o.machines(o.field()...)...)
	o.ban(ctx, slices.DeleteFunc(o.nodes(o.field()...), func(node string) bool { return !strings.HasPrefix(node, "r0.") && node != "s1" }))
	return ctx.Err()
}

// ban leaves nodes of the field on keys that their peers have dropped, for longer than any lease.
func (o *operator) ban(ctx context.Context, nodes []string) {
	o.noteEach(diary.Entry{Kind: diary.Fail, Op: diary.Banned}, nodes)
	sleep(ctx, o.scale(spec.Fallback)+1500*time.Millisecond)
	o.noteEach(diary.Entry{Kind: diary.Heal, Op: diary.Banned}, nodes)
	o.rollOutTo(ctx, o.field()...)
}

// replace gives up a machine for dead. It comes back all the same, beside its successor, which
// must then make up a majority.
func (o *operator) replace(ctx context.Context) error {
	// Both have an agent of the zone that has three, and neither has the API.
	hosts := slices.DeleteFunc([]string{o.machineOf("a0.0"), o.machineOf("a0.1"), o.machineOf("a0.2")}, func(name string) bool { return name == o.machineOf("o0") })
	dead, other := hosts[0], hosts[1]
	o.unplug(o.nodes(dead)...)
	o.try(mirror(o.path("deployed", "machines", dead), o.path("ghost")))
	for _, node := range o.nodes(dead) {
		o.try(os.Rename(o.path("disks", node), o.path("disks", ghost(node))))
	}
	text, err := os.ReadFile(o.path("inventory.toml"))
	o.try(err)
	o.try(os.WriteFile(o.path("inventory.toml"), regexp.MustCompile(`("`+dead+`", host = )"[^"]*"`).ReplaceAll(text, []byte(`$1"`+o.subnet+`99"`)), 0o644))
	o.give(ctx, o.deployment("site")...)
	o.keysCommand(ctx, "revoke", dead)
	o.rollOutTo(ctx, o.machines(dead)...)
	o.ship(dead)
	ghosts := o.nodes(dead)
	if o.Serve {
		ghosts = ghosts[:1] // it runs alone, and the others have the same port
	}
	for _, node := range ghosts {
		o.processes[ghost(node)] = newProcess(o.path("ghost", node+".json"))
		o.try(o.launch(ghost(node)))
	}
	o.boot(o.nodes(dead)...)
	o.recover(ctx, o.nodes(dead)...)
	o.noteSigners()
	o.unplug(o.nodes(other)...)
	o.awaitEpochs(ctx, "its successor alone makes a majority", o.plan.Zones)
	sleep(ctx, o.scale(3*time.Second))
	o.boot(o.nodes(other)...)
	o.recover(ctx, o.nodes(other)...)
	for _, node := range ghosts {
		o.outcome("old keys refused", o.count(ghost(node), "recovered"), 0, "recoveries of the replaced %s", node)
		o.processes[ghost(node)].kill()
		delete(o.processes, ghost(node))
	}
	return ctx.Err()
}

func ghost(node string) string { return node + "-ghost" }

// restartAgents takes the machines in turn, as for a new build.
func (o *operator) restartAgents(ctx context.Context) error {
	for _, machine := range o.machines(o.field()...) {
		agents := slices.DeleteFunc(o.nodes(machine), func(node string) bool { return node[0] != 'a' })
		for _, node := range agents {
			o.halt(ctx, node)
		}
		o.boot(agents...)
		o.recover(ctx, agents...)
	}
	o.awaitEpochs(ctx, "its agents have restarted in turn", o.plan.Zones)
	return ctx.Err()
}

func (o *operator) recover(ctx context.Context, agents ...string) {
	for _, node := range agents {
		if node[0] == 'a' {
			o.expect(ctx, "service resumes", func() bool { return o.logged(node, "recovered") }, "%s recovers", node)
		}
	}
}

// awaitEpochs requires that each of some zones certifies something new.
func (o *operator) awaitEpochs(ctx context.Context, when string, zones []*spec.Zone) {
	for _, z := range zones {
		certified := func() (epochs int) {
			for i := range z.Agents {
				epochs += o.count(fmt.Sprintf("a%d.%d", z.Index, i), "certified")
			}
			return epochs
		}
		before := certified()
		o.expect(ctx, "service resumes", func() bool { return certified() > before }, "%s certifies an epoch once %s", z.Name, when)
	}
}

func (o *operator) noteSigners() { o.note(diary.Entry{Kind: diary.Signers, Keys: o.learnKeys()}) }

// learnKeys returns the keys that the folders now give the agents, and adds them to those in the diary.
func (o *operator) learnKeys() spec.Keys {
	keys := spec.Keys{}
	paths, _ := filepath.Glob(o.path("site", "machines", "*", "r*.json")) // the pattern is sound
	for _, path := range paths {
		o.try(readSigners(path, keys))
	}
	for agent, key := range keys {
		o.keys[agent] = slices.Compact(append(o.keys[agent], key...))
	}
	o.note(diary.Entry{Kind: diary.Keys, Keys: o.keys})
	return keys
}

// readSigners adds the keys that a relay's configuration gives its agents.
func readSigners(path string, keys spec.Keys) error {
	var config struct {
		Peers []struct{ Node, Signing string }
	}
	text, err := os.ReadFile(path)
	err = errors.Join(err, json.Unmarshal(text, &config))
	for _, peer := range config.Peers {
		keys[peer.Node] = []string{peer.Signing}
	}
	return err
}
