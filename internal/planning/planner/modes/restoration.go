package modes

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
)

// transferred is the two topologies of a restoration.
//
// A supplier's states are proven with the tie open, and its last with the tie closed too. Lines beyond the tie are dead while their
// relays move, so only their last state is proven.
//
//reference:modes What is proven
type transferred struct {
	// away has the tie closed. Live relays change in home, while the lines that are taken over are dead.
	away, home *world
	supplier   int
	laterals   laterals
}

// laterals says which of those beyond the tie stop tripping too.
type laterals int

const (
	noLaterals laterals = iota
	// lastLaterals are those of the last trunk relays that trip, where the chain is longest.
	lastLaterals
	allLaterals
)

// away returns both feeders with a transfer in force. Laterals is the last resort: it lets those of the one
// that is fed stop tripping, and bounds cold load closely.
func (p *part) away(transfer int, laterals bool) (*world, error) {
	chain, err := p.aways[transfer][laterals]()
	if err != nil {
		return nil, err
	}
	return p.newWorld(chain, "transfer "+p.Part.Grid.Transfers[transfer].Name+" in force, every site at nameplate", nil, plan.Restoration, careful), nil
}

func (p *part) awayChain(transfer int, laterals bool) (*bounds.Chain, error) {
	t := &p.Part.Grid.Transfers[transfer]
	if t.From == t.To {
		return nil, errOneFeeder
	}
	return p.chain(bounds.Scope{Transfer: transfer, Feeders: []int{t.From, t.To}, Closely: true, Cold: laterals, MayRest: func(relay int) bool {
		return p.mayRest(laterals && p.Part.Grid.Relays[relay].Feeder == t.From)(relay)
	}})
}

// addLeftBehind adds to a restoration's ordered world the relays that stay live on the feeder that is fed.
func (p *part) addLeftBehind(c *change) error {
	stays := func(post *bounds.Post) bool {
		for post.Parent != nil {
			post = post.Parent
		}
		return c.ending.relay(post).Feeder == c.fed
	}
	if !slices.ContainsFunc(c.ending.Posts, stays) {
		return nil
	}
	home, err := p.homes[c.fed]()
	if err != nil {
		return err
	}
	live := home.Less(func(post *bounds.Post) bool {
		away := c.ending.postOf(post.Unit.Relay())
		return away == nil || !stays(away)
	})
	c.ordered.Posts = slices.Concat(c.ordered.Posts, live)
	return nil
}

// taken says whether only the tie feeds a relay.
func (x *transferred) taken(relay int) bool { return x.home.postOf(relay) == nil }

// supplies says whether a relay is one of the supplier's own.
func (x *transferred) supplies(post *bounds.Post) bool {
	return !x.taken(x.away.place(post)) && x.away.relay(post).Feeder == x.supplier
}

// restoration plans a transfer that the normal defaults need not cover. Beyond the tie, back-fed
// reclosers and spurs stop tripping. If that is not enough, so do others of the two trunks.
func (d *designer) restoration(c *change) *proof.Failure {
	x := &transferred{c.ending, c.ordered, c.feeder, noLaterals}
	if c.paths = d.still(); x.away.proveEnd(c.paths) == nil && x.home.proveEnd(c.paths) == nil {
		return nil
	}
	failure := d.thin(c, x)
	if c.prompt() {
		return nil
	}
	// The last resort gives up laterals' own relays, as few as will do, and leaves their lines to the back-fed reclosers.
	if away, err := d.away(c.index, true); err == nil {
		c.ending = away
		for _, which := range [...]laterals{lastLaterals, allLaterals} {
			if !c.prompt() && d.thin(c, &transferred{away, c.ordered, c.feeder, which}) == nil {
				failure = nil
			}
		}
	}
	return failure
}

// thin tries each set of relays that may stop tripping, until one gives a short order.
//
// Back-fed reclosers and spurs stop tripping in a restoration. If need be so do others and, as a last resort, the laterals beyond
// the tie, those of the last recloser first.
//
//reference:modes Restorations
func (d *designer) thin(c *change, x *transferred) *proof.Failure {
	var first *proof.Failure
	for _, resting := range d.thinnings(x) {
		for _, d.stepped = range slices.Compact([]bool{x.laterals != noLaterals, true}) {
			p, failure := d.target(func(post *bounds.Post) fate { return d.fateIn(x, post, resting) }, x.away, x.home)
			if failure == nil {
				failure = d.consider(c, p)
			}
			if first = cmp.Or(first, failure); c.prompt() {
				return nil
			}
		}
	}
	if c.order != nil {
		return nil
	}
	return first
}

func (d *designer) fateIn(x *transferred, post *bounds.Post, resting []*bounds.Post) fate {
	switch r := x.away.place(post); {
	case slices.Contains(resting, post) || d.isSpur(r) && (x.taken(r) || d.stepped && x.supplies(post)):
		return rests
	case x.taken(r) && !d.trunk[r] && (x.laterals == allLaterals || x.laterals == lastLaterals && d.isLast(x, post, resting)):
		return rests
	case x.taken(r):
		return refits
	}
	return adapts
}

// isLast says whether no trunk relay trips beyond the one that would cover a lateral.
func (d *designer) isLast(x *transferred, lateral *bounds.Post, resting []*bounds.Post) bool {
	trips := func(post *bounds.Post) bool { return d.trunk[x.away.place(post)] && !slices.Contains(resting, post) }
	by := lateral
	for by != nil && !trips(by) {
		by = by.Parent
	}
	return !slices.ContainsFunc(x.away.Posts, func(post *bounds.Post) bool { return trips(post) && isBeyond(post, by) })
}

// thinnings lists the sets of trunk relays that may stop tripping, the most usual first.
func (d *designer) thinnings(x *transferred) (sets [][]*bounds.Post) {
	var backFed, supplying, others []*bounds.Post
	for _, post := range d.reclosers(x.away) {
		switch r := x.away.place(post); {
		case x.supplies(post):
			supplying = append(supplying, post)
		case x.taken(r) && d.parent[r] == onTie:
			others = append(others, post)
		case x.taken(r):
			backFed = append(backFed, post)
		}
	}
	for _, kept := range subsets(backFed) {
		beyond := slices.DeleteFunc(slices.Clone(backFed), func(post *bounds.Post) bool { return slices.Contains(kept, post) })
		for _, before := range subsets(slices.Concat(supplying, others)) {
			sets = append(sets, slices.Concat(beyond, before))
		}
	}
	return sets
}

// subsets lists those of the first few posts, the smaller and the earlier first.
func subsets(posts []*bounds.Post) [][]*bounds.Post {
	const most = 3
	sets := [][]*bounds.Post{nil}
	for _, post := range posts[:min(len(posts), most)] {
		for _, set := range sets {
			sets = append(sets, append(slices.Clip(set), post))
		}
	}
	slices.SortStableFunc(sets, func(a, b []*bounds.Post) int { return len(a) - len(b) })
	return sets
}
