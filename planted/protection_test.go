package planted_test

import "testing"

const picturePackage = "../hosting/control/picture"

// protectionBugs each have a feeder shown or recorded with more protection than it had.
var protectionBugs = map[string][]change{
	"unproven-tie-is-shown-as-sound":    {{picturePackage, "e := achieved.Evidence{Planned: z.Planned(m.In), Switching: z.Switching()}", "e := achieved.Evidence{Planned: z.Planned(m.In)}"}},
	"unproven-tie-is-recorded-as-sound": {{"../hosting/record", "Declared: c.Abnormal, Uncovered: c.Uncovered}", "Declared: c.Abnormal}"}},
	"moving-relay-is-counted-on":        {{picturePackage, "case !z.AtRest() && !heard.Settled && !heard.Local:", "case false:"}},
	"supplier-does-not-count":           {{picturePackage, "append(w.Suppliers(z), z)", "[]*Zone{z}"}},
	"sections-ignore-the-tie":           {{picturePackage, "z.View == nil || len(z.MayBeAway()) == 0", "true"}},
	"history-hides-a-late-order":        {{"../hosting/record/query", "p.addUnfollowed(owedIn(facts))", "p.addUnfollowed(nil)"}},
	"history-hides-a-missed-order":      {{"../hosting/control/standing", "tell(z, missedOrder(k.Note))", ""}},
}

// With `-plant -search`, random days must find each.
func TestDaysOfProtectionFindEachBug(t *testing.T) {
	findEachBug(t, "TestADayOfProtection", protectionBugs, "wrongly shown as protected|lines are left out|the history wrongly|the history hides")
}
