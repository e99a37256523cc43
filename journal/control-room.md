# The API asks, and keeps nothing

## Problem

A control room needs every zone within a second, at 1,200 zones, and its API must be free to die. It must
also show a switch, which is over in about 10 ms, and refuse a second transfer on a feeder.

## Options

| Question | Option | Cost |
|---|---|---|
| How to watch | Leaders push each event | Subscriptions, resends and queues in the agent, on the switching path's thread. Costed, not built |
| | **Ask each leader for its whole view every 0.3 s** | 4,000 views a second at 1,200 zones. A loss or a restart needs no repair. Moves in between are missed |
| Showing a switch | Ask every few ms while a page is open | Still misses moves, and loads the leader |
| | **The view says when each relay moved** | One number for each relay. The console plays the order back |
| The interlock | State in the API | Lost at a restart |
| | The zones' logs | They miss a tie that was permitted because its promise ran out |
| | **Ask the other ties each time** | A dead or restarted tie's node blocks its feeders' transfers until it is told its position |
| The record | Copy it to the API | A second store to keep |
| | **Take the search to each agent in turn, twice** | Six round trips, and the same code as for local folders |
| Metrics | **Prometheus's client library** | Has the histograms. Substations' program does not link the API |
| | Write the text format | 20 lines, and the first choice |

## What was found

- A view of certified holds alone could confirm a release while an earlier, abandoned hold was still in flight.
  The view now says that holds are changing.
- A request for a transfer that had timed out could arrive after the tie had answered "not asked for". A site
  now drops an overtaken request.
- Linking in the HTTP server took a relay's process from 3.1 to 3.2 MiB, at 4 threads (`run quick-start` on the
  commits before and after, side by side), so the API stayed in the one binary.
- Rebuilding the page four times a second would swallow clicks, so the console patches the elements in place.
- The browser test first looked for text in the whole body, which holds the script's source, and so found
  whatever it looked for. It now reads only what is drawn.

## An order for 1,200 feeders

The first figure, 798 ms until all were shown, came from stand-ins that certified at once. With 12 ms for that it was 1,914 ms: 32 zones were
ordered at a time, and each sent about six whole views. Medians of three runs on an idle 32-core machine, in ms:

| | Median | Longest |
|---|---|---|
| Before | 1,914 | 2,450 |
| 120 at a time, asking only the leader and less often; an order's answer is its reading; no fixed pause between polls | 844 | 1,054 |
| Readers wait for an order's answer in place of asking; the page asks again while it draws; stand-ins on four loops | 794 | 918 |

Leaders could push the certificate and save one more view. That is a change to the agents, and was not built.
