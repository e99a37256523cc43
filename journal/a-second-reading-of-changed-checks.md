# A second reading of the checks that changed since 08fc99c9

An independent reader ran nothing, and saw no change that hides a product bug. "In the journal" means in another entry.

## Wider than their reasons

| Change | How | Narrower rule | In the journal |
|---|---|---|---|
| `slow_answers` with a mode counts like `lost_reports` | The reason is a person seen late. But any lag also exempts that relay from the deadline for reclosing | Excuse only the person. Add the lag to deadlines | No |
| The log may keep fast trip for an unread tag | Any failure or person in the last 10 s suffices, though every tag was read | Require a relay that was silent | No |
| The audit's release with no id | It goes unjudged if the answer says "held". Nothing checks that the relay was unreadable. Holders of relays now always send ids, and ambushes retry | Require that cause. Send some releases with no id | No |
| The new `Held` and `Tagged` | For 1 s and W after any switch or other mode, every step passes | Pass only a step to that mode's group | No |
| `Unrelieved` skips a leader with no standby | It takes the leader's word | Also require `unaware` in the scenario | No |
| `wiped` lasts until the mode is found | It also relaxes checks of people and standbys | A field for reclosing alone | As a lead |
| The audit's forced abnormal feeder | It outlasts the settings' arrival | End it there | As a lead |

The checker's five have since been narrowed as the table says, and 4,400 fresh seeds passed. An unread tag needs a relay that was away, impaired or starting, or trouble beyond the relays.
The audit's two are narrowed too, each by a check that a busy machine excuses. A release with no id may leave a hold only after a person or a failure at that relay or its agents, and every second release of a relay's holder has no id.
A forced feeder may be shown as abnormal only until 5 s after its relays have reached the switch's mode, if that has moves. It is still not required to be shown so.

## Justified, with a gap

- `NO_PLACE_IN_A_STINT` is needless only in a model that loses no log. The code keeps the guard, and its test loses the log. Planted again, it showed that the test could no longer fail: in its story no person is invented even without the guard. The test now reads the node's memory too.
- `HOME_DOES_AS_WELL` takes out two guards, and `ASIDE_AT_ONCE_IF_EPOCHS_ARE_SLOW` three. Neither shows now that its own guard is needed. The journal omits both.
- `drop-a-tag-in-doubt.toml` has a hand-added event, and `added-standby-takes-over-at-once.toml` has new events. Both still bear a search's name. The journal omits both.
- The bad-sector test's replacement fails the first read. It does not try a failure halfway through.

## Justified, and in the journal

- The select timeout of W − 4 ms is what the manual demands.
- `Unrelieved`'s 23 s follows the longest right, and is in the reference. An added standby's wait had no bound before.
- The three rewritten standby tests follow the new behaviour.
- The two tests that no switch waits for another demanded the bug.
- `TestAHoldIsNotInForce…` keeps every assertion.
- Timing a move from the refusal, and `taken_back`, are both stricter.

## Justified, but not in the journal

- A majority's old disks count as wiped. If all are old, the zone must certify nothing until it is begun.
- `rig.HandOver` waits for more.
- The test for `OWN_COUNT_COMES_FIRST` adds a count of elections.
