package bounds

import (
	"slices"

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
	Spans map[*Post]*Span

	// topologies has one for each switching of the shunts.
	topologies []*topology
	section    int
}

// Span is what a relay owes to a post, while none between them trips.
type Span struct {
	// Links hold while the post trips.
	Links []study.Link
	// Cover holds while it does not, or is the relay itself: the post's weakest faults, and its service transformers.
	Cover *study.Duty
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
}

// NewChain solves one topology of a part.
func NewChain(part *grid.Part, scope Scope) (*Chain, error) {
	return overSwitchings(part, scope.chain, widenChain)
}

func (scope Scope) chain(part *grid.Part) (*Chain, error) {
	b, err := newBuilder(part)
	c := &Chain{Study: b.Study, Transfer: scope.Transfer}
	if err != nil || len(part.Relays) == 0 {
		return c, err
	}
	tree := b.normal
	if scope.Transfer != study.Normal {
		if tree, err = part.Tree(scope.Transfer); err != nil {
			return nil, err
		}
	}
	t := b.topology(scope.Transfer, tree)
	posts := make([]*Post, len(tree.Sections))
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
		posts[s] = t.post(s, posts[tree.Sections[s].Parent])
		c.Posts = append(c.Posts, posts[s])
		t.addSpans(s, posts, &scope)
	}
	t.runQueued()
	t.dropSolvers()
	return c, nil
}

// treesOf marks the sections under each head that has a relay of the feeders.
func (t *topology) treesOf(feeders []int) []bool {
	wanted := make([]bool, len(t.tree.Sections))
	for s, section := range slices.Backward(t.tree.Sections) {
		if section.Depth > 0 && slices.Contains(feeders, t.relay(s).Feeder) {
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
		Lines: t.ownLines(section), Samples: t.samples(section), Spans: map[*Post]*Span{}, topologies: []*topology{t}, section: section,
	}
	if parent != nil {
		parent.Children = append(parent.Children, p)
	}
	if t.directional(section) {
		p.Behind = &study.Duty{Transfer: t.transfer}
	}
	t.addStanding(section, p.Own, p.Behind)
	t.addLoadRides(section, p.Own)
	return p
}

// addSpans adds what each relay that can reach a section owes to it.
func (t *topology) addSpans(section int, posts []*Post, scope *Scope) {
	rests := func(s int) bool { return scope.MayRest(t.tree.Sections[s].Relay) }
	for by := section; posts[by] != nil; by = t.tree.Sections[by].Parent {
		span := &Span{}
		posts[by].Spans[posts[section]] = span
		if by == section || rests(section) {
			t.addCover(span, section, by)
		}
		if by == section {
			continue
		}
		links := &study.Duty{}
		t.addLinks(section, by, links)
		t.afterwards(func() { span.Links = links.Links })
		if !rests(by) {
			break
		}
	}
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
	weakest := t.least(by, t.farFaults(section), false)
	t.afterwards(func() {
		for _, weak := range weakest {
			span.AddWeak(weak)
		}
	})
	t.addDamage(section, by, span.Cover)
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
		for by := post.Parent; by != nil && by.Spans[post] != nil; by = by.Parent {
			copies[by].Spans[p] = by.Spans[post]
		}
	}
	return posts
}

// AddWeak adds a fault to those that a span's cover must clear, unless one of them is weaker.
func (s *Span) AddWeak(weak study.Weak) { s.Cover.Weakest = withWeak(s.Cover.Weakest, weak) }
