// Package wire defines the messages between nodes. Each carries whole state, so a lost one
// needs no repair: the next replaces it.
package wire

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// kind is a message's first byte.
type kind uint8

const (
	kindGrant kind = iota + 1
	kindNotice
	kindRelayReport
	kindSiteGrant
	kindSiteReport
	kindRaft
	kindRecover
	kindRecovery
	kindAsk
	kindView
	kindTell
	kindTold
	kindQuestion
	kindAnswer
	kindProbe
	kindWaiting
	kindSigned
)

func (k kind) fields(c *codec.Codec) { codec.Whole(c, &k) }

// Decode returns a pointer to the message in body, or nil if there is none.
func Decode(body []byte) codec.Value {
	if len(body) == 0 {
		return nil
	}
	var m codec.Value
	switch kind(body[0]) {
	case kindGrant:
		m = new(Grant)
	case kindNotice:
		m = new(Notice)
	case kindSigned:
		m = new(Signed)
	case kindRelayReport:
		m = new(RelayReport)
	case kindSiteGrant:
		m = new(SiteGrant)
	case kindSiteReport:
		m = new(SiteReport)
	case kindRaft:
		m = new(Raft)
	case kindRecover:
		m = new(Recover)
	case kindRecovery:
		m = new(Recovery)
	case kindAsk:
		m = new(Ask)
	case kindView:
		m = new(View)
	case kindTell:
		m = new(Tell)
	case kindTold:
		m = new(Told)
	case kindQuestion:
		m = new(Question)
	case kindAnswer:
		m = new(Answer)
	case kindProbe:
		m = new(Probe)
	case kindWaiting:
		m = new(Waiting)
	}
	if m == nil || codec.Decode(body, m) != nil {
		return nil
	}
	return m
}

// Groups lays out one group for each relay.
func Groups(c *codec.Codec, groups *[]plan.Group) { codec.List(c, groups, codec.Whole) }

func certificate(c *codec.Codec, v *node.Certificate) {
	codec.Whole(c, &v.Epoch)
	codec.Whole(c, &v.Term)
	codec.Whole(c, &v.Leader)
	codec.Fixed(c, v.Entry[:])
	Groups(c, &v.Groups)
	codec.List(c, &v.Signatures, func(c *codec.Codec, e *node.Endorsement) {
		codec.Whole(c, &e.Agent)
		codec.Fixed(c, e.Signature[:])
	})
}

// Assent is an agent's word on an epoch, in both forms.
type Assent struct {
	Signature node.Signature
	// Vouchers has one for each relay. A leader needs none of its own.
	Vouchers []link.Voucher
}

func assent(c *codec.Codec, v *Assent) {
	codec.Fixed(c, v.Signature[:])
	codec.List(c, &v.Vouchers, voucher)
}

func voucher(c *codec.Codec, v *link.Voucher) {
	codec.Whole(c, &v[0])
	codec.Whole(c, &v[1])
}

func status(c *codec.Codec, v *plan.Status) {
	codec.Flags(c, &v.Connected)
	codec.Signed(c, &v.Output)
}

// Change lays out a site's status as the log holds it.
func Change(c *codec.Codec, v *node.Change) {
	codec.Whole(c, &v.Site)
	codec.Whole(c, &v.Incarnation)
	codec.Whole(c, &v.Boot)
	codec.Whole(c, &v.Seq)
	status(c, &v.Status)
	codec.Whole(c, &v.Wish)
	codec.Flags(c, &v.Unbound)
}
