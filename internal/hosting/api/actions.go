package api

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/archive"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// actions answers only once every record has been read, since they are put in order of time.
func (s *Server) actions(contentType string, write func(archive.Actions) ([]byte, error)) answerer {
	return func(c *call) (any, error) {
		from, to, err := c.pastSpan()
		if err != nil {
			return nil, err
		}
		zones, err := s.recordedZones(c)
		person := strings.TrimSpace(c.query.Get("person"))
		if person == "" && c.query.Has("person") {
			return nil, reply.Refuse(badRequest, "person is empty; leave it out for everyone's actions")
		}
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var text []byte
			var failure error
			keepWaiting(w, func() {
				var all archive.Actions
				all, failure = s.Client.Archive.Actions(r.Context(), zones, from, to, person)
				if failure == nil {
					text, failure = write(all)
				}
			})
			if failure != nil {
				panic(http.ErrAbortHandler) // so that a part cannot pass for the whole
			}
			document(contentType, text)(w, r)
		}), err
	}
}

// keepWaiting sends interim answers during some long work, so that neither end gives the connection up.
func keepWaiting(w http.ResponseWriter, work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(longestWait + patience)) // the next write shows a broken connection
		select {
		case <-done:
			return
		case <-time.After(patience):
			w.WriteHeader(http.StatusContinue)
		}
	}
}

func actionsAsJSON(all archive.Actions) ([]byte, error) {
	text, err := json.Marshal(all)
	return append(text, '\n'), err
}

// actionsAsCSV has a row for each feeder of an action, and then of a doubt.
func actionsAsCSV(all archive.Actions) ([]byte, error) {
	var text bytes.Buffer
	table := sheet.NewWriter(&text, "at", "by", "did", "feeder", "to", "id", "mode", "starts", "ends", "reason", "doubt", "of")
	optional := func(at time.Time) string {
		if at.IsZero() {
			return ""
		}
		return milliseconds(at)
	}
	for _, a := range all.Actions {
		doubt := ""
		if a.Unsigned {
			doubt = "the record is not signed"
		}
		for _, feeder := range a.Feeders {
			table.Row(milliseconds(a.At), a.By, a.Did, feeder, a.To, a.ID, a.Mode, optional(a.Starts), optional(a.Ends), a.Reason, doubt, a.Of)
		}
	}
	for _, doubt := range all.Doubts {
		for _, feeder := range doubt.Feeders {
			table.Row("", "", "", feeder, "", "", "", "", "", "", "some actions may be missing: "+doubt.Text, "")
		}
	}
	err := table.Flush()
	return text.Bytes(), err
}
