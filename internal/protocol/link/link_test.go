package link_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

type text []byte

func (t text) Fields(c *codec.Codec) { codec.Fixed(c, t) }

func textOf(body []byte) string {
	_, length := binary.Uvarint(body)
	return string(body[length:])
}

type end struct {
	node.Keys
	*link.Link
	id  node.ID
	out outbox
}

type outbox [][]byte

func (o *outbox) Send(_ node.ID, b []byte) { *o = append(*o, bytes.Clone(b)) }
func (*outbox) Emit(node.Event)            {}

func (*end) Shared(node.ID) ([32]byte, bool) { return [32]byte{1}, true }

func newEnd(id node.ID, boot uint64) *end {
	e := &end{id: id}
	e.Link = link.New(node.Config{ID: id, Boot: boot, Keys: e, Outside: &e.out})
	return e
}

func (e *end) take() (sent [][]byte) {
	sent, e.out = e.out, nil
	return sent
}

// bodies opens datagrams, and returns the messages that were more than greetings.
func (e *end) bodies(now node.Time, datagrams [][]byte) (bodies []string) {
	for _, d := range datagrams {
		if m, ok := e.Open(now, d); ok && len(m.Body) > 0 {
			bodies = append(bodies, textOf(m.Body))
		}
	}
	return bodies
}

// greet lets two ends meet, at 10 ms a hop.
func greet(now node.Time, a, b *end) {
	a.Send(now, b.id, nil)
	for ; len(a.out) > 0; a, b = b, a {
		now += 10 * time.Millisecond
		b.bodies(now, a.take())
	}
}

func pair() (a, b *end) {
	a, b = newEnd(node.Site(0), 1), newEnd(node.Agent(0, 0), 2)
	greet(0, a, b)
	return a, b
}

func TestDeliversOnceInAnyOrder(t *testing.T) {
	a, b := pair()
	a.Send(time.Second, b.id, text("one"))
	a.Send(time.Second, b.id, text("two"))
	sent := a.take()
	late, _ := b.Open(2*time.Second, sent[1])
	require.True(t, late.Newest)
	early, _ := b.Open(2*time.Second, sent[0])
	require.Equal(t, "one", textOf(early.Body))
	require.False(t, early.Newest)
	require.Empty(t, b.bodies(2*time.Second, sent))
}

func TestBoundsTheSendTimeAndMeasuresTheTrip(t *testing.T) {
	a, b := pair()
	a.Send(time.Second, b.id, text("x"))
	m, _ := b.Open(3*time.Second, a.take()[0])
	require.Less(t, m.SentAfter, time.Second)
	require.Greater(t, m.SentAfter, 950*time.Millisecond)
	require.Equal(t, 20*time.Millisecond, a.RoundTrip(b.id))
}

// Each datagram names its sender's and its receiver's boot, and carries a counter. So it is accepted once, by one life of one
// node.
func TestAPreviousLifeIsNeverHeardAgain(t *testing.T) {
	a, b := pair()
	a.Send(time.Second, b.id, text("old"))
	b.Send(time.Second, a.id, text("for the old"))
	fromOld, toOld := a.take(), b.take()

	a = newEnd(a.id, 3)
	greet(2*time.Second, a, b)
	require.Empty(t, b.bodies(3*time.Second, fromOld))
	require.Empty(t, a.bodies(3*time.Second, toOld))
	a.Send(4*time.Second, b.id, text("new"))
	require.Equal(t, []string{"new"}, b.bodies(4*time.Second, a.take()))
}

func TestAChallengeIsNeverAnswered(t *testing.T) {
	a, b := pair()
	a.Send(time.Second, b.id, text("for the old"))
	b = newEnd(b.id, 3)
	b.bodies(time.Second, a.take())
	challenge := b.take()
	require.Len(t, challenge, 1)

	a = newEnd(a.id, 4)
	a.bodies(time.Second, challenge)
	require.Empty(t, a.take())
	greet(2*time.Second, a, b)
	a.Send(3*time.Second, b.id, text("new"))
	require.Equal(t, []string{"new"}, b.bodies(3*time.Second, a.take()))
}

// A long message is sent in parts, so that no datagram is over 1,200 bytes. The parts of its repeats fill each other's gaps.
func TestLargeMessagesTravelInPartsThatFit(t *testing.T) {
	a, b := pair()
	large := bytes.Repeat([]byte("0123456"), 2000)
	a.Send(1<<62, b.id, text(large))
	parts := a.take()
	for _, part := range parts {
		require.LessOrEqual(t, len(part), 1200)
	}
	slices.Reverse(parts)
	require.Empty(t, b.bodies(time.Second, parts[1:]))
	require.Equal(t, []string{string(large)}, b.bodies(time.Second, parts[:1]))
}

func FuzzOpen(f *testing.F) {
	a, b := pair()
	a.Send(time.Second, b.id, text("genuine"))
	genuine := a.take()[0]
	f.Add(genuine)
	f.Add(genuine[:20])
	f.Fuzz(func(t *testing.T, datagram []byte) {
		_, b := pair()
		_, ok := b.Open(time.Second, datagram)
		require.Equal(t, bytes.Equal(datagram, genuine), ok)
	})
}

func BenchmarkForgedDatagram(b *testing.B) {
	from, to := pair()
	from.Send(time.Second, to.id, text("forged"))
	forged := from.take()[0]
	forged[len(forged)-1]++
	for b.Loop() {
		to.Open(time.Second, forged)
	}
}

func TestTheRepeatsOfALongMessageFillEachOthersGaps(t *testing.T) {
	a, b := pair()
	large, random := bytes.Repeat([]byte("0123456"), 100_000), rand.New(rand.NewPCG(1, 2))
	var got []string
	for repeats := 0; len(got) == 0; repeats++ {
		require.Less(t, repeats, 100)
		a.Send(time.Second, b.id, text(large))
		// A queue takes only the head of each burst, and the link loses a fifth of that.
		got = b.bodies(time.Second, slices.DeleteFunc(a.take()[:150], func([]byte) bool { return random.IntN(5) == 0 }))
	}
	require.Equal(t, []string{string(large)}, got)
	a.Send(time.Second, b.id, text(large))
	require.Len(t, b.bodies(time.Second, a.take()), 1, "each sending is delivered once at most")
}
