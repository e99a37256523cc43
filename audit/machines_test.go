package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/audit/replay"
	"github.com/epochrelay/epochrelay/audit/verdict"
)

// stamped is a record as text, with its time apart.
type stamped struct {
	at   time.Duration
	rest string
}

func (r *stamped) is(kind string) bool { return strings.HasPrefix(r.rest, `"k":"`+kind+`"`) }

// testMachines makes a simulated history look like one from machines whose clocks disagree.
func testMachines(t *testing.T, dir, stream string) {
	path := filepath.Join(dir, "history", "header.json")
	header, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(`{"machines":[{"error_ns":5000000}],`+string(header[1:])), 0o600))
	run, err := replay.Open(dir)
	require.NoError(t, err)
	judge := func(forge func(*stamped)) *verdict.Sheet {
		sheet := new(verdict.Sheet)
		require.NoError(t, run.Stream(0, strings.NewReader(restamp(t, stream, forge)), sheet))
		replay.Conclude(sheet)
		return sheet
	}

	early := judge(func(r *stamped) {
		if r.is("saved") {
			r.at -= 6 * time.Millisecond
		}
	})
	require.Empty(t, early.Failed(), "acknowledgements seem to come before their epochs, within the clocks' error")
	require.Less(t, slices.Max(early.Samples("ms to follow a change, calm zones")), 100.0, "a move does not last until the next record")

	require.Subset(t, judge(func(r *stamped) {
		if r.is("saved") {
			r.at -= 40 * time.Millisecond
		} else if r.is("active") {
			r.at += 500 * time.Millisecond
		}
	}).Failed(), []string{"P2 acknowledged", "P4 500 ms"})

	// A history may end before the audit would give up on a move.
	short := judge(func(r *stamped) {
		if r.is("end") {
			r.at = 10 * time.Second
		} else if r.is("adopted") && r.at > 8*time.Second {
			r.rest = `"k":"load"}` + "\n"
		}
	})
	require.Greater(t, slices.Max(short.Samples("ms to follow a change, nothing left out")), 1e9)
}

// restamp edits each record, and puts them back in order of time.
func restamp(t *testing.T, stream string, edit func(*stamped)) string {
	var records []stamped
	for line := range strings.Lines(stream) {
		stamp, rest, _ := strings.Cut(strings.TrimPrefix(line, `{"t":`), ",")
		at, err := strconv.ParseInt(stamp, 10, 64)
		require.NoError(t, err, line)
		records = append(records, stamped{time.Duration(at), rest})
		edit(&records[len(records)-1])
	}
	slices.SortStableFunc(records, func(a, b stamped) int { return cmp.Compare(a.at, b.at) })
	var text strings.Builder
	for _, r := range records {
		fmt.Fprintf(&text, `{"t":%d,%s`, r.at, r.rest)
	}
	return text.String()
}
