package world

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/truegrid"
)

// repeatEvery is how often the operator repeats a status. A node that starts has none until then.
const repeatEvery = 500 * time.Millisecond

// Plant stands in for the operator of a remote site, which has no device. It tells the node each
// status, and keeps to the limit in the answer.
type Plant struct {
	line   *line
	signal func(history.Record)
	// ahead holds the feeds that are not yet in force.
	ahead timeline.Agenda[truegrid.Feed]
	// told is the last signal, and seq the last status given to the node.
	told history.Record
	seq  uint64
	// straggler is nil unless the site has one. toldAt is when the node was given its last status, on its clock.
	straggler *line
	toldAt    node.Time
	// misled is set while the straggler has changed the limit, which the operator has no cause to ask about.
	misled bool
}

// StartRemote starts a remote site's node at a true time, and asks the grid for its status.
func StartRemote(now time.Duration, clock *Clock, config node.Config, spec site.Spec, signal func(history.Record)) Field {
	p := &Plant{line: newLine(clock.Read(now), config, spec), signal: signal}
	signal(history.Record{Node: config.ID, At: now, Kind: history.Start})
	// The operator first speaks to this life of the node then.
	repeatAt := (now + repeatEvery - 1).Truncate(repeatEvery)
	return Field{Machine: p.line.Site, Plant: p, Take: func(_ node.Time, r Reply) { p.ahead.Add(max(r.Feed.At, repeatAt), *r.Feed) }}
}

// Step stands in for the node's own Step. It returns when it next needs to be called. Both times are true.
func (p *Plant) Step(now time.Duration, clock *Clock) time.Duration {
	l, local := p.line, clock.Read(now)
	for p.ahead.Due() <= now {
		f := p.ahead.Take()
		l.tell(local, wire.Tell{Status: &f.Status})
		p.seq, p.toldAt, p.misled = f.Seq, local, false
	}
	next := clock.When(l.Step(local))
	if site.LimitOf(l.Site) != l.answer.Limit && !p.misled {
		l.tell(local, wire.Tell{}) // as if it asked without a pause
	}
	if limit := l.answer.Limit; p.told.Seq != p.seq || p.told.Level != limit {
		p.told = history.Record{Node: l.id, At: now, Kind: history.Limited, Seq: p.seq, Level: limit}
		p.signal(p.told)
		if limit > 0 {
			p.straggle(local)
		}
	}
	return min(next, p.ahead.Due())
}

// Trusted reports whether a node's record belongs in the history, which takes no node's word for what
// a device does.
func Trusted(r *history.Record, remote bool) bool {
	return r.Node.Role() != node.RoleOperator && (r.Kind != history.Limited || remote)
}
