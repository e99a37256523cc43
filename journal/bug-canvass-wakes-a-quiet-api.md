# A canvass woke a quiet API, and the leader made way for it

Found by tracing why `run quick-start` sent 9% more datagrams than at eb9f02d. In `sim`, whose agents know no API, it sent 0.3% more. On real processes it also had two more elections, 2 s after some relays were cut off.

[An earlier fix](bug-leader-makes-way-for-a-stopped-api.md), f4118a3, has followers ask each API during a canvass. The leader did not ask. Silent relays bring a canvass, so an API that speaks only when asked then seemed to reach the followers alone.
The test bed's operator is such an API. A deployed one asks each leader every 300 ms.

The leader now asks too, which costs a canvass up to six small datagrams for each API, or more if it is drawn out.

| Commit | Datagrams in a run | Elections |
|---|---|---|
| eb9f02d | 53,030; 53,260 | 4 |
| f706104 | 57,460; 57,395 | 6 |
| With this fix | 53,355; 53,617 | 4 |

The test is `TestALeaderStaysForAnAPIThatSpeaksOnlyWhenAsked`, and the rule is in `models/heir`.
