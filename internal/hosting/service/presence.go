package service

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/hail"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	presenceEvery, meteredPresenceEvery = 10 * time.Second, 15 * time.Minute
	// presenceSpread keeps the processes that start together from speaking together.
	presenceSpread = 5 * time.Second
)

// presence tells the APIs which nodes a process runs. It speaks unasked, since no API asks a machine that is on an old folder.
// It belongs to the loop.
type presence struct {
	loop    *host.Loop
	timer   *host.Timer
	process uint64
	count   uint64
	running map[node.ID]*Node
	// tokens has that of each API's last challenge, until it has been quoted.
	tokens map[node.ID]uint64
}

func newPresence(loop *host.Loop) *presence {
	p := &presence{loop: loop, process: newBoot(), running: map[node.ID]*Node{}, tokens: map[node.ID]uint64{}}
	p.timer = loop.NewTimer(p.tell)
	return p
}

// join leaves out a node whose folder names no deployment, since it has no secret to seal the word with.
func (p *presence) join(n *Node) {
	if n.Config.Deployment == "" {
		return
	}
	if len(p.running) == 0 {
		p.timer.Set(p.loop.Now() + time.Duration(p.process%uint64(presenceSpread)))
	}
	p.running[n.Config.Node] = n
}

func (p *presence) leave(n *Node) {
	if p.running[n.Config.Node] == n {
		delete(p.running, n.Config.Node)
	}
	if len(p.running) == 0 {
		p.timer.Set(node.Never)
	}
}

// Each process tells every API which nodes it runs: every 10 s, or every 15 minutes on a metered link. A node that runs twice is
// named once both processes have spoken twice, and until one has missed four turns. The second one is not seen if its folder has
// the address of no present API, if no reply of one reaches it, or if it runs 4cca65ba or an earlier version.
//
//reference:deployment Finding a machine's trouble
func (p *presence) tell() {
	ids := slices.Sorted(maps.Keys(p.running))
	speaker, gap := p.running[ids[0]], presenceEvery
	c := speaker.Config
	if c.Metered {
		gap = meteredPresenceEvery
	}
	p.count++
	p.timer.Set(p.loop.Now() + gap)
	machine := []byte(cmp.Or(c.Machine, c.DialsFrom))
	machine = machine[:min(len(machine), hail.LongestName)]
	for api := range speaker.addresses.written {
		if api.Role() != node.RoleOperator {
			continue
		}
		for some := range slices.Chunk(ids, hail.MostNodes) {
			w := &hail.Word{Kind: hail.Presence, From: c.Node, Nonce: p.count, Again: gap, Process: p.process, Machine: machine, Nodes: some}
			w.Version, w.Token = link.Version, p.tokens[api]
			speaker.Send(api, hail.Seal(hail.DeploymentSecret(c.Deployment), api, w))
		}
	}
	clear(p.tokens)
}

// hear takes in a challenge, if it answers the last turn.
func (p *presence) hear(w *hail.Word) {
	if w.Process != p.process || w.Nonce != p.count || w.From.Role() != node.RoleOperator {
		return
	}
	p.tokens[w.From] = w.Token
	for _, id := range w.Nodes {
		if n := p.running[id]; n != nil && n.doubled != nil {
			n.Post(n.doubled)
		}
	}
}
