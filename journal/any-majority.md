# Certifying on any majority

**Problem.** A certificate needed its leader's signature, and so its leader's sync. With 100 ms added to that disk, a change waited for the entry in flight and then for its own,
and the zone took the delay for a queue and held back more. The `slow-leader` line had a p99 of 444 ms, against a floor of 25.

**The rule.** The leader signs or gathers every certificate. One that it gathers may have any majority's signatures. One that a relay completes must have the leader's,
must not be its term's first, and acknowledges nothing. What agents sign is unchanged, so stored records verify as before.

| `sim`, 30 feeders, median / p99 in ms | `switching` | `all` | Saving |
|---|---|---|---|
| Before | 147 / 444 | 244 / 452 | 196 / 324 |
| This rule, by itself | 17.3 / 39 | 11.9 / 17.3 | 12.5 / 17.9 |
| A healthy storm, before and after alike | 16.0 / 36 | 11.4 / 15.6 | 11.9 / 16.4 |
| At 4d491c3f, on other seeds | 17.2 / 38 | 11.9 / 17.3 | 12.5 / 17.9 |
| The same, with grants sent ahead unsigned | 16.4 / 38 | 11.9 / 17.3 | 12.5 / 17.9 |

With a process for each node, on 30 feeders and eight cores and with the data in memory, three runs gave a p99 of 40, 43 and 47 ms, and saves took 21 to 25. Under `serve` they gave 35, 37 and 43.
So a slow disk now costs one to four ms: the second follower's answer, and the hop that a grant sent ahead would save. The rest is what a healthy storm takes.
A relay's traffic on that line rose from 27 to 60 MB a day, because the zone no longer merges its epochs.

**Grants sent ahead unsigned lost** (`any-majority-unsigned-ahead.patch`, on 4d491c3f). They gain 0.8 ms of the median and nothing of the p99. In the model, three agents then lose an entry that a relay
has moved on (`LEADER_SIGNS_OR_GATHERS`). Changes of mode that go ahead rely on its being kept.

**A slow leader still makes way,** once its disk is 300 ms behind a majority's. Until then a zone of three needs both followers. That wait was timed on the entry in flight,
which now completes, so it is timed on the write.

**Wrong guesses.**

- The model had one configuration without the leader's signature, and it held. But its worst case let a leader restart only with a lost disk while one could still be lost.
  Forgetting a certified entry costs no disk, so that step had to be added.
- The rules for a relay's certificate were first modelled on five agents with two entries. Ten minutes reached no verdict. With the leader's own gathering left to `five-entries`, and the campaign after the relay's certificate, there are 686,266 states.
- Five agents with three restarts did not finish: 39.5 million states filled 6 GB, with no failure. Two restarts, and two blackouts, are searched whole.

**A leader that pauses was not mended here,** but [later](rare-stalls.md#leaders-that-pause). With every leader paused for 300 ms in each 2 s, the p99 of `switching` is 281 ms, and was 295. The followers take each pause for lateness, and wait the next one out.

| Try | p99 | Elections in 240 pauses |
|---|---|---|
| As it is | 281 | 157 |
| Lateness of over 240 ms since the first probe earns no patience | 281 | 171 |
| The same since the leader's last word (`any-majority-pauses.patch`, on 4d491c3f) | 67 | 240 |
| No patience at all, as a bound | 67 | 240 |

The patch was not taken. That silence includes up to 150 ms between heartbeats and the link's own delay, so it would also discard lateness that patience does cover.
It was not tried on crowded cores or thin links, where that means needless elections.

**Tests.** `TestAChangeIsSavedAndFollowedBeforeTheLeadersDiskHasIt`, `TestWhatFollowersCertifiedOutlivesAPowerCutAndALostDisk`, `TestALeaderWhoseDiskHangsResignsThoughItsEpochsAreCertified`,
`TestARelayCompletesOnlyWhatItsLeaderHasSigned`, `TestARelayDoesNotCompleteATermsFirstCertificate` and `TestACertificateThatOnlyRelaysHoldSavesNothing`.
