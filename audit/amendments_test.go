package main

import (
	"slices"
	"testing"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/live"
)

// timedAmendments are the checks of an amendment that a busy machine can break. The whole audit judges them.
var timedAmendments = []string{"others run on", "service resumes"}

func testAmendments(t *testing.T, b *bench) {
	p, good := playShort(t, b, live.Amendments, slices.Concat(timed, timedAmendments))
	type entries = []diary.Entry
	begun := slices.IndexFunc(good, func(e diary.Entry) bool { return e.Kind == diary.Rollout })
	rollout, finished := diary.Entry{Kind: diary.Rollout, Body: good[begun].Body}, diary.Entry{Kind: diary.Finished}
	var loads entries
	for _, e := range good[begun:slices.IndexFunc(good, func(e diary.Entry) bool { return e.Kind == diary.Amended })] {
		if e.T = 0; e.Kind == diary.Load {
			loads = append(loads, e)
		}
	}
	backwards := slices.Clone(loads)
	slices.Reverse(backwards)
	leased := func(node string) diary.Entry { return diary.Entry{Kind: diary.Group, Node: node, Value: 1} }
	endings := map[string]entries{
		"others run on: lapse":       {rollout, {Kind: diary.Lapse, Node: "r3.0"}},
		"others run on: idle":        {rollout, finished},
		"rollout on defaults":        {rollout, loads[0], leased("r2.0")},
		"rollout margin":             append(entries{rollout}, backwards...),
		"rollout finished":           {rollout, {Kind: diary.Amended}, leased("r3.0"), {Kind: diary.Settled}},
		"commissioned: old pass":     slices.Concat(entries{rollout}, loads, entries{{Kind: diary.Amended}, leased(loads[0].Node)}),
		"P1 table: other substation": {rollout, loads[0], {Kind: diary.Group, Node: "r3.0", Value: 9}},
	}
	withOutcomes(endings, "amend lists", "others left alone", "amendment finished", "missteps refused")
	requireForgeriesFail(t, p, good[:begun], endings, diary.AmendmentChecks)
}
