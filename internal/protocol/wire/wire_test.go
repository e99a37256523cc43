package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func samples() []codec.Value {
	c := &node.Certificate{
		Epoch: 7, Term: 2, Leader: 1, Entry: node.Digest{9}, Groups: []plan.Group{1, 6},
		Signatures: []node.AgentSignature{{Agent: 1, Signature: node.Signature{3}}},
	}
	charging := plan.Status{Connected: true, Output: -400}
	return []codec.Value{
		&wire.Grant{Term: 2, Number: 3, Group: 4, Stamp: 5, Lease: 6, Certificate: c},
		&wire.Notice{Claim: link.ClaimOf(c, 1), Vouchers: []wire.AgentVoucher{{Agent: 2, Voucher: link.Voucher{1 << 63, 5}}}},
		&wire.Signed{Epoch: 7, Term: 2, Signature: node.Signature{3}},
		&wire.RelayReport{Term: 1, Answered: 2, Epoch: 3, Group: 4, Assured: 5, Remaining: 6, Busy: true, Settling: true, Unsure: true},
		&wire.SiteGrant{Term: 1, Saved: 2, Epoch: 3, WishNumber: 4, Permit: 5, Renew: true, Stamp: 6},
		&wire.SiteReport{Term: 1, Seq: 2, Saved: 3, Status: charging, WishNumber: 4, Wish: 5, Cap: 6, Remaining: 7},
		&wire.Raft{Term: 1, Message: []byte{2}, Signatures: &wire.Signatures{Signature: node.Signature{3}, Vouchers: []link.Voucher{{4}, {5, 6}}}},
		&wire.Recover{},
		&wire.Unchanged{Gist: 1, Read: 2, Origin: 3, Times: []int64{4, 0}},
		&wire.Missed{Warned: true, Since: wire.Point{Term: 1, Epoch: 2}},
		&wire.Working{Term: 1, Number: 2, Reading: 3, Overdue: true},
		&wire.Keep{Term: 1, Epoch: 2},
		&wire.Placements{Edition: 1, Has: 2, Moved: []node.Placement{{Node: node.Relay(0, 1), Moves: 3}}, Reply: true},
		&wire.NodeCheck{Term: 1, Since: 2, Answered: []node.ID{node.Standby(0, 1)}},
		&wire.Tell{Number: 1, Status: &charging},
		&wire.Told{Number: 1, Seq: 2, Remote: true, Status: charging, Wish: 3, Limit: 2, Epochs: []uint64{0, 4}},
		&wire.Question{Number: 1, Text: []byte("?")},
		&wire.Answer{Number: 1, Text: []byte("!")},
		&wire.Recovery{Leads: true, State: []byte{1}},
		&wire.Ask{Number: 7, Place: []wire.Hold{{Subject: wire.OneRelay, Index: 3}}},
		&wire.View{Term: 1, Certificate: c, Relays: []wire.RelayView{{Group: 2}}, Sites: []wire.SiteView{{Saved: node.Change{Status: charging}}}},
	}
}

func TestMessagesReadBackAndTheirPrefixesDoNot(t *testing.T) {
	for _, m := range samples() {
		encoded := codec.AppendMessage(nil, m)
		require.Equal(t, m, readFull(encoded))
		require.Nil(t, readFull(append(encoded, 0)))
		for n := range encoded {
			require.Nil(t, readFull(encoded[:n]), "%T cut at %d", m, n)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range samples() {
		f.Add(codec.AppendMessage(nil, m))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if m := readFull(body); m != nil {
			require.Equal(t, m, readFull(codec.AppendMessage(nil, m)))
		}
	})
}

func readFull(body []byte) codec.Value { return wire.Read(&link.Message{Body: body}) }
