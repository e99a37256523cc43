# The console in a fire season

Standing orders could be given only with `ctl`, a list of 800 feeders had to be ticked by hand, and `train` had no feeder with a mode.
The options below were weighed by reading the code, and only the chosen ones were built. None was timed.

## Who reads a pasted list

A second reader in the page would sooner or later take a table differently from `ctl`, and order other feeders. So the page posts the text to `/v1/list`, which uses the same code.
In a preview the ticks follow a pasted text at once. With a button to apply it, a list could be pasted and the order still go to every feeder.

## Where the list of orders comes from

`/v1/orders` reads every zone, as `/v1/utility` does. Polling both would double that, and could put a tile and an order of different moments on one page.
Each zone's summary has its part of every order, so the page groups those. Only `unsaved` had to be added.

## A lost API

The page could call another API by itself, but each would then have to accept requests of another origin, which all refuse today. It shows links in place of that.
They carry no token, since an API on loopback has an address that may be another program's on the reader's machine.
A certificate is usually for a name that the inventory did not have, so an API has a `url`.

## Events

A larger limit on every poll would use the API's lane for exports four times a second. Asking only for those after the last would miss a doubt that is added when the API's clock is set.
So each poll still asks for 100, and the tab joins them to those that it has. It asks for all only when somebody filters or looks further back.
Two pages that do not overlap have a marked gap between them. The API itself still forgets its events when it restarts.

## Training

Of six seeds of the mixed utility with eight feeders, seeds 1 and 2 left groups for F1 and F2 to restore each other in fast trip, and the old seed 7 left none for any tie.
Seed 1 plans in 4 s of CPU, and seed 2 in 13 s. Eight groups were refused, since the relays' type has six.
At first no relay was faster than its default, so a cloud front showed nothing. `every_group` gives 16 relays a ladder, and costs none of those restorations.

## The console at ten times Larkspur

`go test ./internal/systemtest/console -run '^$' -bench Tenfold -benchtime 5x` times headless Chromium until it has painted, at 48,000 relays.
This is one run on commit 8caf647, with `GOMAXPROCS=4` on a 32-core AMD EPYC at a load average of 20 to 41, in ms.

| | Median | Longest |
|---|---|---|
| Opening the first page | 280 | 405 |
| Opening a feeder | 320 | 325 |
| From a hold to its tile | 453 | 530 |
| The preview of a mode for all 1,200 feeders | 519 | 868 |
| From that order until all of them are shown as changing | 750 | 1,797 |

The API, the plan, the links and the browser are real. The 3,600 agents are stand-ins that change a site's status and
reassign the groups at every answer. They take 12 ms to certify an order, and answer a reading at once, so the figures leave out a reading's
round trips.
