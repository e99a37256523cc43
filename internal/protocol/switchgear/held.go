package switchgear

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// heldFact has a bit for each of switchWrites that may still land. It counts under any later profile.
const heldFact node.Fact = "switch.held"

// switchWrites are all that switchgear can be sent. Their order is stored.
var switchWrites = [...]device.SwitchCommand{
	{Move: true, To: plan.Home}, {Move: true, To: plan.Open}, {Move: true, To: plan.Away},
	{Ask: true, To: plan.Home}, {Ask: true, To: plan.Away},
}

// heldWrites has, for each of switchWrites, the copies that a converter may be holding.
type heldWrites [len(switchWrites)]heldWrite

type heldWrite struct {
	device.Held
	// ours is set while the last copy is of this life, and has not been seen to land. accepted says that it was answered so.
	ours, accepted bool
	// guessedUntil is Until for a copy of an earlier life's of which there is no sign.
	guessedUntil node.Time
}

// suspected reports whether it is open for a better reason than that.
func (w *heldWrite) suspected() bool { return w.Until() > w.guessedUntil }

func (h *heldWrites) of(write device.SwitchCommand) *heldWrite {
	write.By = 0
	return &h[slices.Index(switchWrites[:], write)]
}

// awaits reports whether a write of this life's has yet to show, and still may.
func (h *heldWrites) awaits(write device.SwitchCommand) bool { return h.of(write).ours }

func (h *heldWrites) sent(now node.Time, write device.SwitchCommand, accepted bool) {
	w := h.of(write)
	w.Sent(now)
	w.ours, w.accepted = true, accepted
}

// see takes in a reading. All that had reached the switchgear by a time has had its effect in it. A person's move shows nothing.
func (h *heldWrites) see(r device.SwitchReading, reached node.Time) {
	for i, write := range switchWrites {
		w := &h[i]
		if w.ours && write.Shown(r) && !r.Local {
			w.ours = false
			// A converter that has not answered may be repeating the write. That does no harm only if it opens.
			if w.accepted || write.To == plan.Open {
				w.Shown(w.accepted)
			}
		}
		w.Expire(reached)
		w.ours = w.ours && w.Open()
	}
}

// movesFrom reports whether a write could take the switchgear from a position.
func (h *heldWrites) movesFrom(position plan.Position) bool {
	for i, write := range switchWrites {
		if write.Move && write.To != position && h[i].Open() {
			return true
		}
	}
	return false
}

func (h *heldWrites) remember(memory *node.Memory) {
	var bits uint64
	for i := range h {
		if h[i].suspected() {
			bits |= 1 << i
		}
	}
	memory.Set(heldFact, bits)
}

// inheritWrites comes with the first reading. No disk is sure to have the last life's last write, so with no fence any may
// be on its way. But switchgear that is where its request asks was sent no closing there, unless it returns without opening.
//
// A gateway that finds switchgear with no `direct` open, in local control or at odds with its request closes nothing for 30 s. Nor
// does one that finds it at home while a zone serves it, or finds formed an island that returns without opening.
// In that time no change of the request undoes an operator's order.
//
//reference:devices Switchgear
func (s *Switch) inheritWrites(r device.SwitchReading, unfenced bool) {
	atRest := r.Position != plan.Open && r.Asks == (r.Position == plan.Away) && !r.Local
	s.origin.homeUnfenced = unfenced && r.Position == plan.Home
	s.inheritClosing()
	for i, write := range switchWrites {
		remembered := s.cfg.Memory.Get(heldFact)>>i&1 == 1
		switch w := &s.write.held[i]; {
		case remembered, unfenced && !atRest, unfenced && write.Move && s.live() && r.Position == plan.Away:
			w.Sent(s.requests.Started())
		case unfenced && write.Ask:
			w.Sent(s.requests.Started())
			w.guessedUntil = w.Until()
		}
	}
}

// origin is what a life has learnt of how the last one ended.
type origin struct {
	// homeUnfenced is from its first reading. served says that some zone was serving the switch before this life had asked, and
	// stirred that it may have.
	homeUnfenced, served, stirred bool
	// blank says that it started with no memory. A zone that has lost its log then counts as having served it.
	blank bool
}

// hearServed takes in that a zone serves the switch. A first grant may be for the last life, whatever this one has asked.
func (s *Switch) hearServed(first bool) {
	if o := &s.origin; !o.served && (first || !o.stirred) {
		o.served = true
		s.inheritClosing()
	}
}

// inheritClosing is for switchgear that may be at rest under a held closing. A zone serves it until that is ruled out.
func (s *Switch) inheritClosing() {
	if o := s.origin; o.homeUnfenced && o.served {
		s.write.held.of(moveTo(plan.Away)).Sent(s.requests.Started())
	}
}

// settled reports whether its zones may go by the reading. They always allow for an opening from Away.
//
// Without `direct`, a move that is not both accepted and shown may land for 30 s. Meanwhile the position is unknown unless it is
// away, the agents keep its permits, a hold names the switch, and the gateway makes no move but to open it from away.
//
//reference:devices Switchgear
func (s *Switch) settled() bool {
	onlyOpens := s.reading.Position == plan.Away && !s.write.held.awaits(moveTo(plan.Home))
	return s.reading.known && (onlyOpens || !s.write.held.movesFrom(s.reading.Position))
}

// mayMove reports whether a move may be sent beside those that may be held.
func (s *Switch) mayMove(to plan.Position) bool {
	cutsSupply := s.reading.Position == plan.Away && to == plan.Open
	held := &s.write.held
	return cutsSupply || (!held.movesFrom(s.reading.Position) && !held.movesFrom(to))
}

// strayRequest reports whether a change of the request may be a held write for which no order is waiting.
// A mere guess protects only an order to this life: no earlier life confirmed one that a held write could undo.
func (s *Switch) strayRequest(was, is device.SwitchReading) bool {
	o := &s.order
	held, wanted := s.write.held.of(asking(is.Asks)), o.asks == is.Asks
	overtaken := s.stops.heldAt > o.at || (is.Asks && s.stops.overruledAt > o.at)
	if awaited := o.state == waiting && wanted && !overtaken; is.Asks == was.Asks || awaited {
		return false
	}
	return held.suspected() || (held.Open() && s.requests.Taken().From != 0 && !wanted)
}

// confirmable reports whether an operator may be told how it stands.
func (s *Switch) confirmable() bool {
	return s.settled() && !s.write.held.of(asking(!s.reading.Asks)).suspected()
}
