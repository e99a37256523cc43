# A gateway undid an inverter's owner, or held the plant back for good

Found by independent tests of the connectors, on mocks and emulators. No real inverter was used.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A plant stayed off: with no timer on its disconnection, under an owner's limit, after a broken trial, or since it never said that it was ready | Disconnecting at night needed four things of a device | It is taken out | `TestEveryInverterIsLimitedAndFreesItself` |
| A restart lifted an owner's limit of an hour | Any timed limit at a band was adopted | Only one of up to 13 s | `TestARestartTakesNoOwnersTimedLimitForItsOwn` |
| The gateway's revert time ended an owner's limit | It was left running, or left behind | It is cleared | `TestAGatewaysTimerEndsNoLimitThatAnOwnerWritesUnderIt`, `TestATimeThatALastLifeLeftIsCleared` |
| Its own limit passed for the owner's | Rounding, or a copy in model 704 | Both are allowed for | `TestALimitThatTheInverterRoundsIsStillTheGateways`, `TestReadsEachLayout` |
| Its polls kept up a limit that it could not lift | It rested only without a leader | It also rests then | `lingering_test.go` |
| A slow inverter was never found | Discovery takes longer than a leader's word lasts, and a node with no reading asked for none | It answers each | `TestANodeWithNoReadingYetKeepsItsLeadersWordFresh` |
| A battery promised a cap; one exception hid the controls | Each was looked for once | Ratings are polled, and the walk is repeated | `TestABatteryThatWakesLaterIsNoticed`, `TestOneFailedReadDoesNotEndTheListOfModels` |
| A throttled plant never wished for more; a charging one was shown as giving; an unreadable one as known | Estimates | See each test | `inverter_owner_test.go`, `TestAnInverterThatIsNotBeingReadIsNotShownAsKnown` |
| The audit's `inverters follow` failed on the real clock | The test of the timer left the inverter unread and unlimited for 11 s after each start, and one slow or ignored write failed it for good | It reads throughout, uses the site's own limit after 5 s, is tried again, and is remembered | `inverter_timers_test.go` |

Which of that last row's two causes failed the audit was not told apart: both were mended before it was run again.

The time under an owner's limit is cleared only if every limit of the gateway's that may be in force has read back as written. Otherwise a device that clamps a limit would have it made permanent.

A limit was first left to end after 10 s of failed writes, even if they had landed. Seed 42020428 showed that holding a site back after its fault was over. The wait now counts from when
the site is held back, and is 30 s. No wait avoids that altogether, since any look at the inverter restarts its timer.

Without disconnection, relays are set all night for each `permit` site's lowest band. That was already so for the 700 series.

## What a test of these fixes found

| How it showed | Cause | Fix | Test, in `gateway/inverter_test.go` |
|---|---|---|---|
| A late write of the gateway's was made permanent | It had been forgotten once a later one read back | No time is cleared under a limit that was written in the last minute | `TestAGatewaysOwnLateWriteKeepsItsTimer` |
| A dead timer went untested after an upgrade, or a swap of inverters | A limit that was found excused the test, and the identity was read once | Neither holds now | `TestALimitThatIsFoundExcusesNoTestOfTheTimer`, `TestAnotherInverterAtTheSameAddressIsTested` |
| An owner who disconnected and then set a limit lost it | The gateway rested, with its time in the register | It keeps reading, and lifts its own limit | `TestALimitBesideAnOwnersDisconnectionIsWatchedAndThenLifted` |

Two stay open, with tests that are expected to fail. An owner's limit with no time, written under the trial's first limit, ends with it: any look would restart the timer, and enabling
it again afterwards would hold for good a device that reverts to a value of its own. An owner's time that equals the gateway's gives the very registers of a limit with no time.
