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
