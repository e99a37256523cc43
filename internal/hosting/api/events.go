package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
)

const (
	defaultEvents = 100
	// heartbeat is the longest that a stream stays quiet, and gather how long it lets events pile up.
	heartbeat, gather = 5 * time.Second, 20 * time.Millisecond
)

func whole(name, text string) (int64, error) {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil || n < 0 {
		return 0, control.Refuse(badRequest, "%s must be a whole number, 0 or more", name)
	}
	return n, nil
}

func (s *Server) filter(c *call) (f control.Filter, err error) {
	if c.query.Has("zone") {
		zone, err := s.Desk.FindZone(c.query.Get("zone"))
		if err != nil {
			return f, err
		}
		f.Zone = &zone
	}
	if f.Notable, err = strconv.ParseBool(cmp.Or(c.query.Get("notable"), "false")); err != nil {
		return f, control.Refuse(badRequest, "notable must be true or false")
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
	page, _ := s.Desk.Events.Read(f)
	if over := int64(len(page.Events)) - limit; over > 0 {
		page.Events, page.Gap = page.Events[over:], f.After > 0
	}
	return page, nil
}

// stream sends server-sent events, for as long as the client keeps up and its token is good.
func (s *Server) stream(c *call) (any, error) {
	f, err := s.filter(c)
	if err != nil {
		return nil, err
	}
	if f.After == 0 {
		page, _ := s.Desk.Events.Read(f)
		f.After = page.Last
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/event-stream")
		out, beat := http.NewResponseController(w), time.NewTicker(heartbeat)
		defer beat.Stop()
		for s.credentials.Load().accessOf(r) >= Read {
			page, grown := s.Desk.Events.Read(f)
			_ = out.SetWriteDeadline(time.Now().Add(heartbeat + patience))
			if f.After = page.Last; page.Gap {
				fmt.Fprint(w, "event: gap\ndata: {\"kind\":\"gap\",\"text\":\"some events were missed\"}\n\n")
			}
			for _, e := range page.Events {
				data, _ := json.Marshal(e) // text and numbers cannot fail
				fmt.Fprintf(w, "id: %d\ndata: %s\n\n", e.ID, data)
			}
			if out.Flush() != nil {
				return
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
