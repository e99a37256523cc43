# The ways in for an order

## The question

The benchmark gives its orders from a bare operator's node. Users give theirs through the API, `ctl` or SCADA. What do those add?

## Method

`bench/orders -ways -feeders 1201 -yards 4 -rounds 2 -rest 1s -master PROGRAM` gives the same orders through each way in turn, on one deployment of real processes.
The emulators' logs say when the last relay moved. The master puts 100 controls in a request. Everything shared four cores of a crowded machine, so the long orders measure those cores.
Each figure is the median of four orders, in ms, with the least and the most. Before is e676cb6e, and after is bdd10e9e.

| | Last move, before | After | Answer, before | After |
|---|---|---|---|---|
| Direct, 4 feeders | 33 (23–49) | 23 (20–27) | 7 (3–17) | 2 (2–2) |
| API | 28 (24–53) | 25 (25–29) | 38 (35–95) | 37 (36–41) |
| `ctl` | 38 (29–38) | 35 (29–37) | 44 (43–52) | 42 (40–42) |
| SCADA | 33 (24–36) | 24 (23–26) | **45** (37–46) | **5** (4–7) |
| Direct, 1,200 feeders | 1,898 (1,459–2,075) | 1,837 (1,673–2,309) | 1,377 | 598 |
| API | 1,737 (1,254–1,944) | 1,698 (1,483–1,763) | 1,844 | 1,880 |
| `ctl` | 1,600 (1,425–1,721) | 1,854 (1,490–2,110) | 1,782 | 1,932 |
| SCADA | 1,675 (1,634–1,731) | 1,706 (1,278–1,983) | 1,576 | 1,226 |

## What it showed

No way in makes relays move much later. The API adds about 2 ms, and `ctl` some 5 to 10 ms more, in which its process starts. With 1,200 feeders the ways cannot be told apart.
The API and `ctl` answer once the relays have been read back, as they should. The direct way answers once the log has the order.

**The worst gap was SCADA's answer.** It is meant to come once the log has the order too. But the outstation could only ask the API to wait for the relays, and gave it 50 ms.
A master sends one request at a time, so with one control in each it would pay that for every feeder: a minute for 1,200 slow ones. That is a sum, and was not run.
`PUT /v1/mode` now takes `logged`, which waits only for the logs.

A shorter first wait would have needed no new parameter. But each wait that ends too soon repeats the whole order, and on a slow link all of them would.
