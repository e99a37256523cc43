package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

const (
	defaultEvents = 100
	// heartbeat is the longest that a stream stays quiet, and gather how long it lets events pile up.
	heartbeat, gather = 5 * time.Second, 20 * time.Millisecond
	// A stream sends batch events at a time. eventCost is what each one uses of the time that all streams
	// share, which is some five times the processor's. Each batch costs as much as batchCost more.
	batch, batchCost, eventCost = 250, 10, 20 * time.Microsecond
)

// turns has all streams and exports share a pace, so that however many are catching up, they wait and orders do not.
type turns struct {
	mu   sync.Mutex
	free time.Time
}

// take waits until so many events may be sent.
func (t *turns) take(events int) {
	t.mu.Lock()
	wait := max(0, time.Until(t.free))
	t.free = time.Now().Add(wait + time.Duration(events+batchCost)*eventCost)
	t.mu.Unlock()
	time.Sleep(wait)
}

// takeForList waits until a list of so many events may be written. Its first batch is free, and streams get their turns between the rest.
func (t *turns) takeForList(events int) {
	for events -= batch; events > 0; events -= batch {
		t.take(min(events, batch))
	}
}

func whole(name, text string) (int64, error) {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil || n < 0 {
		return 0, reply.Refuse(badRequest, "%s must be a whole number, 0 or more", name)
	}
	return n, nil
}

func (s *Server) filter(c *call) (f picture.Filter, err error) {
	if c.query.Has("zone") {
		zone, err := s.Client.Names.FindZone(c.query.Get("zone"))
		if err != nil {
			return f, err
		}
		f.Zone = &zone
	}
	if f.Notable, err = c.flag("notable"); err != nil {
		return f, err
	}
	f.After, err = whole("after", cmp.Or(c.request.Header.Get("Last-Event-ID"), c.query.Get("after"), "0"))
	return f, err
}

func (s *Server) events(c *call) (any, error) {
	f, err := s.filter(c)
	if err != nil {
		return nil, err
	}
	limit, err := whole("limit", cmp.Or(c.query.Get("limit"), strconv.Itoa(defaultEvents)))
	if err != nil {
		return nil, err
	}
	page, _ := s.Client.Events.Read(f)
	if over := int64(len(page.Events)) - limit; over > 0 {
		page.Events, page.Gap, page.Since = page.Events[over:], f.After > 0, page.Events[over-1].At
	}
	s.turns.takeForList(len(page.Events))
	return page, nil
}

// export writes the events around a time as CSV. If some may be missing, its first row says so.
func (s *Server) export(c *call) (any, error) {
	f, err := s.filter(c)
	if err != nil {
		return nil, err
	}
	around, err := c.time("around")
	if err != nil {
		return nil, err
	}
	span, err := time.ParseDuration(cmp.Or(c.query.Get("span"), "1m"))
	if err != nil || span <= 0 {
		return nil, reply.Refuse(badRequest, "span must be a time such as 30s")
	}
	events := s.Client.Watcher.Export(c, f.Zone, around.Add(-span), around.Add(span))
	s.turns.takeForList(len(events))
	var out bytes.Buffer
	table := sheet.NewWriter(&out, "time", "zone", "kind", "relay", "site", "group", "epoch", "text", "by", "reason", "doubt")
	for _, e := range events {
		var group, epoch any = "", ""
		if e.Group != nil {
			group = *e.Group
		}
		if e.Epoch != 0 {
			epoch = fmt.Sprint("e", e.Epoch) // a spreadsheet would round a number of 16 digits
		}
		table.Row(milliseconds(e.At), e.Zone, e.Kind, e.Relay, e.Site, group, epoch, e.Text, e.By, e.Reason, e.Doubt)
	}
	err = table.Flush()
	return document("text/csv; charset=utf-8", out.Bytes()), err
}

const gapEvent = "event: gap\ndata: {\"kind\":\"gap\",\"text\":\"some events were missed\"}\n\n"

// stream sends server-sent events, for as long as the client keeps up and its token is good.
func (s *Server) stream(c *call) (any, error) {
	f, err := s.filter(c)
	if err != nil {
		return nil, err
	}
	fresh := f.After == 0
	if f.Most = batch; fresh {
		f.After = s.Client.Events.Last()
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		w.Header().Set("X-Accel-Buffering", "no") // or nginx may keep events back until its buffer is full
		out, beat := http.NewResponseController(w), time.NewTicker(heartbeat)
		defer beat.Stop()
		if fresh { // its client can then resume, though it has had no event
			fmt.Fprintf(w, "id: %d\n\n", f.After)
		}
		for s.credentials.Load().accessOf(r) >= Read {
			page, grown := s.Client.Events.Read(f)
			if len(page.Events) > 0 {
				s.turns.take(len(page.Events))
			}
			_ = out.SetWriteDeadline(time.Now().Add(heartbeat + patience))
			if f.After = page.Last; page.Gap {
				fmt.Fprint(w, gapEvent)
			}
			for _, e := range page.Events {
				data, err := json.Marshal(e)
				if err != nil {
					s.log.Error("an event cannot be written", "id", e.ID, "error", err)
					fmt.Fprint(w, gapEvent)
					continue
				}
				fmt.Fprintf(w, "id: %d\ndata: %s\n\n", e.ID, data)
			}
			if out.Flush() != nil {
				return
			}
			if len(page.Events) == batch && r.Context().Err() == nil {
				continue
			}
			select {
			case <-grown:
				time.Sleep(gather)
			case <-beat.C:
				fmt.Fprint(w, ":\n\n")
			case <-r.Context().Done():
				return
			}
		}
	}), nil
}
