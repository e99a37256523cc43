package agent

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// The driver knows things of the agent's machine that the agent does not. It decides nothing by
// them, but for the disk's trust.

// fieldNodes lists a zone's relays and sites that have a node, and the standbys of some relays.
func fieldNodes(zone *plan.Zone, standbys []int) (ids []node.ID) {
	for i := range zone.Relays {
		if !zone.Relays[i].IsFuse() {
			ids = append(ids, node.Relay(zone.Index, i))
		}
	}
	ids = append(ids, standbyNodes(zone, standbys)...)
	for i := range zone.Sites {
		ids = append(ids, node.Site(zone.Sites[i].Index))
	}
	return ids
}

func standbyNodes(zone *plan.Zone, relays []int) (ids []node.ID) {
	for _, i := range relays {
		ids = append(ids, node.Standby(zone.Index, i))
	}
	return ids
}

// AddWitness has an operator asked too, beside the relays and sites, whether the zone has gone
// further than its disks say. Call it first.
func (a *Agent) AddWitness(operator node.ID) {
	a.replica.ReplaceWitnesses(nil, []node.ID{operator})
	a.misgiving.operators = append(a.misgiving.operators, operator)
}

// Own says whom the agent works for. A stranger's stored blob counts as none. Call it first.
func (a *Agent) Own(owner durable.Owner) { a.replica.Own(owner) }

// Relabel says whose the state is from now on.
func (a *Agent) Relabel(label durable.Label) { a.replica.Relabel(label) }

// Distrust says that the stored blob may not be the last that was written. Call it first.
func (a *Agent) Distrust() { a.replica.Distrust() }

// Term is the highest that the agent knows.
func (a *Agent) Term() uint64 { return a.replica.Term() }

// Report has the agent's views show what is wrong with its machine.
func (a *Agent) Report(troubles wire.Troubles) { a.troubles = troubles }

// TellClock sends another agent's driver the time of day.
func (a *Agent) TellClock(now node.Time, to node.ID, wall time.Time, reply bool) {
	a.link.Send(now, to, &wire.Clock{Origin: wire.OriginOf(now, wall), Reply: reply})
}

// hearOutsider takes in what a message has for the driver, or as a witness's word.
func (a *Agent) hearOutsider(now node.Time, m *link.Message, body codec.Value) {
	var clock wire.Clock
	switch body := body.(type) {
	case *wire.Recovery:
		a.replica.HearWitness(now, m.From, body)
	case *wire.Clock:
		clock = *body
	case *wire.Ask:
		clock.Origin = body.Origin
	}
	a.replica.Question(now, m.From)
	if clock.Origin != 0 && m.Newest {
		a.cfg.Outside.Emit(node.Clocked{
			By: m.From, Wall: time.UnixMicro(int64(clock.Origin)).Add(m.Stamp), SentAfter: m.SentAfter, Arrived: m.Arrived, Reply: clock.Reply,
		})
	}
}
