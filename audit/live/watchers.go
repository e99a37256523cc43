package live

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
)

// This file has the clients that only watch, with the reading token or none.

func (c *cluster) monitor(ctx context.Context) {
	for round := 0; sleep(ctx, 250*time.Millisecond); round++ {
		c.request(diary.Entry{Op: "healthz", Path: "GET /../healthz"}, "", "Authorization", "")
		c.request(diary.Entry{Op: "readyz", Path: "GET /../readyz"}, "", "Authorization", "")
		if round%40 == 4 {
			c.request(diary.Entry{Op: "alerts", Path: "GET /../alerts.yaml"}, "", "Authorization", "")
		}
		c.request(diary.Entry{Op: "metrics", Path: "GET /../metrics"}, "", "Authorization", c.token("read"))
	}
}

// lister pages through all events.
func (c *cluster) lister(ctx context.Context) {
	for last := int64(0); sleep(ctx, 300*time.Millisecond); {
		call := diary.Entry{Op: "events", Path: fmt.Sprint("GET /events?limit=20000&after=", last)}
		if answer := c.request(call, "", "Authorization", c.token("read")); answer != nil {
			last = answer.Last
		}
	}
}

// streamer keeps dropping the stream, and resuming it a little later.
func (c *cluster) streamer(ctx context.Context) {
	d := c.dice("streamer")
	for last := ""; sleep(ctx, d.below(time.Second)); {
		ctx, drop := context.WithTimeout(ctx, d.below(4*time.Second))
		c.stream(ctx, &last)
		drop()
	}
}

// stream leaves unread what is still on its way when the API starts again, since the diary would take it for the new life's.
func (c *cluster) stream(ctx context.Context, last *string) {
	var life int
	c.do(func() { life = c.apiLives })
	request, err := c.newRequest(ctx, 0, "GET /events/stream", "", "Authorization", c.token("read"))
	if err != nil {
		return
	}
	request.Header.Set("Last-Event-ID", *last)
	response, err := c.client.Do(request)
	if err != nil {
		return
	}
	defer func() { _ = response.Body.Close() }()
	id := *last
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if text, ok := bytes.CutPrefix(lines.Bytes(), []byte("id: ")); ok {
			id = string(text)
		} else if data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); ok && json.Valid(data) {
			c.do(func() {
				if c.apiLives == life {
					*last = id
					c.write(diary.Entry{Kind: diary.Event, Body: data})
				}
			})
		}
	}
}
