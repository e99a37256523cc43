package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// stoppedGate has a clock that only a test moves.
type stoppedGate struct {
	*gate
	clock node.Time
}

func newStoppedGate() *stoppedGate {
	g := &stoppedGate{clock: time.Second}
	g.gate = newGate(func() node.Time { g.clock++; return g.clock })
	return g
}

func (g *stoppedGate) request(method, pattern, name, query string) *http.Request {
	r := httptest.NewRequest(method, "/?"+query, nil)
	r.Pattern = pattern
	r.SetPathValue("name", name)
	r.Header.Set(ticketHeader, g.ticket())
	return r
}

// give takes an order that is about no mode through the gate.
func (g *stoppedGate) give(t *testing.T, method, pattern, name, query string) {
	p := g.openAsSaid(g.request(method, pattern, name, query))
	defer p.close()
	require.True(t, p.sent())
}

func (g *stoppedGate) manyHolds(t *testing.T, first int) {
	for job := range 20_000 {
		g.give(t, http.MethodPut, "/v1/relays/{name}/hold", "F1.R1", fmt.Sprint("id=job-", first+job))
	}
}

func TestNoHoldStopsASlowOrderForAMode(t *testing.T) {
	g, zones := newStoppedGate(), []string{"F1", "F2", "F3", "F4", "F5"}
	slow := g.openAsSaid(g.request(http.MethodPut, "/v1/mode", "", ""), zones...)
	_, err := slow.pass()
	require.NoError(t, err)
	for round := range 2 {
		g.clock += time.Hour
		g.manyHolds(t, round*1e6)
	}
	later := g.openAsSaid(g.request(http.MethodPut, "/v1/zones/{name}/mode", "F1", ""), "F1")
	_, err = later.pass()
	require.NoError(t, err)
	require.True(t, later.goesOn("F1"))
	for _, zone := range zones {
		require.Equal(t, zone != "F1", slow.goesOn(zone), zone)
	}
}

func TestAReleaseStopsADeclarationOnlyOnItsOwnFeeder(t *testing.T) {
	g := newStoppedGate()
	slow := g.openAsSaid(g.request(http.MethodPut, abnormalPath, "", "id=SO-12"))
	slow.releasedLike("SO-12", []string{"F1", "F2"})
	_, err := slow.pass()
	require.NoError(t, err)
	g.clock += time.Minute
	g.give(t, http.MethodDelete, "/v1/zones/{name}/hold", "F1", "id=SO-12")
	require.Equal(t, []bool{false, true}, []bool{slow.goesOn("F1"), slow.goesOn("F2")})
}

func TestAnOrderStopsNoTransferOfItsName(t *testing.T) {
	g := newStoppedGate()
	slow := g.openAsSaid(g.request(http.MethodPut, "/v1/transfers/{name}", "north", ""))
	_, err := slow.pass()
	require.NoError(t, err)
	g.clock += time.Minute
	g.give(t, http.MethodPut, orderPath, "north", "")
	require.True(t, slow.goesOn(""))
	g.give(t, http.MethodPut, "/v1/transfers/{name}/position", "north", "")
	require.False(t, slow.goesOn(""))
}

func TestATicketIsLateIfALaterOrderMayHaveBeenForgotten(t *testing.T) {
	g := newStoppedGate()
	old := g.request(http.MethodDelete, "/v1/zones/{name}/hold", "F1", "id=crew")
	g.give(t, http.MethodPut, "/v1/zones/{name}/hold", "F1", "id=crew")
	for round := range 3 {
		g.clock += time.Hour
		g.manyHolds(t, round*1e6)
	}
	_, err := g.openAsSaid(old).pass()
	require.Equal(t, expired(), err)
}
