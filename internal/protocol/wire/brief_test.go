package wire_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const ms = time.Millisecond

var base = link.Base{Term: 1799000000000003, Echo: 1000 * time.Hour}

func abridge(m link.Abridger) []byte {
	return codec.Append(nil, &link.Abridged{Message: m, Base: base})
}

func readBrief(body []byte) codec.Value {
	return wire.Read(&link.Message{Body: body, Brief: true, Base: base})
}

func TestBriefMessagesRoundEachTimeToTheSafeSide(t *testing.T) {
	term, epoch := base.Term, base.Term+900
	claim := link.Claim{Epoch: epoch, Term: term, Leader: 1, Group: 2}
	vouchers := []wire.AgentVoucher{{Agent: 2, Voucher: link.Voucher{1 << 63}}}
	for sent, read := range map[link.Abridger]codec.Value{
		&wire.Grant{Term: term, Number: 3, Group: 4, Stamp: base.Echo - 5*ms - 1, Lease: 7*ms - 1, From: 2, Stay: 8}: &wire.Grant{
			Term: term, Number: 3, Group: 4, Stamp: base.Echo - 6*ms, Lease: 6 * ms, From: 2, Stay: 8},
		&wire.Grant{Term: term, Stamp: base.Echo + 1, Lease: ms}: &wire.Grant{Term: term, Stamp: base.Echo, Lease: ms},
		&wire.RelayReport{Term: term, Answered: 2, Epoch: epoch, Group: 4, Assured: 5*ms - 1, Remaining: 6*ms + 1, Local: true, Stay: 8, Until: 1}: &wire.RelayReport{
			Term: term, Answered: 2, Epoch: epoch, Group: 4, Assured: 4 * ms, Remaining: 7 * ms, Local: true, Stay: 8, Until: ms},
		&wire.Notice{Claim: claim, Vouchers: vouchers}: &wire.Notice{Claim: claim, Vouchers: vouchers},
	} {
		body := abridge(sent)
		require.Less(t, len(body), 20)
		require.Equal(t, read, readBrief(body))
		require.Equal(t, read, readBrief(append(body, 1)), "a later release's field")
	}
}

func FuzzReadBrief(f *testing.F) {
	f.Add(abridge(&wire.Grant{Lease: time.Second, Stamp: base.Echo}))
	f.Add(abridge(&wire.RelayReport{Remaining: time.Second}))
	f.Add(abridge(&wire.Notice{}))
	f.Fuzz(func(t *testing.T, body []byte) {
		if m := readBrief(body); m != nil {
			require.Equal(t, m, readBrief(abridge(readBrief(body).(link.Abridger))))
		}
	})
}
