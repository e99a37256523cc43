package picture

import (
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A zone whose disks were put back runs on if no witness is in reach, and may pass the client's epochs before it is
// heard again. But a view has the last order of this client and of any other, so a log that lacks one, or has undone one, still shows.

// continuity is what the client keeps in order to notice that, and to make the zone safe.
type continuity struct {
	// passOrders has, for each pass, the number of the last order that gave it.
	passOrders map[wire.Pass]uint64
	// wentBack is set from when the log is seen to have lost deeds until a hold is on its way. unordered are the passes that go with that.
	wentBack  bool
	unordered []wire.Pass
	// forks counts the views that could not follow from the last.
	forks int
}

// NotePasses remembers which order gave each of its passes.
func (p *continuity) NotePasses(order *wire.Ask) {
	for _, pass := range order.Passes {
		if pass.Digest != 0 {
			p.passOrders[pass] = order.Number
		}
	}
}

// OweHold has the next view that is taken say that the log went back, and that some passes are to be removed.
func (p *continuity) OweHold(removals []wire.Pass) {
	p.wentBack, p.unordered = true, append(p.unordered, removals...)
}

// unorderedPasses returns a removal for each pass that has come into a log between two views with no order.
// A relay's first may be from an earlier life of the client, and so may any if an order was being saved before this life had one certified.
// One may be another API's, if the log has that one's order about the same relay since.
func (p *continuity) unorderedPasses(before, view *wire.View) (removals []wire.Pass) {
	if before.Ordering && before.Ordered == 0 {
		return nil
	}
	for r := range view.Relays {
		was, is := &before.Relays[r], &view.Relays[r]
		ordered := p.passOrders[wire.Pass{Relay: r, Digest: is.Pass}] > before.Ordered || is.RivalPassed > before.Rivals.Passed
		if is.Pass != 0 && is.Pass != was.Pass && was.HadPass && !ordered {
			removals = append(removals, wire.Pass{Relay: r})
		}
	}
	return removals
}

// checkLog has the book fetched again, as that of another log, if a view cannot follow from the last.
func (z *Zone) checkLog(before, view *wire.View) {
	if before == nil || view.Began != before.Began {
		return
	}
	if z.copied.Forked || (view.Term == before.Term && !z.Stale) {
		return
	}
	recounted := view.Ordered > before.Ordered && view.Outcome == wire.Taken && view.Noted != 0 && view.Count <= before.Count
	lacks := view.Ordered < before.Ordered || view.Rivals.Ordered < before.Rivals.Ordered
	if lacks || recounted || len(z.unorderedPasses(before, view)) > 0 {
		z.forks++
		z.copied = ledger.Copy{Mark: wire.Mark{Began: view.Began}, Forked: true}
	}
}
