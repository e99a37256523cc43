package host

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// still is a Medium whose clock moves only when it is told to.
type still struct{ now time.Duration }

func (s *still) Now() time.Duration                 { return s.now }
func (s *still) Bind(Address, Arrive) (Port, error) { return s, nil }
func (s *still) Send(Address, []byte) error         { return nil }
func (s *still) Close()                             {}

// bonded is a node with a bond, whose beats go straight to another loop.
type bonded struct {
	probe
	beat.Bond
	node   *Node
	member *beat.Member
	other  *Loop
}

func (b *bonded) Send(_ node.ID, datagram []byte) { b.other.pulse.beats.Receive(datagram) }
func (b *bonded) Emit(node.Event)                 {}

func newBonded(t *testing.T, loop, other *Loop, id node.ID) *bonded {
	n, err := loop.Listen(id, netip.MustParseAddrPort("127.0.0.1:1"), nil)
	require.NoError(t, err)
	b := &bonded{probe: probe{next: node.Never}, node: n, other: other}
	b.member = n.Member(&node.Config{ID: id, Outside: b})
	require.NoError(t, n.Start(b))
	return b
}

// tell pledges that the node has had no datagram.
func (b *bonded) tell(to *bonded) {
	word := b.Tell(b.member, to.node.id, beat.Claim{Holds: func() bool { return len(b.received) == 0 }})
	to.Hear(to.member, &link.Message{From: b.node.id}, word, 150*time.Millisecond)
}

func TestTheBeatNoticesWhateverBefallsANode(t *testing.T) {
	for name, befall := range map[string]func(*bonded){
		"a datagram": func(b *bonded) { b.node.Deliver(b.node.Now(), []byte("news"), netip.AddrPort{}) },
		"an input":   func(b *bonded) { b.node.Give(func(node.Time) { b.received = []string{"news"} }) },
		"a pause":    func(b *bonded) { Suspend(b.node) },
		"its end":    func(b *bonded) { b.node.Close() },
	} {
		medium := &still{time.Hour}
		near, far := NewLoopOn(medium), NewLoopOn(medium)
		run := func() {
			for range 1000 {
				medium.now += time.Millisecond
				near.timers.fire(medium.now)
				far.timers.fire(medium.now)
			}
		}
		var here, there [2]*bonded
		for zone := range here {
			here[zone], there[zone] = newBonded(t, near, far, node.Agent(zone, 0)), newBonded(t, far, near, node.Agent(zone, 1))
			here[zone].tell(there[zone])
			there[zone].tell(here[zone])
		}
		run()
		require.True(t, here[0].Watch.Vouched(), name)
		befall(there[0])
		run()
		require.False(t, here[0].Watch.Open(), name)
		require.True(t, here[1].Watch.Vouched(), name)
	}
}
