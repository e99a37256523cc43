# A season's history, signed and small

## The problem

The record answered for one relay at one instant, so a lapse of a second could not be found. Its seals had no key. And an idle leader wrote a mark every 5 s:
17,280 lines of about 150 bytes a day, on three agents, is 2.9 TB for a year of 1,000 feeders. Nothing had changed that since f9ef0a8. The default of 90 days would also have dropped the start of a season before its end.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Compress old days | A mark has three times in nanoseconds and a checksum, some 15 bytes that do not compress. That is 260 KB a day, and the budget is 45 KB |
| Write marks rarely | A killed leader would leave minutes in doubt, and so would every question about the present |
| A signed summary of each day, and a short raw record | Searches for one instant would lose their 90 days. The present day would be unsigned. A leader that dies never writes its summary, so another would have to sign its word |
| Sign each mark by itself, over the other lines | Marks could be dropped freely, but a reader would verify each one that is left: some 20 a day, at 55 µs each, for 150,000 days |
| Chain only the lines that will stay, and sign each write | Chosen |

Writer and reader run the same `chain`, which keeps of each run of marks the first, the last, and the furthest for each relay. So any agent can thin any copy with no key, all get the same bytes, and the copier sees no difference.
A passage takes one verification. Cutting a file short only vouches for less, as a crash does. The first mark of a run stays because a search about the last seconds of a day needs the next day's.

Keys in `context/known.json` cannot be what a history trusts, since an editor can add one. The list of revoked keys already follows a deployment through rotations, replaced machines and restores, but named only exchange keys.
It now also has 128 bits of each signing key's hash, as two more lines of the same form.

Agents return intervals for which something is vouched, and never periods. Intervals only add up, so the answer does not depend on which agent has which file, and whatever nobody vouches for is unknown. A period is then judged by the search's own `judgeMode`.
Each epoch's line repeats the orders in force, since a file may begin with lines that precede its state.

## Figures

Sizes are from `TestAnIdleYearOfAThousandFeedersTakesUnderFiftyGigabytes`, which writes one whole day and multiplies, in blocks of 4 KB.

| Idle feeder | A day | Thinned | A year of 1,000, on three agents |
|---|---|---|---|
| 40 relays | 4.3 MB | 12 KB | 27 GB |
| 8 metered relays | 6.5 MB | 8 KB | 29 GB |

Half or more of that is the present day. A signature adds 98 bytes to each write, which the copies carry too. A day of four relays with two changes of mode is 14 KB once thinned.

`go run ./bench/orders -rounds 0 -season 153 -unthinned 1h` times 1,000 feeders that all enter and leave fast trip daily, about a million rows. The whole deployment shared eight cores, and its files were in memory.

| | Time | CPU of the API | Of the agents, with some 2.1 s a second of idling |
|---|---|---|---|
| 74849037 | 44 s | 34 s | 229 s |
| 43f32a5f, on another seed | 30 s | 25 s | 167 s |

Each is one run, with no election. Three changes lie between them, and were not timed apart: no pause for the loop at every file, one buffer for all files, and no regular expression for a plain cell.
Decoding JSON is a third of what is left. At 100 feeders a whole unthinned day, as a report that ends just before midnight reads, took the agents from 13 to 17 s of CPU, and the report from 4.6 to 7.5 s. A cold disk was not timed.

`TestTheHistoryAgreesWithTheDevicesOwnLogs` found no false period in 100 seeds. With marks made to cover silent relays too, two of its four usual seeds fail.

## Wrong guesses

- A lapse of a second was expected to show as `partial`. Its node reads the relay once in that time, and so vouches for no length of it. Such a word is now a period of its own, with doubt.
- That period then grew with each election, since a relay repeats its last stay with ever more drift. Only a word that is recorded within 15 s counts for it.
- A metered relay that answered over 4 s before a mark was never noted, and 55 s is a multiple of 5 s, so that could go on for minutes. See `TestAMeteredRelayThatIsHeardJustAfterEachMarkIsNoted`.
- The seeded test first allowed doubt for half of the time. Seed 67, with metered relays, had 54%. A metered gateway that restarts takes up to a minute with it, so the test now allows for that, and wants no doubt 9 s after its last step.
  A whole minute for each restart was too much: a run lasts about 150 s, so after three restarts the cap could not fail. It now excuses only the doubt that leads up to each gateway's stop.

## Costs that remain

A restarted agent compares every day before it copies the present one, a round trip each, and there are now up to 550. The hourly walk through the others' copies is spread in proportion, so it costs what it did.
Thinning leaves the lines of leased relays' moves, and those are kept six times as long as before.

## A false charge of two pasts

A healthy deployment's history once said for 0.4 s that a clock was wrong or a key misused. A client's record had the same for 14 ms, in an answer given 2 s after the time, and not in later ones.
A change counts from as early as the clocks allow, which is 0.5 s before its line until the API's clock is heard. A copy that had yet to get that line vouched for the old state up to its last mark, so the two overlapped.
Dating the change from that mark would have let thinning change an answer. So the time stays `unknown` while the copy lags, and its doubt is that the mode changed (`TestACopyThatHasYetToHearOfAChangeIsNoRival`).
