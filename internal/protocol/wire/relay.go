package wire

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Grant tells a relay to be on a group, and leases it. The relay always answers.
type Grant struct {
	Term, Number uint64
	// Group is Inactive in a grant that only asks for a report.
	Group plan.Group
	// The lease runs for Hold from Stamp, a reading of the relay's own clock.
	Stamp node.Time
	Hold  time.Duration
	// Certificate is left out when the relay needs none. In a grant sent ahead it has only the
	// leader's signature, and the relay waits for the followers'.
	Certificate *node.Certificate
}

// Fields implements codec.Value.
func (m *Grant) Fields(c *codec.Codec) {
	kindGrant.fields(c)
	codec.Whole(c, &m.Term)
	codec.Whole(c, &m.Number)
	codec.Whole(c, &m.Group)
	codec.Whole(c, &m.Stamp)
	codec.Whole(c, &m.Hold)
	codec.Optional(c, &m.Certificate, certificate)
}

// Notice tells a relay of an epoch that leaves it where it is. It is not answered.
type Notice struct {
	link.Claim
	// Witnesses are the followers that make a majority with the leader, who sends it.
	Witnesses []Witness
}

// Witness is a follower's voucher for the claim of a notice.
type Witness struct {
	Agent   int
	Voucher link.Voucher
}

// Fields implements codec.Value.
func (m *Notice) Fields(c *codec.Codec) {
	kindNotice.fields(c)
	codec.Whole(c, &m.Epoch)
	codec.Whole(c, &m.Term)
	codec.Whole(c, &m.Leader)
	codec.Whole(c, &m.Group)
	codec.List(c, &m.Witnesses, func(c *codec.Codec, w *Witness) {
		codec.Whole(c, &w.Agent)
		voucher(c, &w.Voucher)
	})
}

// RelayReport is a relay's state once it has dealt with the grant (Term, Answered).
type RelayReport struct {
	Term, Answered uint64
	Epoch          uint64
	Group          plan.Group
	// Since is how long it has been on Group, and Remaining how long until its deadline.
	Since, Remaining time.Duration
	// Busy: it would refuse to move. Resting: it would refuse to move down.
	// Unsure: its device may not be on Group.
	Busy, Resting, Unsure bool
}

// Fields implements codec.Value.
func (m *RelayReport) Fields(c *codec.Codec) {
	kindRelayReport.fields(c)
	codec.Whole(c, &m.Term)
	codec.Whole(c, &m.Answered)
	codec.Whole(c, &m.Epoch)
	codec.Whole(c, &m.Group)
	codec.Whole(c, &m.Since)
	codec.Whole(c, &m.Remaining)
	codec.Flags(c, &m.Busy, &m.Resting, &m.Unsure)
}

// Signed is a follower's signature on an epoch, sent straight to a relay that the epoch moves.
type Signed struct {
	Epoch, Term uint64
	Signature   node.Signature
}

// Fields implements codec.Value.
func (m *Signed) Fields(c *codec.Codec) {
	kindSigned.fields(c)
	codec.Whole(c, &m.Epoch)
	codec.Whole(c, &m.Term)
	codec.Fixed(c, m.Signature[:])
}
