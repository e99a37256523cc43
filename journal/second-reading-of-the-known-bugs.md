# A second reading of the fixes for the known bugs

A reader who wrote none of it read each change to an existing test, checker, promise or limit from 0ee1347e to 542e808f. The reader's own changes, below, have had no second reading.

## What was looser than its reason

| Where | Fault | Now |
|---|---|---|
| The audit's `hold keeps fast trip` | Any request with `despite_holds` switched it off until the next hold. A person with no such right sends one every few seconds | A refused one does not count, and a forged diary shows that |
| The audit's `mode reached` | Any hold, even a site's, excused any groups | A held feeder must be in the ordered mode or in one for fire, from 10 s after the hold |
| `TestADayOfOrders` | After a failed cancelling, an order could be in any state | It must be met, or have that alarm |
| The checker's `Reclosing` | A leased relay got 10 s for any slow answer, even of 25 ms | Only for answers over 500 ms |
| The checker's `Overread` | One election excused 10 s of readings, though a new leader needs only one | It takes two. Neither rule explains the seed below, whose shrunk case had no election in those 10 s |
| `TestAPastTimeIsADateATimeOrSoLongAgo` | A new test with the same file's name had overwritten it | It is back |

The checker also excused any order that ended a fast trip as a new log found its mode. That hid a real bug, and both are mended.
A comparison of the tests' names before and after found the overwritten test. A search for lines that one commit removed and a later one brought back found no other accident.

## Promises that are weaker

| It now allows | Verdict |
|---|---|
| Four more hops before reclosing stops, over 150 ms a hop | Agreed at 2 s, where three hops alone take 6 s. At 450 ms it takes 5.2 s only because side steps are named early from a round trip of 1 s, which is a choice. The checker times none of this, so one test holds it |
| 10 s beside a slow relay with a lease | Not shown to be needed. With that excuse taken out, 4 of 900 seeds aimed at slow answers failed, and each shrank to answers of 1 s. In those the leader waits for a lease, then for a reading, and then 2.5 s for the side step. 4cca65ba never reached fast trip there |
| 37 s while a node waits out a write | Agreed. The limits and the checker had that already |
| A second for an island that has just formed | Agreed. Its controller has been promised that second |

## Wrong answers that are only stated

None of these four is impossible to fix. Each has a price, and needs a rare failure.

| Limit | What would end it |
|---|---|
| Switchgear with neither `alive` nor `direct` is believed after 30 s | Refusing it, which is now done for new switchgear. For what is deployed, the only other course leaves a section cut off |
| A pass that was revoked for a late write returns, if the disk failed and no leader heard | Testing the fence again after each restart, as is now done for the timer |
| A slow DNP3 relay that is first met in mid-boot is believed without flags | An optional key in its profile, which says that it has flags. The key that was rejected said the opposite, and so broke sound relays |
| The record loses who worked a switch | The switch's node could store the remark before it answers. The limits had left this one out, and now name it |

## What was agreed

Each test that now asserts the safe side can still fail, and those of waits also require that the wait ends. The arguments that they cannot be fixed hold.
Three are weaker than their names suggest. The tests of an old name and of twins' stamps only pin today's behaviour, and `TestASlowOutstationsFlagsCountAsSoonAsItHasBooted` no longer plays the case that it was marked for, which is the third limit above.

The split of a switch's decisions and the naming of conditions were compared with the old text, branch by branch, and change nothing. The record's tests moved whole.
Capping normal's clearing time at its proven limit can only make a fast trip harder to earn. A fast trip that is chosen by reach goes through the same proof as any other.

## Seeds that still fail

Of 1,500 more seeds aimed at slow answers, one broke `Overread`. It shrinks to answers of 1 s, 60% loss and a leader's pause. That loads a link, and moves no relay wrongly.
The shrunk case passes under its own seed, but that was luck: at 319be1bb it failed under 37 of 40 others, also in a zone that had no election. It is now a known issue, with a marked test.
Seed 19978, which has many elections and no loss, passes there, as its scenario does under 13 other seeds.
[Another](releases-in-an-open-change.md#a-visit-that-the-checker-took-for-a-choice) broke `Undone`, by a fault of the checker's.

## The 10 s beside a slow relay

The promise has 4cca65ba's words again, and the case is a known issue with a marked test. These are the times until the head of a chain of three stops reclosing, if relays with leases turn slow as the order comes:

| Answers take | 120 ms | 300 ms | 400 ms | 500 ms | 1 s |
|---|---|---|---|---|---|
| Only the last relay | 0.6 s | 1.6 s | 2.1 s | 2.6 s | 5.1 s |
| All three | 1.9 s | 4.0 s | 5.3 s | 6.3 s | 10.03 s |

So the weaker promise was not kept either. The checker allows 10 s only for answers over 500 ms, so a seed that lines these up can still fail.

## A further reading

Another reader went through the narrowed excuses above, `check/retaking.go`, the record's expectation for a kept feeder and the mended plants, and agreed with each.
`retaking` cannot tell a grant from a notice, so it also excuses a release that was still waiting. An operator had released that relay on that very group, and the later visit changed nothing.

The promise on reclosing has its old wording again, and the slow leased relay is a known issue. The checker still allows it 10 s.

## What became of these

The four stated limits were taken up: [switchgear and flags](what-a-reading-can-deny.md), [the pass](doubting-what-was-not-stored.md) and [the record's names](bug-remark-lost-with-its-api.md).
[The four hops](bug-reclosing-under-long-delay.md) now count only over 1.2 s a hop, and [the checker's 10 s](reclosing-beside-slow-leases.md) are gone.
