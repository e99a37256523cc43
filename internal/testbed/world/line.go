package world

import (
	"cmp"
	"time"

	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// remoteOperator is no station's starter.
var remoteOperator = node.Operator(1<<16 - 1)

// line joins a remote site's node to its operator. It carries the API's datagrams, loses none and takes no time.
type line struct {
	*site.Site
	id   node.ID
	link *link.Link
	// toSite and toOperator hold the datagrams on their way.
	toSite, toOperator diversion
	// answer is the node's last.
	answer wire.Told
	// haltedAt is when a switch was first seen to have halted, or 0.
	haltedAt node.Time
}

// newLine starts a remote site's node, and greets it.
//
// A remote site's operator tells its node each status by the API's datagram, with no delay or loss. A node that starts has no
// status for up to 500 ms.
//
//reference:testbed Virtual time
func newLine(now node.Time, config node.Config, spec site.Spec) *line {
	spec.Remote = true
	return lineTo(now, config, func(config node.Config) *site.Site { return site.New(now, config, spec) })
}

// lineTo starts any site's node, and greets it.
func lineTo(now node.Time, config node.Config, start func(node.Config) *site.Site) *line {
	return lineFrom(remoteOperator, now, config, start)
}

func lineFrom(operator node.ID, now node.Time, config node.Config, start func(node.Config) *site.Site) *line {
	l, keys := &line{id: config.ID}, config.Keys.(rotatingKeys)
	l.toSite, l.toOperator = diversion{Outside: config.Outside, to: l.id}, diversion{Outside: config.Outside, to: operator}
	l.link = link.New(node.Config{ID: operator, Boot: config.Boot, Plan: config.Plan, Keys: lineKeys{keys, l.id}, Outside: &l.toSite})
	config.Keys, config.Outside = lineKeys{keys, operator}, &l.toOperator
	l.Site = start(config)
	l.link.Send(now, l.id, nil)
	l.exchange(now)
	return l
}

func (l *line) tell(now node.Time, request wire.Tell) {
	request.Number = l.answer.Number + 1
	l.link.Send(now, l.id, &request)
	l.exchange(now)
	node.Assert(l.answer.Number == request.Number, "a remote site's node answers its operator")
}

// withdrawsAgain reports whether a halted switch's operator does so now. Under a hold they wait, so that one which starts by itself is seen.
func (l *line) withdrawsAgain(now node.Time) bool {
	const thinking = 3 * time.Second
	if !site.Halted(l.Site) {
		l.haltedAt = 0
		return false
	}
	l.haltedAt = cmp.Or(l.haltedAt, now)
	return !site.UnderHold(l.Site) || now > l.haltedAt+thinking
}

// order is tell for a switch's operator. The history has each withdrawal of theirs that starts a halted switch.
func (l *line) order(now node.Time, request wire.Tell) {
	again := site.Halted(l.Site) && request.Status != nil && !request.Status.Connected
	if l.tell(now, request); again && !site.Halted(l.Site) {
		l.toSite.Emit(node.WithdrawnAgain{})
	}
}

// exchange delivers datagrams both ways until none is left.
func (l *line) exchange(now node.Time) {
	for len(l.toSite.held) > 0 {
		for _, datagram := range l.toSite.held {
			l.Receive(now, datagram)
		}
		l.toSite.held = l.toSite.held[:0]
		for _, datagram := range l.toOperator.held {
			m, _ := l.link.Open(now, datagram)
			if told, ok := wire.Read(&m).(*wire.Told); ok {
				l.answer = *told
			}
		}
		l.toOperator.held = l.toOperator.held[:0]
	}
}

// diversion keeps the datagrams for one node from the network.
type diversion struct {
	node.Outside
	to   node.ID
	held [][]byte
}

func (d *diversion) Send(to node.ID, datagram []byte) {
	if to == d.to {
		d.held = append(d.held, slices.Clone(datagram))
	} else {
		d.Outside.Send(to, datagram)
	}
}

// lineKeys adds a secret for the line's other end to a node's keys.
type lineKeys struct {
	rotatingKeys
	peer node.ID
}

type rotatingKeys interface {
	node.Keys
	node.Rotating
}

func (k lineKeys) Shared(peer node.ID) ([32]byte, bool) {
	if peer == k.peer {
		return [32]byte{}, true
	}
	return k.rotatingKeys.Shared(peer)
}

// Operators counts the lines.
func (k lineKeys) Operators() int {
	if inner, ok := k.rotatingKeys.(lineKeys); ok {
		return 1 + inner.Operators()
	}
	return 1
}
