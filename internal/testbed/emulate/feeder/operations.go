package feeder

import (
	"errors"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// rollOut is how long new files take to reach every node.
const rollOut = time.Second

// change rewrites the deployment's files, has the nodes reload one by one in any order, and
// then goes on. The files are written aside, since a slow disk must not hold up the scenario.
func (y *yard) change(rewrite func() error, next func()) {
	y.operating = true
	done := make(chan error, 1)
	y.rewriting.Go(func() { done <- rewrite() })
	var await func()
	await = func() {
		if len(done) == 0 {
			y.after(tick, await)
			return
		}
		y.fail(errors.Join(<-done, y.noteKeys()))
		for _, m := range y.all {
			y.after(time.Duration(y.random.Int64N(int64(rollOut))), func() { y.reload(m) })
		}
		y.after(rollOut+100*time.Millisecond, func() {
			y.operating = false
			next()
		})
	}
	await()
}

// rotateKeys changes every key. The checker is not told, so nothing is excused by it.
func (y *yard) rotateKeys() {
	d := y.deployment
	nodes, err := d.Select([]string{"*"})
	y.fail(err)
	y.change(func() error { return d.Announce(nodes) }, func() {
		y.change(d.Switch, func() { y.change(d.Retire, func() {}) })
	})
}

// replaceMachine kills an agent's machine, and brings up another at a new address, with new
// keys and empty disks.
func (y *yard) replaceMachine(victim *member) {
	for i := range y.inventory.Machines {
		machine := &y.inventory.Machines[i]
		nodes := y.deployment.Machines[machine.Name]
		if !slices.Contains(nodes, victim.id) {
			continue
		}
		y.each(nodes, history.Down, func(m *member) {
			m.stop()
			m.disk = ""
		})
		y.lasts(victim, ReplaceMachine, 2*rollOut, func() {})
		machine.Host = loopbackHost()
		y.change(func() error {
			if err := y.deploy(); err != nil {
				return err
			}
			return y.deployment.Revoke(nodes)
		}, func() { y.each(nodes, history.Start, func(m *member) { y.fail(y.start(m)) }) })
	}
}

func (y *yard) each(nodes []node.ID, kind history.Kind, action func(*member)) {
	for _, id := range nodes {
		y.note(history.Record{Kind: kind, Node: id})
		action(y.members[id])
	}
}
