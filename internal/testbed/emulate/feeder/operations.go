package feeder

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// rollOut is how long new files take to reach every node.
const rollOut = time.Second

// inTurn takes steps of an operation. After each, the nodes reload one by one in any order.
func (y *yard) inTurn(steps ...func() error) {
	if y.operating = len(steps) > 0; !y.operating {
		return
	}
	y.fail(steps[0]())
	y.fail(y.noteKeys())
	for _, m := range y.all {
		y.after(time.Duration(y.random.Int64N(int64(rollOut))), func() { y.reload(m) })
	}
	y.after(rollOut+100*time.Millisecond, func() { y.inTurn(steps[1:]...) })
}

// rotateKeys changes every key. The checker is not told, so nothing is excused by it.
func (y *yard) rotateKeys() {
	d := y.deployment
	y.inTurn(func() error {
		nodes, err := d.Select([]string{"*"})
		if err != nil {
			return err
		}
		return d.Announce(nodes)
	}, d.Switch, d.Retire)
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
		y.each(nodes, history.Down, func(m *member) { m.stop() })
		y.lasts(victim, ReplaceMachine, 2*rollOut, func() {})
		machine.Host = loopbackHost()
		y.inTurn(y.deploy, func() error {
			if err := y.deployment.Revoke(nodes); err != nil {
				return err
			}
			y.each(nodes, history.Start, func(m *member) { y.fail(y.start(m)) })
			return nil
		})
	}
}

func (y *yard) each(nodes []node.ID, kind history.Kind, action func(*member)) {
	for _, id := range nodes {
		y.note(history.Record{Kind: kind, Node: id})
		action(y.members[id])
	}
}
