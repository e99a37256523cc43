package sim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// Play simulates a timeline and checks its history as it goes. An error means that the run
// itself failed; a broken promise is in the report.
func Play(ctx context.Context, t *timeline.Timeline, options Options) (*report.Report, error) {
	r, err := newRun(t, options)
	if err != nil {
		return nil, err
	}
	header := r.header()
	checking := check.Options{Timelines: options.Dir != "", SlowRelays: options.SlowRelays, Next: t.Scenario.Operation.Next}
	if options.Quick {
		checking.Verify = func(agent node.ID, message, signature []byte) bool {
			signs := func(key history.Hash) bool {
				want := quickSignature(key, message)
				return bytes.Equal(want[:], signature)
			}
			return signs(header.Keys[agent]) || slices.ContainsFunc(header.LaterKeys[agent], signs)
		}
	}
	checker := check.New(header, t.Plan, checking)
	sinks := make([]history.Sink, len(t.Stations))
	for i := range sinks {
		sinks[i] = checker.Part(i)
	}
	if options.Dir == "" {
		err = r.play(ctx, sinks)
	} else {
		err = r.record(ctx, header, sinks)
	}
	if err != nil {
		return nil, err
	}
	verdict, err := checker.Finish()
	if err == nil && options.Dir != "" {
		err = report.Write(options.Dir, verdict)
	}
	return verdict, err
}

// record plays into the run's directory as well. A run that fails keeps its history so far.
func (r *run) record(ctx context.Context, header *history.Header, sinks []history.Sink) (err error) {
	if err := r.timeline.Save(r.Dir); err != nil {
		return err
	}
	if err := history.WriteHeader(r.Dir, header); err != nil {
		return err
	}
	var played error
	defer func() {
		if err = cmp.Or(err, ctx.Err()); err == nil && played != nil {
			err = fmt.Errorf("%w: %w", ErrCutShort, played)
		}
	}()
	for i := range sinks {
		writer, failed := history.Create(r.Dir, i)
		if failed != nil {
			return failed
		}
		defer func() { err = errors.Join(err, writer.Close()) }()
		sinks[i] = both{writer, sinks[i]}
	}
	played = r.play(ctx, sinks)
	return nil
}

// ErrCutShort wraps the failure of a run whose history so far has been written whole.
var ErrCutShort = errors.New("the run was cut short")

type both [2]history.Sink

func (b both) Add(r *history.Record) {
	b[0].Add(r)
	b[1].Add(r)
}
