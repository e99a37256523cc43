# The console misled in small ways

Found by an independent test in a real browser.

| What it showed | Cause | Now |
|---|---|---|
| With no leader, relays "go to their defaults", though they stayed in fast trip | The text was written for leases | It says that the feeder keeps its mode |
| 24,807 s as "6 h" | Lengths were rounded down as ages are | It gives hours, minutes and seconds |
| "To 23:30" taken for yesterday's, and today's date refused | An end was read as a past time | It is read from the start |
| Previews counted moves that another order prevents | Moves and rival orders were worked out apart | Such a feeder has no moves |
| An order that ended on time "does NOT stand" | Only its presence was looked at | It says that its time is up |
| One line in two time zones | The API's sentences are in UTC | Their times are shown in the browser's zone |
| An unknown feeder above the last one's page | That page was kept after any failure | It is dropped |

None of this costs anything. The tests are in `api/times_console_test.go`.

These were mended later. Their tests are in `api/accounts_console_test.go`, and `TestATrainingClusterSaysWhyItTakesNoOrderForASwitch`.

| What it showed | Cause | Now |
|---|---|---|
| A request that timed out was "not asked for", then "withdrawn" and "opened by its protection" | The node hears of a request only after the API's checks. A hand-operated switch that is refused shares its state with switchgear that has tripped | The row follows the page's own request. The alarm says that it was asked for, and got no permit |
| Training offered a transfer, and then refused it | Only the API knew | The row says so, and has no button |
| Nothing said that a feeder would outstay an order's end | An order with no id is in no list | The preview and the outcome name such feeders |
| A cancelled order "stands until" its end | The sentence took no notice of its state | It "was to stand" |
| A saved order that lost to another was NOT CONFIRMED | The heading went by the status alone | It is SAVED, BUT NOT MET |
| A hold could not be repeated until its zone was heard | The button waited for proof that the hold was lost | It is there at once |
| A half-filled order was lost on a look at a feeder | Only the form held it | The page keeps it |
