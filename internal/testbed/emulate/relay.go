package emulate

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// Access calls its argument with a relay that is up to date, and that nothing else is using.
type Access func(func(*model.Relay))

// panel is a model as its points show it.
type panel interface {
	Read() device.Reading
	Announced() device.Reading
	Write(device.Op, plan.Group) device.Outcome
	Failures() model.Failures
	Up() bool
	Boots() int
	groups() int
	// wasLeased is its latch, and armedFor how long after it was armed it takes a write, or 0 for ever.
	wasLeased() bool
	armedFor() time.Duration
}

type relayPanel struct{ *model.Relay }

func (r relayPanel) groups() int { return len(r.Spec().Groups) }

func (r relayPanel) wasLeased() bool { return r.WasLeased() }

func (r relayPanel) armedFor() time.Duration { return r.Spec().SelectTimeout() }

func (access Access) panel(use func(panel)) { access(func(r *model.Relay) { use(relayPanel{r}) }) }

// RelayFront is a protocol's port on a modelled relay, or on switchgear that has a relay's points.
type RelayFront struct {
	*Port
	protocol gateway.Protocol
	access   func(func(panel))
	password string
	// restarted is DNP3's indication, and boots the relay's count when that was last set.
	restarted atomic.Bool
	// lastAnswer is what a terminal server's outstation remembers between connections.
	lastAnswer atomic.Pointer[[]byte]
	// armed is when its bit was last pulsed. Unlike a select, that holds for every connection.
	armed atomic.Int64

	mutex   sync.Mutex
	manners manners
	boots   int
	clients map[*client]struct{}
}

// ServeRelay serves a relay until Close. It does not call access itself.
func ServeRelay(protocol gateway.Protocol, address string, access Access) (*RelayFront, error) {
	return serveRelay(host.Linux{}, protocol, address, "", access.panel)
}

func serveRelay(world host.World, protocol gateway.Protocol, address, password string, access func(func(panel))) (_ *RelayFront, err error) {
	f := &RelayFront{protocol: protocol, access: access, password: password, clients: map[*client]struct{}{}}
	f.restarted.Store(true)
	speak := map[gateway.Protocol]func(*client) error{gateway.MMS: (*client).serveMMS, gateway.Modbus: (*client).serveModbus, gateway.DNP3: (*client).serveDNP3}[protocol]
	if speak == nil {
		return nil, fmt.Errorf("a relay does not speak %q", protocol)
	}
	f.Port, err = Listen(world, address, func(stream io.ReadWriter) error { return f.serve(stream, speak) })
	return f, err
}

// Device is how a gateway reaches the relay.
func (f *RelayFront) Device() gateway.Device {
	d := map[gateway.Protocol]func() gateway.Device{gateway.MMS: mmsProfile, gateway.Modbus: modbusProfile, gateway.DNP3: dnp3Profile}[f.protocol]()
	d.Protocol, d.Address, d.Password = f.protocol, f.Address(), f.password
	return d
}

// Report passes on a report of the relay's. It neither blocks nor uses the relay.
func (f *RelayFront) Report() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for c := range f.clients {
		c.wake()
	}
}

func (c *client) wake() {
	select {
	case c.changes <- struct{}{}:
	default:
	}
}

func (f *RelayFront) serve(stream io.ReadWriter, speak func(*client) error) error {
	c := &client{ReadWriter: stream, front: f, changes: make(chan struct{}, 1)}
	f.access(func(r panel) { c.boots, c.groups, c.armedFor, c.cut = r.Boots(), r.groups(), r.armedFor(), !r.Up() })
	if c.cut {
		return errDown
	}
	f.mutex.Lock()
	if f.manners.connections == "oldest" && len(f.clients) > 0 {
		f.mutex.Unlock()
		return errTaken
	}
	for other := range f.clients {
		if closer, closes := other.ReadWriter.(io.Closer); closes && f.manners.connections == "newest" {
			_ = closer.Close() // its protocol then ends
		}
	}
	if c.boots > f.boots {
		f.boots = c.boots
		f.restarted.Store(true)
	}
	f.clients[c] = struct{}{}
	f.mutex.Unlock()
	defer func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		delete(f.clients, c)
	}()
	c.refresh()
	return speak(c)
}

var (
	errDown  = errors.New("the relay is down, or has been")
	errTaken = errors.New("the relay has a connection already")
)

// client is one connection to a relay.
type client struct {
	io.ReadWriter
	front         *RelayFront
	changes       chan struct{}
	boots, groups int
	armedFor      time.Duration

	shown device.Reading
	// announced is the group in ActSG. scans counts its looks at the relay, and so is a point that must change.
	announced plan.Group
	scans     int64
	scanned   time.Time
	wasLeased bool
	// noise bears on nothing, and next changes at stirAt.
	noise           int64
	stirAt, armedAt time.Time
	// delivered is closed once the last that was sent with a lag has arrived.
	delivered chan struct{}
	// late is a reply that a converter will hand to the next request.
	late []uint16
	// written is the last selection. As on some real relays, it is what that point reads back.
	written int64
	// A connection that is mute sends nothing more, and one that is cut ends. Neither reaches the relay.
	mute, cut bool
}

// Write may be called from a protocol's second goroutine, so it holds the front's lock.
func (c *client) Write(b []byte) (int, error) {
	c.front.mutex.Lock()
	mute, cut, m := c.mute, c.cut, c.front.manners
	c.front.mutex.Unlock()
	switch {
	case cut:
		return 0, errDown
	case mute:
		return len(b), nil
	case m.lag > 0:
		c.sendLater(bytes.Clone(b), m.lag)
		return len(b), nil
	case m.outstation == "repeats-frames" && c.front.protocol == gateway.DNP3:
		_, _ = c.ReadWriter.Write(b) // the next fails too
	}
	return c.ReadWriter.Write(b)
}

// reach uses the relay, unless it has lost power or its groups since the connection was made.
// use says whether the relay answers, and if not, whether it hangs up.
func (c *client) reach(use func(panel) (mute, cut bool)) {
	mute, cut := c.mute, c.cut
	c.front.access(func(r panel) {
		if cut = cut || r.Boots() != c.boots || r.groups() != c.groups; !mute && !cut {
			mute, cut = use(r)
		}
	})
	c.front.mutex.Lock()
	defer c.front.mutex.Unlock()
	c.mute, c.cut = mute, cut
}

const converterPoll = 2 * time.Second

// answersFromStore reports whether a converter serves what it read at a time.
func answersFromStore(converter string, read time.Time) bool {
	keeps := map[string]time.Duration{"polls": converterPoll, "polls-often": converterPoll / 10}[converter]
	return converter == "stores" || time.Since(read) < keeps
}

// refresh sets shown. A connection from before a restart is ended, as the relay's reset would end it.
func (c *client) refresh() {
	c.stir()
	m := c.manners()
	if c.scans > 0 && answersFromStore(m.converter, c.scanned) {
		return
	}
	c.reach(func(r panel) (bool, bool) {
		last := c.shown.Group
		c.shown, c.announced, c.scans = r.Read(), r.Announced().Group, c.scans+1
		c.scanned, c.wasLeased = time.Now(), r.wasLeased()
		if m.quality == "lost" && last != plan.Inactive {
			c.shown.Group = last
		} else if m.quality != "" {
			c.shown.PickedUp = false
		}
		return false, false
	})
	if closer, closes := c.ReadWriter.(io.Closer); closes && c.cut {
		_ = closer.Close()
	}
}

// Why a write does not succeed.
var (
	errRange   = errors.New("no such group")
	errBlocked = errors.New("blocked")
	errHedged  = errors.New("it may or may not have been done")
)

func (c *client) write(op device.Op, group plan.Group) (err error) {
	m := c.manners()
	time.Sleep(m.hold)
	defer time.Sleep(m.answerAfter)
	switch {
	case m.converter == "stores":
		return nil
	case c.fences(m):
		return errBlocked
	}
	c.reach(func(r panel) (mute, cut bool) {
		outcome := r.Write(op, group)
		if outcome == device.Refused || m.converter == "retries" {
			err = errBlocked
		} else if outcome == device.Unknown && r.Failures().Hedges() {
			err = errHedged
			return false, false
		}
		return outcome == device.Unknown, outcome == device.Unknown && r.Failures().Writes == model.WritesLate
	})
	return err
}

func (c *client) choose(group int64) error {
	if group < 1 || group > int64(c.groups) {
		return errRange
	}
	err := c.write(device.Select, plan.Group(group))
	if err == nil {
		c.written = group
	}
	return err
}

func (c *client) arm() { c.armedAt = time.Now() }

// fences reports whether a write comes too long after its arming. Unless the knob is turned, a relay that was never armed takes any.
func (c *client) fences(m manners) bool {
	armedAt := c.armedAt
	if bit := c.front.armed.Load(); bit != 0 && time.Unix(0, bit).After(armedAt) {
		armedAt = time.Unix(0, bit)
	}
	if m.arming > 0 {
		return time.Since(armedAt) > m.arming
	}
	return c.armedFor > 0 && !armedAt.IsZero() && time.Since(armedAt) > c.armedFor
}

// armOutput is beyond any group's.
const armOutput = 100

// pulse takes an output bit: 0 is the heartbeat, and each other but armOutput selects that group.
func (c *client) pulse(output int64) error {
	switch output {
	case 0:
		return c.write(device.Pulse, 0)
	case armOutput:
		c.front.armed.Store(time.Now().UnixNano())
		return nil
	}
	return c.choose(output)
}

// Input bits: pickup, local control, and then one for each group. The latch and the tag are the last, beyond any group's.
const (
	pickupBit = iota
	localBit
	firstGroupBit
	latchBit = 34
	tagBit   = 35
)

func (c *client) inputs() []int64 {
	bits := make([]int64, max(tagBit+1, firstGroupBit+c.groups))
	bits[latchBit], bits[tagBit] = int64(bit(c.wasLeased)), int64(bit(c.shown.Tagged))
	bits[pickupBit], bits[localBit] = int64(bit(c.shown.PickedUp)), int64(bit(c.shown.Local))
	for i := range c.groups {
		bits[firstGroupBit+i] = int64(bit(int(c.shown.Group) == i+1))
	}
	return bits
}
