# An independent test of standbys, quiet relays and armed steps

## What was tried

Everything ran on real processes, through `ctl` and the API, and was judged by the emulators' own logs. The reclosers spoke DNP3, took 100 ms to answer and 1 s to switch, and had a W of 2 s.
For armed steps they took 20 or 40 ms and up to 650 ms, since a slower one is never armed.

Seventeen storms of 2 to 4 minutes each had six feeders of four relays, with standbys or none, and quiet, polled or behind a front end.
Each feeder had orders and cancellings that overtook each other, holds, people and dead modems, and in six storms pickups too.
Meanwhile whole servers were killed, frozen, or cut off one way or both, and the nodes' servers came back with old or empty folders.

The checker looked for a move out of order or at rest, an answer of `finished` that was false, reclosing under a hold, a person who was invented or overruled, and a fast trip that was shown or recorded falsely.
In about 7,400 moves and 42,000 readings of the API it raised two flags, and neither was a bug:

- A move landed 0.14 s after a hold's answer, while all of that feeder's relays were shown as silent. The checker had not looked at `unconfirmed`. It does now.
- A person chose the group that a change had set out from, while the relay's node was down. [Limits](../docs/limits.md#what-it-cannot-know) has that.

Three more storms after the fixes, with 850 moves, showed no wrong answer, but one stall: the first of the leads below.

Aimed stories found nothing in a timed order across two takeovers, two lost logs with standbys, eight armed changes under each of two profiles, the record of ten quiet relays, or `reinstate` after a lost event.
Beside a dead modem, the other reclosers had stopped reclosing in 3.8 s.

## What was found

All five came from reading the manual and the code, or from aimed stories.

| Find | Cause | Fix |
|---|---|---|
| A head was left in fast trip over primaries in normal, and blamed on a person | The manual allowed a select timeout of W. An operate that was 1.85 s late was taken, and the relay switched 1 s after that. Its node had restarted, and waited only W | The timeout and the switching must fit within W together. `commission` tests that for a relay with a standby |
| The same, with `fresh_within_s = 50` and an empty folder | The new node waited 30 s for a held write, and not for the front end to show it | Each such wait is longer by `fresh_within_s` |
| A hold confirmed a quiet relay that a person had put back to reclosing | The event was lost, or the modem dead. The hold had the relay read, and answered without waiting for that | It waits for that reading, or for the relay to be given up |
| A relay was shown on its first node's machine while its standby served it | | It is shown on the one that serves |
| A cancelling restored the head's reclosing for 2.5 s under a hot-line tag | The tag's event was lost, and the first move runs beside the reading that finds it | No relay leaves before every quiet one has been read, or is silent |

The emulator hid the first, since it cuts `slow` short at W after the select. `overrun` does not.

## The cancelling and the tag

A first try only had the way out of fast trip wait for the readings. It passed the marked test, but on real processes the head still moved, 0.4 s later.
A leader grants before it steers. So the report that brought the tag also ended the wait, and the step went out under the last epoch, which still said "leaving".

The rule now has four parts, and each has a planted bug:

- No relay is moved on a way that restores reclosing until every quiet relay has been read, or is silent.
- Nor is one moved once a tag or a hold is about to turn the feeder round.
- Such an end has every quiet relay read. Other occasions spare one that was read in the last 3 s, which left a gap for a tag.
- A new leader waits for each relay's first answer too, since it cannot know which are quiet.

It bars the steps, and not the start of the change, since an end may come while the relays are already leaving one mode for fire for another.
The end of a fast trip now begins one reading later, or as late as it takes to give up a dead modem. The leader does not know which relays have a tag point,
so it waits for all that are quiet. A flag in the report would spare the others. The rule has no model, and the cost was not measured.

## Leads that are left

- With `fresh_within_s`, a write was lost in a dead link and the node then restarted. The change was still stalled 3 minutes later, since the node waits for the move to show and no longer repeats it.
  That is the rule for a relay that nothing vouches for. **Mended since:** a reading from after the hold and the lag ends the wait (`TestAWriteThatAFrontEndHasLostIsMadeAgainAfterARestart`).
- The central example's reclosers have a select timeout of 2 s and the cut `slow`. With 1 s, lost packets may cost more refusals than its figures show.
- `commission` did not add up the select's timeout and the switching for a leased relay. **It does now.** An unleased one behind a converter needs no such test, since its node waits 30 s.
- A hold may likewise confirm a relay from its last report if its node's metered link is dead. A repeated hold has no relay read again.
- Not tried: a recloser that takes one connection, TLS, ties, rollouts, adding or removing a standby, and more than ten feeders.
