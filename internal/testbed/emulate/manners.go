package emulate

import (
	"maps"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/mms"
)

// manners are how a device's ports behave, apart from its model. An empty word means as a sound one does.
type manners struct {
	// quality is that of its start signal, which then reads off, or "lost" for its group, which then stays as it was.
	quality string
	// service is what it says of itself.
	service string
	// controls is their model, and arming how soon after it was armed a write must come, if at all.
	controls string
	arming   time.Duration
	// hold keeps each write on its way for so long, as a converter may, and answerAfter its answer.
	hold, answerAfter time.Duration
	converter         string
	// reports is what is wrong with MMS reports, blocks with its setting groups, and outstation with DNP3.
	reports, blocks, outstation string
	// lag is how long anything that it sends takes to arrive.
	lag time.Duration
	// events is the time between changes of a point that bears on nothing.
	events time.Duration
	// holdEvents is how long it keeps a DNP3 event before it sends that unasked.
	holdEvents time.Duration
	// connections says what a second connection does to the first.
	connections string
	// busy is for how many more reads it refuses one, or below 0 for all.
	busy int
}

var controlModels = map[string]mms.ControlModel{
	"": mms.Direct, "direct": mms.Direct, "select": mms.Selected, "enhanced": mms.DirectEnhanced, "select-enhanced": mms.SelectedEnhanced,
}

// behave changes the manners of every port.
func (b *served[M]) behave(change func(*manners)) {
	for _, front := range b.fronts {
		front.mutex.Lock()
		change(&front.manners)
		front.mutex.Unlock()
		front.Report()
	}
}

// withManners adds the knobs of a device's ports. Those that a client learns as it connects cut its connection.
func (b *served[M]) withManners(knobs Knobs) Knobs {
	word := func(field func(*manners) *string, reconnects bool, words ...string) func(string) error {
		return choice(func(word string) {
			if word == "sound" {
				word = ""
			}
			if b.behave(func(m *manners) { *field(m) = word }); reconnects {
				b.drop(0)
			}
		}, append([]string{"sound"}, words...)...)
	}
	length := func(field func(*manners) *time.Duration) func(string) error {
		return lasting(func(length time.Duration) { b.behave(func(m *manners) { *field(m) = length }) })
	}
	maps.Copy(knobs, Knobs{
		// Marks its start signal `invalid`, `old`, `substituted` or `chattering`, and that reads off. With `lost` it marks its group, which
		// stays as it was.
		"quality": word(func(m *manners) *string { return &m.quality }, false, "invalid", "old", "substituted", "chattering", "lost"),
		// Sets `Beh` to `off` or `blocked`. On DNP3 those are device trouble and a corrupt configuration.
		"service": word(func(m *manners) *string { return &m.service }, false, "off", "blocked"),
		// Sets the MMS control model: `direct`, `select`, `enhanced` or `select-enhanced`. With `direct`, DNP3 knows no select.
		"controls": word(func(m *manners) *string { return &m.controls }, true, "direct", "select", "enhanced", "select-enhanced"),
		// Answers from a cache (`stores`), or on Modbus hands each reply to the next request (`behind`). With `polls` it answers
		// reads from a cache that it refreshes every 2 s, or with `polls-often` every 200 ms. With `retries` it passes a write on, and answers that its repeat was refused.
		"converter": word(func(m *manners) *string { return &m.converter }, false, "stores", "behind", "polls", "polls-often", "retries"),
		// On MMS, holds reports for 1 s (`late`), has `ActSG` as the data set's group (`actsg`), reports to any client (`unasked`), has no
		// `q` in the data set (`no-quality`), or no trigger for one (`no-trigger`).
		"reporting": word(func(m *manners) *string { return &m.reports }, true, "late", "actsg", "unasked", "no-quality", "no-trigger"),
		// With `apart`, gives `EMULATOROTHER` groups of its own.
		"blocks": word(func(m *manners) *string { return &m.blocks }, true, "apart"),
		// On DNP3, never clears its restart indication (`keeps-restart`), answers a repeated number from its cache (`repeats-answers`),
		// sends each frame twice (`repeats-frames`), or leaves out a counter's flags unless asked (`unflagged`) or always (`never-flagged`).
		// With `refuses-flags` it turns down a read that asks for them. With `defers-reads` it answers none while an event awaits its confirmation.
		"outstation": word(func(m *manners) *string { return &m.outstation }, true,
			"keeps-restart", "repeats-answers", "repeats-frames", "unflagged", "never-flagged", "refuses-flags", "defers-reads"),
		// Keeps only one connection at a time: the `newest`, or the `oldest`.
		"connections": word(func(m *manners) *string { return &m.connections }, false, "newest", "oldest"),
		// Keeps each DNP3 event for a time, unless it is read.
		"hold-events": length(func(m *manners) *time.Duration { return &m.holdEvents }),
		// Refuses a write unless it was armed within a time. Without this, a relay that has once been armed allows its W.
		"arming": length(func(m *manners) *time.Duration { return &m.arming }),
		// Holds up each write for a time.
		"hold": length(func(m *manners) *time.Duration { return &m.hold }),
		// Holds up the answer to each write for a time.
		"answer-after": length(func(m *manners) *time.Duration { return &m.answerAfter }),
		// Holds up all that it sends for a time.
		"lag": length(func(m *manners) *time.Duration { return &m.lag }),
		// Changes a point that bears on nothing, at an interval.
		"events": length(func(m *manners) *time.Duration { return &m.events }),
		// Refuses reads: `once`, `on` or `off`.
		"busy": choice(func(word string) {
			b.behave(func(m *manners) { m.busy = map[string]int{"once": 1, "on": -1}[word] })
		}, "once", "on", "off"),
	})
	return knobs
}

func (c *client) manners() manners {
	c.front.mutex.Lock()
	defer c.front.mutex.Unlock()
	return c.front.manners
}

// busy reports whether to turn a read down.
func (c *client) busy() bool {
	c.front.mutex.Lock()
	defer c.front.mutex.Unlock()
	m := &c.front.manners
	if m.busy > 0 {
		m.busy--
		return true
	}
	return m.busy < 0
}

// stir changes the point that bears on nothing, if it should go on changing.
func (c *client) stir() {
	every := c.manners().events
	if every == 0 || time.Now().Before(c.stirAt) {
		return
	}
	c.noise, c.stirAt = 1-c.noise, time.Now().Add(every)
	time.AfterFunc(every, c.wake)
}

// sendLater keeps what is sent in order. Its caller's protocol sends one thing at a time.
func (c *client) sendLater(b []byte, lag time.Duration) {
	before, done := c.delivered, make(chan struct{})
	c.delivered = done
	time.AfterFunc(lag, func() {
		defer close(done)
		if before != nil {
			<-before
		}
		_, _ = c.ReadWriter.Write(b) // the next read fails too
	})
}
