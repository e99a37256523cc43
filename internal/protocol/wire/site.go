package wire

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// SiteGrant is all that a zone has to tell a site.
type SiteGrant struct {
	Term uint64
	// Changes up to Saved are in Epoch.
	Saved, Epoch uint64
	// Permit is the cap allowed for as long as the site's wish number is WishNumber.
	WishNumber uint64
	Permit     plan.Level
	// Renew asks the site to extend its promise from Stamp, a reading of its own clock.
	Renew bool
	Stamp node.Time
	// Ask asks for a report.
	Ask bool
	// Certificate shows who leads, to a site that does not know yet.
	Certificate *node.Certificate
	Switch      *SwitchGrant
	// Backlog is how much longer than usual a queue may make a save take.
	Backlog time.Duration
	// Yield has the site give up any cap above its wish, so that it needs a permit to undo a fall.
	Yield bool
	// Cap is that of the last report heard.
	Cap plan.Level
	// Changes up to Heard move no relay, and their epoch starts within Wait. That does not make them saved.
	Heard uint64
	Wait  time.Duration
}

// Fields implements codec.Value.
func (m *SiteGrant) Fields(c *codec.Codec) {
	kindSiteGrant.fields(c)
	codec.Whole(c, &m.Term)
	codec.Whole(c, &m.Saved)
	codec.Whole(c, &m.Epoch)
	codec.Whole(c, &m.WishNumber)
	codec.Whole(c, &m.Permit)
	codec.Whole(c, &m.Stamp)
	codec.Flags(c, &m.Renew, &m.Ask, &m.Yield)
	codec.Optional(c, &m.Certificate, certificate)
	codec.Optional(c, &m.Switch, switchGrant)
	codec.Whole(c, &m.Backlog)
	codec.Whole(c, &m.Cap)
	codec.Whole(c, &m.Heard)
	codec.Whole(c, &m.Wait)
}

// Recanted is the Remaining of a site whose equipment is out of reach, and which takes no renewal meanwhile.
const Recanted = time.Millisecond

// SiteReport is a site's status, wish and promise.
type SiteReport struct {
	Term uint64
	// Seq numbers the status; Saved is the highest that the site knows to be saved.
	Seq, Saved uint64
	Status     plan.Status
	// WishNumber rises whenever Wish falls, which voids earlier permits.
	WishNumber uint64
	Wish       plan.Level
	// The site will not pass Cap without a permit for the time Remaining.
	Cap       plan.Level
	Remaining time.Duration
	Switch    *SwitchReport
	// First is the first term that the node ever followed in this zone, until the leader shows that it has heard it.
	First uint64
	// Lowered asks for an answer, since relays may be waiting for Cap.
	Lowered bool
}

// Fields implements codec.Value.
func (m *SiteReport) Fields(c *codec.Codec) {
	kindSiteReport.fields(c)
	codec.Whole(c, &m.Term)
	codec.Whole(c, &m.Seq)
	codec.Whole(c, &m.Saved)
	status(c, &m.Status)
	codec.Whole(c, &m.WishNumber)
	codec.Whole(c, &m.Wish)
	codec.Whole(c, &m.Cap)
	codec.Whole(c, &m.Remaining)
	codec.Optional(c, &m.Switch, switchReport)
	codec.Whole(c, &m.First)
	codec.Flags(c, &m.Lowered)
}

// Waiting tells a zone's other agents what a site has asked the leader for.
type Waiting struct {
	Seq    uint64
	Status plan.Status
	Wish   plan.Level
	// Long says that its news is still not acknowledged, though the site has alerted them before.
	Long bool
}

// Fields implements codec.Value.
func (m *Waiting) Fields(c *codec.Codec) {
	kindWaiting.fields(c)
	codec.Whole(c, &m.Seq)
	status(c, &m.Status)
	codec.Whole(c, &m.Wish)
	codec.Flags(c, &m.Long)
}
