package write

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestAModeThatWasRecordedWithoutItsSwitchesHasADoubtBesideARefusedTie(t *testing.T) {
	for dir, doubt := range map[string]string{lapsed(t, firstKey).settings.Dir: "", "testdata/signed": query.SwitchesUnrecorded} {
		h := query.NewHistory(noon, noon.Add(time.Second))
		h.HasRefusedSwitch = true
		period := heard(t, h, dir).Periods()[0]
		require.Equal(t, []string{"storm", doubt}, []string{period.Achieved, period.Doubt})
		stay, err := query.Query([]string{dir}, relay, noon)
		require.NoError(t, err)
		require.Equal(t, doubt != "", stay.Unswitched)
	}
}

func TestActionsThatWereRecordedWithoutNumbersHaveADoubtWhereNoLeaderVouches(t *testing.T) {
	for to, doubts := range map[time.Duration]int{0: 0, time.Hour: 1} {
		actions, doubted := heard(t, query.NewActions(noon.Add(-45*time.Second), noon.Add(to)), "testdata/signed").Actions(nil)
		require.Len(t, actions, 1)
		require.Len(t, doubted, doubts)
	}
}

func TestAnInstantIsNotNormalWhileAnotherRelayVouchesForAStrayGroup(t *testing.T) {
	f := newFeeder(t, firstKey, noon, 3, time.Second)
	f.pass(4 * time.Minute)
	for silent := time.Duration(0); silent < 6*time.Minute; silent += time.Second {
		f.now = f.now.Add(time.Second)
		f.Flush(f.now, []node.Time{0, 0, silent})
	}
	f.Observe(f.now, node.Stayed{Relay: 2, Group: 2, Mover: node.ByPerson, Since: 5 * time.Minute, From: 5 * time.Minute, Left: 6 * time.Minute})
	f.pass(time.Minute)
	for after, mode := range map[time.Duration]string{3 * time.Minute: "", 7 * time.Minute: achieved.Partial} {
		stay, err := query.Query([]string{f.settings.Dir}, relay, noon.Add(after))
		require.NoError(t, err)
		require.Equal(t, mode, stay.Mode)
	}
}
