package live

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file has the controller of a tie or an island, with the rules of docs/switchgear.md.

// Its points. Each position's follow home's.
const (
	requestSignal, localSignal, homeSignal = 0, 1, 2
	homeBit, askBit, withdrawBit           = 1, 4, 5
)

// switchTime is the bound in its profile. A slow move takes a quarter of that.
const switchTime = time.Second

type controller struct {
	device
	island         bool
	position       int
	request, local bool
	// localReads counts the reads that have shown local control, and writes those that came after the second.
	localReads, writes int
	// closing, if set, is told of each command to close away.
	closing func()
}

func newController(w *world, site spec.Site) *controller {
	return &controller{device: device{world: w, name: fmt.Sprint("s", site.Index), failing: failing{slowness: switchTime / 4}}, island: site.Island}
}

func (*controller) inputs() int { return homeSignal + 3 }

func (g *controller) shown() []bool {
	at := func(position int) bool { return g.position == position && len(g.pending) == 0 }
	return []bool{g.request, g.local, at(spec.Home), at(spec.Open), at(spec.Away)}
}

func (g *controller) signals(numbers ...int) (on []bool) {
	g.do(func() {
		for _, point := range numbers {
			on = append(on, g.shown()[point])
		}
		g.localReads += bit(g.local && slices.Contains(numbers, localSignal))
	})
	return on
}

func (g *controller) peek() (signals []bool, group int, confirmed func()) {
	g.do(func() { signals = g.shown() })
	return signals, 0, func() { g.do(func() { g.localReads += bit(g.local && signals[localSignal]) }) }
}

func (*controller) active() int { return 0 }

func (*controller) choose(int) bool { return false }

func (g *controller) pulse(number int) (accepted bool) {
	g.do(func() {
		g.writes += bit(g.local && g.localReads > 1)
		if accepted = g.fault != deny && homeBit <= number && number <= withdrawBit; !accepted || g.local || g.fault == forget {
			return
		}
		if number >= askBit {
			g.ask(number == askBit)
		} else if to := number - homeBit; to != g.position {
			g.travel(to)
		}
	})
	return accepted
}

// travel has the diary count a switch as closed from the command that closes it, and until it has opened.
func (g *controller) travel(to int) {
	g.write(diary.Entry{Kind: diary.Driven, Node: g.name, Value: to})
	if !g.island && g.position != spec.Open && to != spec.Open {
		return
	}
	moved := diary.Entry{Kind: diary.Moved, Node: g.name, Value: to}
	if g.position == spec.Open || to == spec.Away {
		g.write(moved)
	}
	if to == spec.Away && g.closing != nil {
		g.closing()
	}
	g.act(func() {
		g.position = to
		g.write(moved)
		g.write(diary.Entry{Kind: diary.Arrived, Node: g.name, Value: to})
	})
}

// ask is for use inside do.
func (g *controller) ask(on bool) {
	if g.request != on {
		g.request = on
		g.write(diary.Entry{Kind: diary.Requested, Node: g.name, Value: bit(on)})
	}
}

func (g *controller) want(position int) { g.do(func() { g.ask(position == spec.Away) }) }

func (g *controller) at(position int) (there bool) {
	g.do(func() { there = g.shown()[homeSignal+position] })
	return there
}

// part is an island forming by itself.
func (g *controller) part() {
	g.do(func() {
		g.position = spec.Away
		g.ask(true)
		g.write(diary.Entry{Kind: diary.Moved, Node: g.name, Value: spec.Away, Code: 1})
		g.write(diary.Entry{Kind: diary.Arrived, Node: g.name, Value: spec.Away})
	})
}
