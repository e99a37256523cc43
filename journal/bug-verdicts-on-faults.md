# Wrong verdicts on faults

An independent test of the protection engineer's commands found the first four, and a reading of the manual the last.

| `check` said | Cause | Fix |
|---|---|---|
| P1 held, while faults outside an island burned on | Any fault with no tripping relay was excused while its zone had an island | Only one that the battery clears is |
| P1 broken, whenever a fast shot saved a fuse | The history did not say who saves fuses | It does. Such a recloser's last shot must trail the fuse |
| P1 broken, for a curve that starts above its pickup | The history's stand-in for infinity was compared with infinity | Both are capped |
| P1 broken, where two relays in series outwait a neighbour's fault | They were graded against each other | Each is graded against the device that clears the fault |
| Exposure, for 15 s after a site rose without a permit | The excuse ran by the clock | It ends once the groups suit what the site gives |

The tests are in `testbed/check/margin_test.go`, and `TestAnIslandExcusesNoFaultThatTheGridFeeds`.
