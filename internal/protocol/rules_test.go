package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// These tests hold the models' rules that take a whole node to show. planted/rules_test.go takes each out in turn.

var headRelay, lastRelay, solarSite = node.Relay(0, 0), node.Relay(0, 2), node.Site(0)

// usurper speaks for a node, most often the leader of a term, as a test tells it to.
type usurper struct {
	*thief
	id          node.ID
	term, epoch uint64
	// These are the last that it was sent.
	report    *wire.RelayReport
	standing  *wire.SiteReport
	permitted plan.Level
}

func (u *usurper) Receive(now node.Time, datagram []byte) {
	if m, ok := u.link.Open(now, datagram); ok {
		u.stamps[m.From] = m.Stamp
		switch body := wire.Read(&m).(type) {
		case *wire.RelayReport:
			u.report = body
		case *wire.SiteReport:
			u.standing = body
		case *wire.SiteGrant:
			u.permitted = body.Permit
		}
	}
}

// usurp silences every agent, and takes the place of one that has led.
func (w *world) usurp(id node.ID, term uint64) *usurper {
	for other, m := range w.members {
		m.cut = other.Role() == node.RoleAgent && other != id
	}
	u := &usurper{thief: w.steal(id), id: id, term: term, epoch: w.latest.Epoch}
	w.members[id].machine = u
	for _, peer := range []node.ID{headRelay, lastRelay, solarSite} {
		u.meet(peer)
	}
	return u
}

// certify returns the next epoch, with every relay on one group.
func (u *usurper) certify(group plan.Group) *node.Certificate {
	u.epoch++
	c := &node.Certificate{Epoch: u.epoch, Term: u.term, Leader: u.id.Index(), Groups: []plan.Group{group, group, group}}
	for i := range u.w.plan.Zones[0].Agents {
		c.Signatures = append(c.Signatures, node.AgentSignature{Agent: i, Signature: testKeys(node.Agent(0, i)).Sign(c.Statement(node.Digest{}, 0))})
	}
	return c
}

// grant leases a group from the relay's last stamp, and returns the group that it is then on.
func (u *usurper) grant(to node.ID, number uint64, group plan.Group, hold time.Duration) plan.Group {
	u.say(to, &wire.Grant{Term: u.term, Number: number, Group: group, Stamp: u.stamps[to], Lease: hold, Certificate: u.certify(group)})
	u.w.run(20 * tick)
	return u.w.groups()[to.Index()]
}

func (u *usurper) permit(wishNumber uint64) {
	u.w.run(10 * tick)
	u.say(solarSite, &wire.SiteGrant{Term: u.term, WishNumber: wishNumber, Permit: 2, Certificate: u.certify(3)})
	u.w.run(20 * tick)
}

// renew renews the site's promise, after which a node that has restarted writes to its equipment.
func (u *usurper) renew() {
	u.say(solarSite, &wire.SiteGrant{Term: u.term, Renew: true, Stamp: u.stamps[solarSite], Certificate: u.certify(3)})
	u.w.run(200 * tick)
}

// gives reports whether the site is giving anything.
func (w *world) gives() bool { return w.members[solarSite].inverter.Output().Connected }

// replaceLeader returns the leader and the term that are over.
func (w *world) replaceLeader(t *testing.T) (node.ID, uint64) {
	old, term := w.leader, w.latest.Term
	w.members[old].cut = true
	w.run(time.Second)
	require.Greater(t, w.latest.Term, term)
	return old, term
}

func amongAgents(d datagram) bool {
	return d.from.Role() == node.RoleAgent && d.to.Role() == node.RoleAgent
}

func TestAnOvertakenGrantIsNotObeyed(t *testing.T) {
	w := newWorld(3)
	u := w.usurp(w.leader, w.latest.Term)
	require.EqualValues(t, 2, u.grant(headRelay, 1001, 2, time.Minute))
	require.EqualValues(t, 2, u.grant(headRelay, 1000, 1, time.Minute))
}

func TestAnOvertakenReportIsNotBelieved(t *testing.T) {
	w := newWorld(3)
	var late []datagram
	w.setOutput(400)
	w.runWithout(20*tick, func(d datagram) bool {
		if d.from == headRelay && w.groups()[0] == 2 {
			late = append(late, d)
		}
		return d.from == headRelay
	})
	w.setOutput(0)
	w.run(time.Second)
	require.NotEmpty(t, late)
	require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
	w.flying = append(w.flying, late...)
	w.run(tick)
	require.EqualValues(t, 1, agent.Bounds(w.members[w.leader].machine.(*agent.Agent), 0).High)
}

func TestALateGrantStretchesNoLease(t *testing.T) {
	w := newWorld(3)
	u := w.usurp(w.leader, w.latest.Term)
	hold := w.plan.Zones[0].Relays[2].Lease
	w.run(time.Second)
	u.grant(lastRelay, 1000, 1, hold)
	w.run(hold - time.Second)
	require.EqualValues(t, 3, w.groups()[2])
}

func TestAShortGrantCutsNoLease(t *testing.T) {
	w := newWorld(3)
	u, hold := w.usurp(w.leader, w.latest.Term), w.plan.Zones[0].Relays[0].Lease
	u.grant(headRelay, 1000, 1, hold)
	u.grant(headRelay, 1001, 1, 0)
	w.run(hold - 300*tick)
	require.EqualValues(t, 1, w.groups()[0])
}

func TestARestartedPrimaryIsNotOnItsDefaultUnderAFastBackup(t *testing.T) {
	w := newWorld(3)
	u := w.usurp(w.leader, w.latest.Term)
	w.members[lastRelay].start()
	u.meet(lastRelay)
	u.grant(lastRelay, 1000, plan.Inactive, 0) // it renews nothing, but the node may now write
	for w.groups()[1] != 3 {
		require.NotEqualValues(t, 3, w.groups()[2])
		w.run(tick)
	}
}

func TestALeaderWithoutAMajorityGrantsARestartedRelayNothing(t *testing.T) {
	w := newWorld(3)
	w.setOutput(900)
	w.run(time.Second)
	last := w.members[lastRelay]
	w.flying, last.epoch = slices.DeleteFunc(w.flying, amongAgents), 0
	last.start()
	w.runWithout(250*tick, amongAgents)
	require.Zero(t, last.epoch)
	w.run(time.Second)
	require.NotZero(t, last.epoch)
}

// A remote site that restarts has no equipment to show what it promised, and believes any permit.
func TestALeaderWithoutAMajorityPermitsARestartedSiteNothing(t *testing.T) {
	w := newWorld(3)
	w.setOutput(900)
	w.run(time.Second)
	site := &usurper{thief: w.steal(solarSite)}
	w.members[solarSite].machine = site
	ask := func(lost func(datagram) bool) plan.Level {
		for range 10 {
			site.link.Send(w.now, w.leader, &wire.SiteReport{Term: w.latest.Term, Seq: 1, Wish: 1, Remaining: plan.Promise})
			w.runWithout(10*tick, lost)
		}
		return site.permitted
	}
	require.Zero(t, ask(amongAgents))
	require.EqualValues(t, 1, ask(func(datagram) bool { return false }))
}

func TestARelayObeysOnlyItsNewestLeader(t *testing.T) {
	w := newWorld(3)
	old, term := w.replaceLeader(t)
	require.EqualValues(t, 1, w.usurp(old, term).grant(headRelay, 1000, 2, time.Minute))
	require.EqualValues(t, 2, w.usurp(old, w.latest.Term+1).grant(headRelay, 1001, 2, time.Minute))
}

func TestASiteObeysOnlyItsNewestLeader(t *testing.T) {
	w := newWorld(3)
	old, term := w.replaceLeader(t)
	u := w.usurp(old, term)
	w.setOutput(900)
	u.permit(0)
	require.False(t, w.gives())
	u.term = w.latest.Term + 1
	u.permit(0)
	require.True(t, w.gives())
}

func TestAFallVoidsEarlierPermits(t *testing.T) {
	w := newWorld(3)
	u := w.usurp(w.leader, w.latest.Term)
	for _, output := range []int{900, 0, 900} {
		w.setOutput(output)
		w.run(10 * tick)
	}
	u.permit(0)
	require.False(t, w.gives())
	u.permit(1)
	require.True(t, w.gives())
}

func TestARestartedSiteKeepsAnyPromiseOfItsLastLife(t *testing.T) {
	w := newWorld(3)
	w.members[solarSite].cut = true
	w.members[solarSite].start()
	w.setOutput(900)
	w.run(plan.Promise - 4*time.Second)
	require.False(t, w.gives())
	w.run(6 * time.Second)
	require.True(t, w.gives())

	// With no inverter, nothing but the node keeps that promise.
	m, spec := w.members[solarSite], site.SpecOf(w.plan, solarSite.Index())
	spec.Remote = true
	remote := site.New(w.now, m.config(), spec)
	remote.Set(w.now, plan.Status{Connected: true, Output: 900})
	m.machine, m.due = remote, 0
	w.run(plan.Promise - time.Second)
	require.Zero(t, site.LimitOf(remote))
	w.run(2 * time.Second)
	require.Positive(t, site.LimitOf(remote))
}

func TestASiteWaitsForEveryZone(t *testing.T) {
	w := newWorld(3)
	w.plan.Zones, w.plan.Sites[0].Zones = append(w.plan.Zones, &plan.Zone{Index: 1, Agents: 3}), []int{0, 1}
	w.members[solarSite].start()
	w.setOutput(400)
	w.run(time.Second)
	require.Equal(t, []plan.Group{2, 2, 2}, w.groups())
	require.False(t, w.gives())
}

func TestARestartedSiteKeepsThePermitThatItIsUsing(t *testing.T) {
	w := newWorld(3)
	w.setOutput(400)
	w.run(time.Second)
	u := w.usurp(w.leader, w.latest.Term)
	w.members[solarSite].start()
	w.run(200 * tick)
	for range 3 { // it reads its inverter only once it has heard a leader
		u.renew()
	}
	require.True(t, w.gives())
}
