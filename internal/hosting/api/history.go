package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/archive"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
)

// report is a history that is sent while it is read, since a season's may be too long to hold.
type report struct {
	from, to time.Time
	feeders  iter.Seq[archive.FeederHistory]
}

func (s *Server) history(contentType string, write func(report, io.Writer) error) answerer {
	return func(c *call) (any, error) {
		from, to, err := c.pastSpan()
		if err != nil {
			return nil, err
		}
		zones, err := s.recordedZones(c)
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", contentType)
			feeders := s.paced(s.Client.Archive.Histories(r.Context(), zones, from, to), http.NewResponseController(w))
			if write(report{from, to, feeders}, w) != nil || r.Context().Err() != nil {
				panic(http.ErrAbortHandler) // so that a part cannot pass for the whole
			}
		}), err
	}
}

// recordedZones has those of the feeders that a request names in its query or its body, or else all. Some may have been removed.
func (s *Server) recordedZones(c *call) (zones []int, err error) {
	body := Feeders{Zones: c.query["zone"]}
	if len(c.body) > 0 {
		err = c.decode(&body)
	}
	switch {
	case err != nil:
		return nil, err
	case len(c.body) > 0 && len(body.Zones) == 0:
		return nil, reply.Refuse(badRequest, "zones is empty; send no body for every feeder")
	case body.Zones == nil:
		return s.Client.Watcher.EveryZone(), nil
	}
	listed := map[string]bool{}
	for _, name := range body.Zones {
		if listed[name] {
			continue
		}
		named, err := s.Client.Watcher.FindEveryZone(name)
		if err != nil {
			return nil, err
		}
		zones, listed[name] = append(zones, named...), true
	}
	return zones, nil
}

// pastSpan ends no later than now.
func (c *call) pastSpan() (from, to time.Time, err error) {
	now := time.Now()
	from, err = c.time("from")
	to = now
	if err == nil && c.query.Has("to") {
		to, err = c.time("to")
	}
	if to.After(now) {
		to = now
	}
	from, to = from.UTC().Truncate(time.Millisecond), to.UTC().Truncate(time.Millisecond)
	if err == nil && (!from.Before(to) || from.Unix() < 0) {
		err = reply.Refuse(badRequest, "from must lie between 1970 and now, which is %s, and before to", milliseconds(now))
	}
	return from, to, err
}

// paced counts each period as an event, and gives the client time for each feeder.
func (s *Server) paced(feeders iter.Seq[archive.FeederHistory], out *http.ResponseController) iter.Seq[archive.FeederHistory] {
	return func(yield func(archive.FeederHistory) bool) {
		for feeder := range feeders {
			for periods := range slices.Chunk(feeder.Periods, batch) {
				s.turns.take(len(periods))
			}
			_ = out.SetWriteDeadline(time.Now().Add(longestWait + patience)) // the next write shows a broken connection
			if !yield(feeder) {
				return
			}
			_ = out.Flush()
		}
	}
}

// asJSON gives each period a line.
func (r report) asJSON(out io.Writer) error {
	text := fmt.Appendf(nil, `{"from": %q, "to": %q, "feeders": [`, milliseconds(r.from), milliseconds(r.to))
	var unwritten error
	add := func(before string, value any) {
		encoded, err := json.Marshal(value)
		text, unwritten = append(append(text, before...), encoded...), cmp.Or(unwritten, err)
	}
	between := ""
	for feeder := range r.feeders {
		add(between+"\n"+`  {"feeder": `, feeder.Feeder)
		if len(feeder.Unread) > 0 {
			add(`, "unread": `, feeder.Unread)
		}
		between = `, "periods": [`
		for i := range feeder.Periods { // there is always one
			add(between+"\n    ", &feeder.Periods[i])
			between = ","
		}
		if unwritten != nil {
			return unwritten
		}
		if _, err := out.Write(append(text, "\n  ]}"...)); err != nil {
			return err
		}
		text = text[:0]
	}
	_, err := out.Write(append(text, "\n]}\n"...))
	return err
}

func (r report) asCSV(out io.Writer) error {
	table := sheet.NewWriter(out, "feeder", "from", "to", "seconds", "ordered", "achieved", "order", "by", "reason", "cancelled_by", "relays", "exceptions", "doubt")
	for feeder := range r.feeders {
		for _, p := range feeder.Periods {
			table.Row(feeder.Feeder, milliseconds(p.From), milliseconds(p.To), float64(p.To.Sub(p.From).Milliseconds())/1000, p.Ordered, p.Achieved,
				cell(p.Orders, func(o record.Order) string { return o.ID }),
				cell(p.Orders, func(o record.Order) string { return o.Given.By }),
				cell(p.Orders, func(o record.Order) string { return o.Given.Reason }),
				cell(p.Orders, func(o record.Order) string { return o.Cancelled.By }),
				cell(p.Exceptions, func(s achieved.Shortfall) string { return s.Relay }),
				cell(p.Exceptions, func(s achieved.Shortfall) string { return string(s.Code) + ": " + s.Text }), p.Doubt)
		}
		if err := table.Flush(); err != nil {
			return err
		}
	}
	return table.Flush()
}

// cell has a part for each item, so that the parts of neighbouring cells go together. It is empty if they all are.
func cell[T any](items []T, part func(T) string) string {
	parts := make([]string, len(items))
	for i, item := range items {
		parts[i] = part(item)
	}
	if strings.Join(parts, "") == "" {
		return ""
	}
	return strings.Join(parts, " | ")
}

func milliseconds(at time.Time) string { return at.UTC().Format("2006-01-02T15:04:05.000Z") }
