# The mode that was ordered, and the one that the feeder has

**The problem.** Every answer gave the mode's name from the zone's log. On real processes a feeder was "in fast-trip" with no relay moved, with a head that reclosed twice, and
after a person had put the head back. `ctl mode fast-trip --all` exited with 0 while two of four feeders with fire risk stayed in normal.

The log is right about which groups the relays are to be on, so the protocol did not change. `protocol/achieved` judges the rest, from the plan and from the relays' words.

## What `mode` says

| Option | Result |
|---|---|
| Keep `mode` as the log's, and add `achieved_mode` | Every released client, and the metric `zone_mode`, would go on saying fast trip |
| `mode` is null when there is an exception | Null means that a new log has yet to read its relays, and the metric would vanish just when it matters |
| **`mode` is what the feeder has, `partial` with any exception; `ordered_mode` is new** | Chosen. A client that compares `mode` with `fast-trip` is never told so falsely. It does see `partial` for a feeder with a hydraulic recloser |

Normal and the switches' modes at first kept their names, since they claim no protection against fire, and their exceptions have alarms already. They now follow the same rule.

## Exceptions to normal

Normal came last, and in pieces, so that the three answers disagreed:

| Relay | API | History | One instant |
|---|---|---|---|
| Bypassed | normal | normal | normal |
| Left on another mode's group | partial | partial | normal |
| The same, and then silent | partial, until the API and the leader had both restarted | normal | normal |

All are now `partial`. The log has the bypass and the person's group, so an epoch's line in normal names them. Terms, as other modes have, would be repeated in each of normal's many epochs, and every search would follow every relay.
A relay that is only silent is no exception: its logic takes it to normal's default, the zone moves it nowhere else, and it is shown as silent.

The log hears of a person a moment after the relay does, or only once a silent relay answers again. The history covers that time by the relay's own word. A search for one instant does not, though it has the true group of the relay that it asks about.

Tests: `TestNormalIsPartialWhileARelayIsBypassed` and `TestNormalStaysPartialWhileARelayThatWasLeftOnAnotherGroupIsSilent`.

## When the order fails

Failing on every exception was the first plan. A utility with a fixed recloser on some feeders would then never see `--all` succeed, and a bypass is the operator's own way to finish a change.
So those two succeed and are named. No fast trip, and a head that recloses, fail with `falls_short`. A feeder that has none does not keep the rest of a list from moving.

The first version also failed `fast-trip-head --all` for a feeder that has only the other fast trip. The audit's operator, which follows the released manual, then waited for ever. The second only named such a feeder.
That left a script with exit 0 and a feeder reclosing on a fire day, and the console did not name it at all. The order now fails unless that feeder is in fast trip already, which it was in the audit.
`TestAnOrderForEveryHeadFailsUntilAFeederWithoutThatModeIsInFastTrip`.

`no-reclose` cannot be ordered by its own name. The log keeps only a mode's number, so it could not say which of two orders had been given.

## The record

| Option | Result |
|---|---|
| The leader writes a line whenever the achieved mode changes | It learns of a person's move on a silent relay only afterwards, and would have vouched for fast trip meanwhile |
| One search for each relay | 40 times the round trips |
| **The second tour follows every relay's words in the same pass** | Chosen. The epoch's line has the mode's terms, so an answer outlasts its plan |

A relay that does not vouch makes the mode `unknown`, and not `partial`, since its word may still come. Lines of earlier releases have no terms. At first an agent that still ran their plan supplied them, so the next rollout, or reading the folders offline, turned a season's fast trips into `unknown`.
Each agent now stores its first plan's terms beside the record (`TestAnEarlierReleasesRecordOfFastTripOutlastsItsPlan`). Those lines do not say that a relay was bypassed: on real processes, one that was bypassed and still answered left
the record at `fast-trip`. Nothing stored tells that apart, and calling every earlier fast trip `unknown` would lose more, so the manual states it.

## The console

- An outcome whose facts changed was struck out, whether it had come true or been lost. It now gives the present fact, and goes on checking.
- "Since" was when a hold was asked for. The leader's date for its epoch already reached the API for events, and is now kept.
  It was first a key of the hold, which then differed after a restart of the API and failed tests that compare holds. So the zone lists it apart.
- The fallback that was dated 10 s late was expected to be the API's error. The events were right to a millisecond; "Last switch" counted from when the page saw it.
- "Cannot write its data folder" came after 2 s without a finished write. It now needs a write that failed, or 30 s. The node still stops counting on its disk after 2 s.
- A training cluster's switches follow its scenario, which overrode an order at once. The API refuses such orders there.

The tests are in `systemtest`: `relays/achieved_test.go` and `console/present_console_test.go`. `TestTheModeAtATimeRestsOnEveryRelaysWord` has the record's large files.
