package api

import (
	"net"
	"path"
	"strconv"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
)

// Holds and lists of events can come in floods, so only some of each are served at a time. Orders for modes pass no lane.

// busy is the code of a request that found no place in its lane.
const busy reply.Code = "busy"

// laneWait is how long a request waits for a place. It also keeps a client that repeats at once from filling the API with refusals.
const laneWait = 500 * time.Millisecond

// lane gives its places to requests in their order of arrival.
type lane struct {
	what   string
	places chan struct{}
	// longest is how long a request keeps its place. One that takes longer is waiting for a dead zone or a slow client.
	longest time.Duration
}

func newLane(what string, places int, longest time.Duration) *lane {
	return &lane{what, make(chan struct{}, places), longest}
}

// enter waits for a place, and returns what gives it up.
func (l *lane) enter() (leave func(), err error) {
	select {
	case l.places <- struct{}{}:
	case <-time.After(laneWait):
		return nil, reply.Refuse(busy, "the API has too many %s to serve, so nothing was done; try again in a second", l.what)
	}
	free := sync.OnceFunc(func() { <-l.places })
	overdue := time.AfterFunc(l.longest, free)
	return func() {
		overdue.Stop()
		free()
	}, nil
}

// lanes are a server's. An export is a history, or a list of events that may be longer than a batch, and a glance is any other.
type lanes struct {
	holds, exports, glances *lane
	// clients has each one's own lane to that of holds.
	clients *sync.Map
}

func newHoldsLane() *lane { return newLane("holds", 32, 200*time.Millisecond) }

func newLanes() lanes {
	return lanes{
		holds:   newHoldsLane(),
		clients: new(sync.Map),
		exports: newLane("exports", 8, patience),
		glances: newLane("lists of events", 4, 50*time.Millisecond),
	}
}

// enter waits for a place in a request's lane, if it has one.
func (l lanes) enter(rt route, c *call) (leave func(), err error) {
	limit, _ := strconv.Atoi(c.query.Get("limit")) // a bad one is refused later
	switch kind := path.Base(rt.path); {
	case kind == "hold", kind == "abnormal":
		return l.enterHolds(c)
	case kind == "events.csv", kind == "history", kind == "history.csv", kind == "events" && limit > batch:
		return l.exports.enter()
	case kind == "totals.csv", kind == "actions", kind == "actions.csv":
		return l.exports.enter()
	case kind == "events":
		return l.glances.enter()
	}
	return func() {}, nil
}

// enterHolds has a client queue among its own requests first, so that its flood leaves others their turn.
func (l lanes) enterHolds(c *call) (leave func(), err error) {
	client, _, _ := net.SplitHostPort(c.request.RemoteAddr)
	if c.user != nil {
		client = c.user.Recorded()
	}
	stored, _ := l.clients.LoadOrStore(client, newHoldsLane())
	own, _ := stored.(*lane)
	leaveOwn, err := own.enter()
	if err != nil {
		return nil, err
	}
	leaveShared, err := l.holds.enter()
	if err != nil {
		leaveOwn()
		return nil, err
	}
	return func() { leaveShared(); leaveOwn() }, nil
}
