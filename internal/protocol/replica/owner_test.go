package replica

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestOpensVersionThree(t *testing.T) {
	state, err := hex.DecodeString(versionTwo)
	require.NoError(t, err)
	label, d, err := durable.DecodeLabelled(append([]byte{3, 1, 'd', 2, 'F', '1', 1, 'k', byte(len(state))}, state...))
	require.NoError(t, err)
	want, err := durable.Decode(state)
	require.NoError(t, err)
	require.Equal(t, []any{durable.Label{Deployment: "d", Feeder: "F1", Key: "k"}, want}, []any{label, d})
}

func TestOnlyAnUpgradedDeploymentTakesWhatHasNoLabel(t *testing.T) {
	own := durable.Label{Deployment: "d", Feeder: "F1", Key: "k"}
	for label, want := range map[durable.Label][2]bool{
		own: {false, false},
		{Deployment: "e", Feeder: "F1", Key: "k"}: {true, true},
		{Deployment: "d", Feeder: "F2", Key: "k"}: {true, true},
		{Deployment: "", Feeder: "F2", Key: "k"}:  {true, true},
		{Deployment: "", Feeder: "F1", Key: "k"}:  {true, false},
		{}:                                        {true, false},
	} {
		require.Equal(t, want, [2]bool{durable.Owner{Label: own}.Disowns(label), durable.Owner{Label: own, Upgraded: true}.Disowns(label)}, label)
	}
}

func TestALogWithNoLabelCountsUntilLabelledOnesShowItAStrangers(t *testing.T) {
	log := func(began, term uint64) []byte {
		return codec.Append(nil, &durable.Log{Term: term, Index: term, LogTerm: term, State: ledger.Entry{Began: began}})
	}
	for name, c := range map[string]struct {
		second wire.Recovery
		term   uint64
	}{
		"another base":             {wire.Recovery{State: log(50, 50)}, 9},
		"a running agent's":        {wire.Recovery{State: log(50, 50), Recovered: true}, 50},
		"the same base":            {wire.Recovery{State: log(0, 50)}, 50},
		"a majority that has them": {wire.Recovery{State: log(0, 1), Labelled: true}, 1},
	} {
		s := newStage(3)
		s.Own(durable.Owner{Label: durable.Label{Deployment: "d", Feeder: "F1", Key: "k"}, Upgraded: true})
		s.answer(wire.Recovery{State: log(0, min(9, c.term)), Labelled: true}, 1)
		s.answer(c.second, 2)
		require.Equal(t, []any{true, c.term}, []any{s.Recovered(), s.Term()}, name)
	}
}

func TestAnAgentWithNoIdentityTellsALabelByItsKey(t *testing.T) {
	owner := durable.Owner{Label: durable.Label{Deployment: "", Feeder: "F1", Key: "k"}}
	require.False(t, owner.Disowns(durable.Label{Deployment: "d", Feeder: "F1", Key: "k"}))
	require.True(t, owner.Disowns(durable.Label{Deployment: "d", Feeder: "F1", Key: "another"}))
}
