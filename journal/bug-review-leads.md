# Three leads of a review were bugs

**Found by** an independent review of the code, which had not tried them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A reason such as `x;=1+1` runs in a spreadsheet whose separator is a semicolon | Only the start of a cell was guarded, and such a spreadsheet sees no quotes | An apostrophe also goes after a semicolon, a tab or a line break that a formula follows | `TestNamesStayTextAndComeBack` |
| In the hour that repeats when summer time ends, the console gave the group of an hour earlier | A local time was taken as the first of the two | It asks for the offset | `TestTheConsoleTakesOnlyTimesThatHaveBeen` |
| `HoldForgotten` never fired on a zone that changed its leader twice a day | Its 12 hours began again at each scrape that found no leader | The alerts with long waits look back 5 minutes | `testdata/alerts_test.yaml`, run by `TestPrometheusAcceptsTheMetricsAndRules` |

Two more suspicions were tried, and were not bugs any more. A relay that is heard but cannot hear is shown as silent (`TestARelayThatCannotHearIsShownAsSilent`).
And a lookup in four hours of churn, 234 MB, took 0.2 s for a relay that had not moved since the file began.
