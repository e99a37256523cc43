package census

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/hail"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// speak has a process say, for the so-manyth time, that it runs r0.0. Five seconds then pass.
func (w *world) speak(process, count uint64, machine string) {
	word := presenceOf(process, count, machine)
	word.Token = w.quotes[process]
	w.quotes[process] = 0
	if reply := w.deliver(word); reply != nil {
		w.quotes[process] = reply.Token
	}
}

func presenceOf(process, count uint64, machine string) *hail.Word {
	return &hail.Word{
		Kind: hail.Presence, Version: link.Version, Process: process, Nonce: count, Again: 10 * time.Second,
		Machine: []byte(machine), Nodes: []node.ID{node.Relay(0, 0)},
	}
}

// deliver returns the reply. Five seconds then pass.
func (w *world) deliver(word *hail.Word) *hail.Word {
	defer w.run(5 * time.Second)
	return w.HearPresence(w.now, word, netip.AddrFrom4([4]byte{192, 0, 2, byte(word.Process)}))
}

func TestANodeThatRunsTwiceIsNamedUntilOneStops(t *testing.T) {
	w := newWorld(2, 2, false)
	for count := range uint64(3) {
		w.speak(1, count+1, "m0")
		w.speak(2, count+1, "retired")
	}
	require.Equal(t, map[string]Cause{"m0": SecondNode}, w.causes())
	trouble := w.Report(w.now)[1].Troubles[0]
	require.Contains(t, trouble.Text, "r0.0 runs on m0 at 192.0.2.1 and on retired at 192.0.2.2")
	require.Equal(t, []node.ID{node.Relay(0, 0)}, trouble.Nodes)
	for count := range uint64(9) {
		w.speak(1, count+4, "m0")
	}
	require.Empty(t, w.causes())
}

func TestRestartsAreNoSecondNode(t *testing.T) {
	w := newWorld(2, 2, false)
	for process := uint64(2); process < 3*mostProcesses; process++ {
		w.speak(process, 1, "m0")
		w.speak(process-1, 4, "m0") // the last word of the one before was delayed
		w.speak(process-1, 4, "m0") // and copied
		w.speak(process, 2, "m0")
		w.speak(process, 3, "m0")
		require.Empty(t, w.causes())
	}
}

func TestANodeThatComesBackToItsProcessIsNoSecondNode(t *testing.T) {
	w := newWorld(2, 2, false)
	for _, word := range [][2]uint64{{1, 1}, {1, 2}, {2, 1}, {2, 2}, {1, 5}, {1, 6}, {1, 7}} {
		w.speak(word[0], word[1], "m0")
		require.Empty(t, w.causes(), word)
		w.run(5 * time.Second)
	}
}

func TestLostWordsDoNotInterruptTheAlarmOfASecondNode(t *testing.T) {
	w := newWorld(2, 2, false)
	for count := range uint64(12) {
		w.speak(1, count+1, "m0")
		if lost := count > 1 && count%3 != 1; lost {
			w.run(5 * time.Second)
		} else {
			w.speak(2, count+1, "retired")
		}
		if count > 1 {
			require.Equal(t, map[string]Cause{"m0": SecondNode}, w.causes(), count)
		}
	}
}

func TestWordsThatComeTogetherAfterARestartAreNoSecondNode(t *testing.T) {
	w := newWorld(2, 2, false)
	w.speak(2, 1, "m0")
	for count := range uint64(2) {
		w.HearPresence(w.now, &hail.Word{Kind: hail.Presence, Process: 1, Nonce: count + 7, Again: 10 * time.Second, Nodes: []node.ID{node.Relay(0, 0)}}, netip.Addr{})
		w.run(time.Millisecond)
	}
	for count := range uint64(4) {
		w.speak(2, count+2, "m0")
		require.Empty(t, w.causes())
	}
}

func TestWordsThatAreReplayedAfterARestartAreNoSecondNode(t *testing.T) {
	before, w := newWorld(2, 2, false), newWorld(2, 2, false)
	for count := range uint64(6) {
		recorded := presenceOf(1, count+1, "m0") // before this API started, while the node did run twice
		recorded.Token = before.quotes[1]
		before.speak(2, count+1, "m0")
		before.speak(1, count+1, "m0")

		w.speak(2, count+1, "m0")
		require.Empty(t, w.deliver(recorded).Nodes)
		require.Empty(t, w.causes())
	}
	require.NotEmpty(t, before.causes())
}

func TestWordsThatAreReplayedAfterTheAlarmHasEndedDoNotRaiseItAgain(t *testing.T) {
	w := newWorld(2, 2, false)
	var recorded []*hail.Word
	for count := range uint64(16) {
		w.speak(2, count+1, "m0")
		switch word := presenceOf(1, count+1, "m0"); {
		case count < 4:
			word.Token, recorded = w.quotes[1], append(recorded, word)
			w.speak(1, count+1, "m0")
		case count < 12:
			w.run(5 * time.Second)
		default:
			w.deliver(recorded[count-12])
			require.Empty(t, w.causes())
		}
	}
}

func TestASecondNodeOfAReleaseThatAnswersNoChallengeIsNamed(t *testing.T) {
	w := newWorld(2, 2, false)
	for count := range uint64(3) {
		w.speak(2, count+1, "m0")
		old := presenceOf(1, count+1, "retired")
		old.Version = 0
		w.deliver(old)
	}
	require.Equal(t, map[string]Cause{"m0": SecondNode}, w.causes())
}

func TestAProcessThatRunsAloneIsSentNoChallenge(t *testing.T) {
	require.Nil(t, newWorld(2, 2, false).deliver(presenceOf(1, 1, "m0")))
}
