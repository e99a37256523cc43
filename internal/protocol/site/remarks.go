package site

import (
	"strconv"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// An order for a switch comes with a remark that says who gave it. The API tells each leader that too, but may stop first,
// or reach none. So the node stores it, and passes it on as well. It is sealed for the agents, and the node neither reads nor makes one.

const (
	// mostRemarks may wait for one zone. The oldest are then left to their APIs.
	mostRemarks = 64
	// The pause before a remark is repeated doubles from the least to the longest.
	leastRemarkPause, longestRemarkPause = 500 * time.Millisecond, 30 * time.Second
	// remarkStoreWait is how long an order's answer waits for the disk, which may have failed.
	remarkStoreWait = 100 * time.Millisecond
)

// remarks are those that one zone has yet to record, oldest first. Only the oldest is sent.
type remarks struct {
	// memory has them too, in a queue of this name.
	memory *node.Memory
	queue  string

	waiting [][]byte
	// gone counts those that have left the queue, and so numbers the oldest.
	gone  uint64
	due   node.Time
	pause time.Duration
}

// recallRemarks takes up those that earlier lives left for a zone.
func recallRemarks(memory *node.Memory, zone int) remarks {
	r := remarks{memory: memory, queue: "remarks_for_zone_" + strconv.Itoa(zone)}
	for _, remark := range memory.Texts(r.queue) {
		r.add(remark)
	}
	return r
}

func (r *remarks) add(remark []byte) {
	if len(r.waiting) == mostRemarks {
		r.drop(r.gone)
	}
	r.waiting = append(r.waiting, remark)
	r.memory.Set(node.TextFact(r.queue, remark), r.gone+uint64(len(r.waiting)))
}

// drop takes the oldest out of the queue, if it has that number.
func (r *remarks) drop(number uint64) {
	if number == r.gone && len(r.waiting) > 0 {
		r.memory.Set(node.TextFact(r.queue, r.waiting[0]), 0)
		r.waiting, r.gone, r.due, r.pause = r.waiting[1:], r.gone+1, 0, 0
	}
}

// pass sends the oldest if it is due, and returns when to be called again.
func (r *remarks) pass(now node.Time, send func(*wire.Question)) node.Time {
	if len(r.waiting) == 0 {
		return node.Never
	}
	if now >= r.due {
		send(&wire.Question{Number: r.gone, Text: r.waiting[0]})
		r.pause = min(max(2*r.pause, leastRemarkPause), longestRemarkPause)
		r.due = now + r.pause
	}
	return r.due
}

// carry keeps the remark of an order that has been taken, for each of the site's zones.
func (s *Site) carry(now node.Time, tell *wire.Tell) {
	for i := 0; i < len(s.zones) && len(tell.Remark) > 0; i++ {
		s.zones[i].remarks.add(tell.Remark)
		s.remarkStoredBy = now + remarkStoreWait
	}
}

// storesRemark reports whether an operator must ask again for an answer, so that none is given for an order whose name a restart would lose.
func (s *Site) storesRemark(now node.Time) bool {
	return now < s.remarkStoredBy && !s.cfg.Memory.Kept()
}

func (s *Site) passRemarks(now node.Time, p *promise) node.Time {
	if p.leader.Leader == 0 {
		return node.Never
	}
	return p.remarks.pass(now, func(question *wire.Question) { s.link.Send(now, p.leader.Leader, question) })
}

// hearRecorded takes an agent's word that it needs a remark no more.
func (s *Site) hearRecorded(from node.ID, answer *wire.Answer) {
	for i := range s.zones {
		if p := &s.zones[i]; from == node.Agent(p.leader.Zone, from.Index()) {
			p.remarks.drop(answer.Number)
		}
	}
}
