package bounds

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Chain is one topology of some feeders in which relays may stop tripping. What a relay then owes
// to those further out is bounded for each of them apart, so that any mixture can be judged.
type Chain struct {
	// Study has the part and the anchors, and no duties.
	*study.Study
	Transfer int
	// Posts come after their parents.
	Posts []*Post
}

// Post is a relay that the source feeds.
type Post struct {
	// Unit is the direction that looks away from the source.
	Unit     study.Unit
	Reversed bool
	// Parent is nil next to the source.
	Parent   *Post
	Children []*Post
	// Own is what it must not trip on, however far it reaches. Behind is the same for the other direction, or nil.
	Own, Behind *study.Duty
	// Lines are those from it to its children, and Samples typical faults on them.
	Lines   []int
	Samples []study.Sample
	// Spans has itself, and each post that it reaches through relays that may stop tripping.
	// If it is slow to reset, it has the links to every recloser beyond too.
	Spans map[*Post]*Span

	// topologies has one for each of its states.
	topologies []*topology
}

// Span is what a relay owes to a post, while none between them trips.
type Span struct {
	// Links hold while the post trips.
	Links []study.Link
	// Cover holds while it does not, or is the relay itself: the post's weakest faults, and its service transformers.
	Cover *study.Duty
	// Share is set if the post is a fuse that yields. It is Cover, with only the faults that the fuse leaves to the relay.
	// The fuse's own has the rest.
	Share *study.Duty
}

// Scope says what a chain is to hold.
type Scope struct {
	// Transfer is in force, or is study.Normal.
	Transfer int
	// Feeders are those whose relays are wanted. Any relay in one tree with them comes too.
	Feeders []int
	// MayRest says whether one of the grid's relays may stop tripping.
	MayRest func(relay int) bool
	// Closely takes longer over the weakest faults of a trunk, for a mode that needs all of their current.
	Closely bool
	// Cold does so over its cold starts too.
	Cold bool
	// Unwanted, if set, may become true, and the chain is then given up.
	Unwanted *atomic.Bool
}

// NewChain solves one topology of a part.
func NewChain(part *grid.Part, scope Scope) (*Chain, error) {
	if len(part.Relays) == 0 {
		return &Chain{Study: newStudy(part), Transfer: scope.Transfer}, nil
	}
	states, err := statesOf(part, scope.Transfer, scope.Feeders)
	if err != nil {
		return nil, err
	}
	chain, err := overStates(states, scope.chain, func(all, other *Chain) {
		if !scope.isUnwanted() {
			widenChain(all, other)
		}
	})
	if scope.isUnwanted() {
		return nil, errors.New("the chain was given up")
	}
	return chain, err
}

func (scope Scope) isUnwanted() bool {
	return scope.Unwanted != nil && scope.Unwanted.Load()
}

func (scope Scope) chain(t *topology) *Chain {
	c := &Chain{Study: t.Study, Transfer: scope.Transfer}
	if scope.isUnwanted() {
		return c
	}
	posts := make([]*Post, len(t.tree.Sections))
	wanted := t.treesOf(scope.Feeders)
	if scope.Closely {
		t.weigh(wanted)
	}
	if scope.Cold {
		t.solveColdStarts()
	}
	for s := range wanted {
		if !wanted[s] {
			continue
		}
		posts[s] = t.post(s, posts[t.tree.Sections[s].Parent])
		c.Posts = append(c.Posts, posts[s])
		t.addSpans(s, posts, &scope)
	}
	t.runQueued()
	t.dropSolvers()
	return c
}

// treesOf marks the sections under each head that has a relay of the feeders.
func (t *topology) treesOf(feeders []int) []bool {
	wanted := make([]bool, len(t.tree.Sections))
	for s, section := range slices.Backward(t.tree.Sections) {
		if section.Depth > 0 && t.holds(s) && slices.Contains(feeders, t.relay(s).Feeder) {
			wanted[s] = true
		}
		if section.Depth > 1 && wanted[s] {
			wanted[section.Parent] = true
		}
	}
	for s, section := range t.tree.Sections {
		wanted[s] = wanted[s] || section.Depth > 1 && wanted[section.Parent]
	}
	return wanted
}

func (t *topology) post(section int, parent *Post) *Post {
	p := &Post{
		Unit: t.unit(section), Reversed: t.tree.Sections[section].Reversed, Parent: parent, Own: &study.Duty{Transfer: t.transfer},
		Lines: t.ownLines(section), Samples: t.samples(section), Spans: map[*Post]*Span{}, topologies: []*topology{t},
	}
	if parent != nil {
		parent.Children = append(parent.Children, p)
	}
	if t.directional(section) {
		p.Behind = &study.Duty{Transfer: t.transfer}
	}
	t.addStanding(section, p.Own, p.Behind)
	t.addLoadRides(section, p.Own, p.Behind)
	return p
}

// addSpans adds what each relay that can reach a section owes to it.
func (t *topology) addSpans(section int, posts []*Post, scope *Scope) {
	rests := func(s int) bool { return scope.MayRest(t.tree.Sections[s].Relay) || study.Yields(t.relay(s)) }
	for by := section; posts[by] != nil; by = t.tree.Sections[by].Parent {
		span := &Span{}
		posts[by].Spans[posts[section]] = span
		if by == section || rests(section) {
			t.addCover(span, section, by)
		}
		if by == section {
			continue
		}
		if t.addSpanLinks(span, section, by); !rests(by) {
			break
		}
	}
	for _, by := range t.remembering(section) {
		if spans := posts[by].Spans; spans[posts[section]] == nil {
			spans[posts[section]] = &Span{}
			t.addSpanLinks(spans[posts[section]], section, by)
		}
	}
}

func (t *topology) addSpanLinks(span *Span, section, by int) {
	links := &study.Duty{}
	t.addLinks(section, by, links)
	t.afterwards(func() { span.Links = links.Links })
}

func (t *topology) addCover(span *Span, section, by int) {
	span.Cover = &study.Duty{Transfer: t.transfer}
	var services []*grid.Service
	for i := range t.services {
		if t.tree.OfBus(t.services[i].Bus) == section {
			services = append(services, &t.services[i])
		}
	}
	t.addServices(by, services, span.Cover)
	weakest := t.least(by, t.farFaults(section))
	t.afterwards(func() {
		for _, weak := range weakest {
			span.AddWeak(weak)
		}
	})
	t.addDamage(section, by, span.Cover)
	if study.Yields(t.relay(section)) {
		t.addShare(span, section, by)
	}
}

// Less returns copies of the chain's posts, without some and all beyond them.
func (c *Chain) Less(dropped func(*Post) bool) (posts []*Post) {
	copies := map[*Post]*Post{}
	for _, post := range c.Posts {
		if dropped(post) || post.Parent != nil && copies[post.Parent] == nil {
			continue
		}
		p := new(*post)
		p.Parent, p.Children, p.Spans = copies[post.Parent], nil, map[*Post]*Span{p: post.Spans[post]}
		if copies[post], posts = p, append(posts, p); p.Parent != nil {
			p.Parent.Children = append(p.Parent.Children, p)
		}
		for by := post.Parent; by != nil; by = by.Parent {
			if span := by.Spans[post]; span != nil {
				copies[by].Spans[p] = span
			}
		}
	}
	return posts
}

// AddWeak adds a fault to those that a span's cover must clear, unless one of them is weaker.
func (s *Span) AddWeak(weak study.Weak) { s.Cover.Weakest = withWeak(s.Cover.Weakest, weak) }

// KeepDamage drops a span's weakest faults, but for the steps of its damage curves.
func (s *Span) KeepDamage() {
	for _, duty := range [...]*study.Duty{s.Cover, s.Share} {
		if duty != nil {
			duty.Weakest = slices.DeleteFunc(duty.Weakest, func(weak study.Weak) bool { return !weak.Damage })
		}
	}
}
