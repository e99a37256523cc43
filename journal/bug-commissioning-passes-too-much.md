# Commissioning passed what it had not seen

Found by an independent test of the connectors, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A relay that powers up on group 1 passed 3 times in 20 | A call to a dark port waited longer than T, and nothing checked how late the look was | Calls are given up early. A look counts only within T of the start of the last that failed | `TestALateLookAtAPowerUpPassesNothing` |
| A timer that a change of group does not restart passed | Only a pulse was timed | Both are, which doubles the time | `TestAChangeOfGroupMustRestartTheTimer` |
| In fast trip, the relay was left on normal's default | The power-up ends there | It goes back to the default that it was found on, and must stay there for T | `TestCommissioningLeavesARelayOnTheModesGroupThatItFound` |
| A device that drops its first requests was never reached, and one with only function 16 never written | Each connection was used at once, with function 6 | It tries a pause, and the other function | `TestARelayThatIsDeafAtFirstAndTakesOnlyFunction16IsMoved` |
| A link that dropped for longer than T passed for the power cut, found by a later test of the clients | Silence was the only evidence | An idle connection is opened first. If no call was answered and that connection lives, the relay did not restart, and it asks again | `TestALinkThatDropsDoesNotPassForAPowerCut` |

A dropped link still passes for the power cut if the relay has closed that connection, or if it is the link behind a converter. No answer differs then, and asking the person would hang programs that follow the
released manual: `TestALinkThatDropsUnwitnessedDoesNotPassForAPowerCut`. For that second reason it asks for no local control, no injected current and no second power cut.

That connection took the only place of a port that is slow to free it, as a test of the fix found. Such a port now gets 30 s more. Opening it second would let it wait in a converter's queue, and take the place after the power cut.

Trying each mode's group for T was built, and taken out again. Those never fall back, so a test that was cut short left the relay on one, and the next took that for its mode
(`TestCommissioningThatIsCutShortLeavesNoRelayOnAnotherModesGroup`). No handler of signals covers a kill. A mode's group with the heartbeat logic in it so still passes: `TestAModesGroupThatFallsBackGetsNoPass`.

A port that turns calls down for more than T after the protection is up still hides a wrong group. Every answer is then that of a sound relay with a longer boot: `TestAPortThatComesUpLateHidesNoWrongGroup`.
