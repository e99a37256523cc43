package planted_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// orderDayBugs need the API's own code, which the simulator does not run.
var orderDayBugs = map[string][]change{
	"cancelling-wins-by-a-count":   {{"wire", "joined.stand(nil) {", "joined.stand(nil) && (!n.Cancelled() || len(n.Words) < len(other.Words)) && (!other.Cancelled() || len(other.Words) < len(n.Words)) {"}},
	"cancelling-acts-twice":        takingOut("KNOWN_CANCELLING_IS_NO_WORD"),
	"end-overtakes-a-kept-order":   takingOut("GAP_PUTS_OFF_THE_END", "END_MAKES_A_LAST_CALL"),
	"order-ends-under-a-hold":      takingOut("HOLD_PUTS_OFF_THE_END", "HOLD_CALLS_THE_END_BACK"),
	"cancelling-under-lost-log":    append(takingOut("LOST_LOG_PUTS_OFF_CANCELLINGS"), change{"operator", " && !book.PutsOff(k.Note)\n\t}", "\n}"}),
	"anyone-ends-an-overdue-order": {{"../hosting/control/standing", "return ledger.MayEnd(", "return timeIsUp(k) || ledger.MayEnd("}},
}

// lateDayBugs need messages that are held up, or a mode of the utility's own.
var lateDayBugs = map[string][]change{
	"override-outlasts-its-order":   takingOut("OVERRIDE_KNOWS_ITS_ORDER"),
	"normal-follows-a-standing-one": {{"zone", "ledger.TopicOf(ask), ledger.Guarding}", "ledger.TopicOf(ask)}"}},
	"fast-trip-recloses-on-its-way": takingOut("WAY_IS_JUDGED"),
	"subjects-share-four-places":    {{"../hosting/api", "s := ss.byKey[key]", "key = subjectKey{name: string(rune(len(key.kind) % 4))}\ns := ss.byKey[key]"}},
	"briefing-ends-any-gap":         takingOut("BRIEFING_QUOTES_ITS_GAP", "LATE_BRIEFING_MAKES_A_LAST_CALL"),
}

func takingOut(names ...string) (changes []change) {
	for _, name := range names {
		i := slices.IndexFunc(rules, func(r rule) bool { return r.name == name })
		changes = append(changes, rules[i].changes...)
	}
	return changes
}

// With `-plant -search`, random days of orders must also find each way in which an earlier release ended a fast trip wrongly.
func TestDaysOfOrdersFindEachBug(t *testing.T) {
	const symptoms = "reclosing at|is lost|fast trip under lost-log|Bob has cancelled|is skipped"
	findEachBug(t, "TestADayOfOrders", orderDayBugs, symptoms)
	findEachBug(t, "TestADayOfLateWords", lateDayBugs, symptoms)
}

func findEachBug(t *testing.T, days string, bugs map[string][]change, symptoms string) {
	for name, changes := range bugs {
		t.Run(name, func(t *testing.T) {
			planted := overlay(t, changes...)
			if !*fromScratch {
				t.SkipNow()
			}
			slow(t)
			program := filepath.Join(t.TempDir(), "orders.test")
			output, err := goCommand(t, "test", planted, "-vet=off", "-c", "-o", program, "./internal/systemtest/orders")
			require.NoError(t, err, output)
			require.Regexp(t, symptoms, firstBadDay(t, program, days))
		})
	}
}

// firstBadDay returns what the first days that fail have logged. They go a few at a time, since -failfast stops no parallel test.
func firstBadDay(t *testing.T, program, days string) string {
	const few = 20
	for seed := *firstSeed; seed < *firstSeed+*mostSeeds; seed += few {
		command := exec.CommandContext(t.Context(), program, "-test.cpu=1", "-test.run=^"+days+"$", fmt.Sprint("-orders.seed=", seed), fmt.Sprint("-orders.seeds=", few))
		command.Dir = "../internal/systemtest/orders"
		if output, err := command.CombinedOutput(); err != nil {
			t.Logf("found by %s", regexp.MustCompile(`FAIL: `+days+`/\d+`).Find(output))
			return string(output)
		}
	}
	return "the search has a hole"
}
