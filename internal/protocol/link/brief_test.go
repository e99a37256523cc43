package link_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (t text) BriefFields(c *codec.Codec, _ link.Base) { t.Fields(c) }

const term = 7

func (e *end) brief(now node.Time, to *end) []byte {
	e.SendBrief(now, to.id, term, text("renew"))
	return e.take()[0]
}

func (e *end) reads(now node.Time, term uint64, datagram []byte) bool {
	_, ok := e.OpenInTerm(now, term, datagram)
	return ok
}

func TestBriefDatagramsBoundTheirSendingAsCountersAndClocksWrap(t *testing.T) {
	a, b := pair()
	for now := time.Second; now < 20*time.Minute; now += 1234567891 {
		datagram := a.brief(now, b)
		require.Len(t, datagram, 23+len("renew"))
		sender, _ := link.Sender(datagram)
		require.Equal(t, a.id, sender)
		m, ok := b.OpenInTerm(now+30*time.Millisecond, term, datagram)
		require.True(t, ok && m.Brief && m.Newest)
		require.Equal(t, "renew", string(m.Body))
		require.Equal(t, now.Truncate(link.Tick), m.Stamp)
		require.LessOrEqual(t, m.SentAfter, now)
		require.Greater(t, m.SentAfter, now-100*time.Millisecond)
		a, b = b, a
	}
}

// Renewals, their reports and notices take 31 to 40 bytes, by leaving out what the receiver can work out. Their tag has 96 bits
// in place of 128, and still covers what is left out. A restarted node cannot read them, so an unanswered grant is repeated in
// full.
func TestABriefDatagramIsReadOnceInOneTermByOneBoot(t *testing.T) {
	a, b := pair()
	now := time.Second
	datagram := a.brief(now, b)
	for i := range datagram {
		changed := bytes.Clone(datagram)
		changed[i] ^= 1
		require.False(t, b.reads(now, term, changed), "byte %d", i)
		require.False(t, b.reads(now, term, datagram[:i]))
	}
	require.False(t, b.reads(now, term+1, datagram))
	require.False(t, a.reads(now, term, datagram), "reflected")
	require.Empty(t, b.take(), "what cannot be read gets no answer")

	require.True(t, b.reads(now, term, datagram))
	require.False(t, b.reads(now, term, datagram))
	for range 256 {
		require.True(t, b.reads(now, term, a.brief(now, b)))
		require.False(t, b.reads(now, term, datagram), "replayed as the counter's low byte comes round")
	}

	datagram = a.brief(now, b)
	restarted := newEnd(b.id, 99)
	greet(now, restarted, a)
	require.False(t, restarted.reads(now+time.Second, term, datagram))
	require.True(t, restarted.reads(now+time.Second, term, a.brief(now+time.Second, b)))
}

func TestABriefDatagramThatIsLateByAWholeSpanIsLost(t *testing.T) {
	a, b := pair()
	require.False(t, b.reads(time.Second+link.Tick<<16, term, a.brief(time.Second, b)))
}

func TestAPeerLongUnheardIsSentTheFullForm(t *testing.T) {
	a, b := pair()
	require.Equal(t, []string{"renew"}, b.bodies(time.Minute, [][]byte{a.brief(time.Minute, b)}))
}

// Each collection of garbage costs a relay's process as much as dozens of notices.
func TestABriefDatagramIsOpenedWithoutAllocating(t *testing.T) {
	const count = 50
	a, b := pair()
	var datagrams [][]byte
	for range count + 1 {
		datagrams = append(datagrams, a.brief(time.Second, b))
	}
	opened := 0
	require.Zero(t, testing.AllocsPerRun(count, func() {
		if _, ok := b.OpenInTerm(time.Second, term, datagrams[opened]); ok {
			opened++
		}
	}))
	require.Equal(t, count+1, opened)
}
