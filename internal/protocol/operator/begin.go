package operator

import (
	"cmp"
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// leastAttempt is how long, round trips apart, one agent is first given to found a log.
const leastAttempt = 2 * time.Second

// leap is a day, and more epochs than a log has after any that a node of it knows.
const leap = uint64(24 * time.Hour / time.Microsecond)

// Beginning is an order to begin a zone.
type Beginning struct {
	// Field is the zone's other nodes, which its agents must find again.
	Agents, Field []node.ID
	// Origin is the time of day at which this node's clock read 0. The base is the time of day in
	// microseconds, since no zone certifies an epoch in less than one.
	Origin time.Time
	// Known is the highest term or epoch that the caller knows the zone to have used, or 0.
	Known uint64
	// Holds are the holds and standing orders that the caller last saw, and Plain the last order with no ID.
	Holds []wire.Note
	Plain int
	// Mode is the number of the mode that the operator states. With none, the zone stays in the one that it is in.
	Mode *int
	// Out is the relay that the operator says is bypassed, and Doubted one that the caller last saw out.
	Out, Doubted node.ID
}

// Begun is a zone that has a log and a leader.
type Begun struct {
	// View is the leader's.
	View *wire.View
	// Now is false if the zone had a log before the order.
	Now bool
}

// TooLow says that a node knows a number that leaves no room for a base.
type TooLow struct {
	// By is zero for the caller itself.
	By    node.ID
	Known uint64
}

func (e *TooLow) Error() string {
	by := "the API"
	if e.By != 0 {
		by = e.By.String()
	}
	return fmt.Sprintf("%s knows the epoch %d, which stands for %s and leaves no higher one; restart it with an empty data folder",
		by, e.Known, time.UnixMicro(int64(e.Known)).UTC().Format(time.RFC3339))
}

// baseAbove is the time of day unless that is too low, as after a clock that is or was wrong. The time
// then only keeps apart two bases that leap from one number.
func baseAbove(known uint64, now time.Time) uint64 {
	clock := uint64(max(2, now.UnixMicro()))
	if known < clock && clock < wire.MaxBase/2 { // a later one would use up the numbers
		return clock
	}
	return known + leap + clock%leap
}

// Begin returns a request that starts a zone's log if it has none, and calls done once it has a
// leader. A zone that has a log is left as it is.
func (o *Operator) Begin(b Beginning, done func(Begun, error)) *Request {
	ask := &wire.Ask{Read: o.Next(), Hurry: true, Has: new(wire.Mark)} // with no mark each view would have every hold
	request := &Request{To: b.Agents, Message: ask, Until: node.Never}
	if b.Known > 0 {
		b.Holds = append([]wire.Note{ledger.Relearned}, b.Holds...)
	}
	var first uint64
	var againAt, resendAt node.Time
	var founder node.ID
	var order *wire.Begin
	attempts, highest := 0, TooLow{Known: b.Known}
	request.Reply = func(now node.Time, from node.ID, body codec.Value) bool {
		view, ok := body.(*wire.View)
		switch {
		case !ok:
		case view.Certificate != nil && view.Read >= ask.Read:
			begun := Begun{View: view, Now: first != 0 && view.Began >= first}
			if begun.Now { // agents that lost their disks have lost their routes too
				o.link.Summon(now, b.Field)
			}
			done(begun, nil)
			return true
		case view.Unbegun == nil || view.Unbegun.Founding:
		case order != nil && view.Unbegun.Refused == order.Base:
			highest, attempts = TooLow{view.Unbegun.By, view.Unbegun.Known}, attempts-1
			fallthrough
		case now >= againAt: // the last founder may have restarted, or been outbid
			base := baseAbove(highest.Known, b.Origin.Add(now))
			if base >= wire.MaxBase {
				done(Begun{}, &highest)
				return true
			}
			first, founder, resendAt = cmp.Or(first, base), from, now
			order = &wire.Begin{Boot: view.Unbegun.Boot, Base: base, Holds: b.Holds, Out: b.Out, Doubted: b.Doubted, Plain: b.Plain}
			if b.Mode != nil {
				order.Mode, order.Stated = *b.Mode, true
			}
			againAt = now + (leastAttempt+10*o.link.RoundTrip(from))<<min(attempts, 4)
			attempts++
			request.repeatAt, request.repeats = now, 0
			fallthrough
		default:
			// Its holds can be long, so it goes only to the founder, and only in reply to that one's word that it lacks it.
			if from == founder && now >= resendAt {
				resendAt = now + o.link.Patience(from)
				o.link.Send(now, from, &wire.Ask{Begin: order})
			}
		}
		return false
	}
	return request
}
