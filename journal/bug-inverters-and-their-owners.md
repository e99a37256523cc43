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

## One rule in place of the guesses

A third independent test showed five more on the real programs. Three came from guessing whose a limit was by how lately its value had been written.

Now `sunspec/ledger.go` lists the writes that were not seen to land. **A limit that none of them can explain is the owner's. One that any can is left to end.** A write that was answered and
then read back explains nothing more. A life that may have had a forerunner counts every band as such a write, for a minute.

| How it showed | Cause | Fix | Test, in `gateway/inverter_test.go` |
|---|---|---|---|
| An owner's 5 s disconnection lasted for good | The node was not told of the reading after a lift | Every reading goes through one place. The rest is as long as the owner's time | `TestTheNodeIsToldToLeaveAnOwnersTimedDisconnectionToEnd` |
| A last life's late write lost its timer | Only this life's writes were known | The rule | `TestAGatewaysOwnLateWriteKeepsItsTimer` |
| An owner's limit at a recent band ended | Any write of the last minute explained it | The rule | `TestAnOwnersLimitThatEqualsARecentBandLasts` |
| A leftover time ended the limit of an owner who had disconnected | Nothing was tidied while the owner had any control, and a last life's time was nobody's | Each control is judged alone, and the time is adopted | `TestALastLifesTimeEndsNoLimitOfAnOwnerWhoHasDisconnected` |
| A replacement with storage was capped | The models were walked once | They are walked again if the identity or the list's end changes | `TestStorageThatComesWithAnotherInverterIsNoticed` |

The same reading found four more. A doubt ran out while its limit stood, which then became permanent. A late clearing of the time made the gateway's limit look like the owner's. Each write cleared an owner's
own time of disconnection. An inverter that gave no `WMax` at night could not be read until morning. The test of the timer now watches first, and looks away only if that kept the limit up.

An independent test of the clients found that the gateway's own polls passed a timer which a renewal does not restart, if reads restart it. The site then gave full output under a cap of 30%.
Such an inverter is now left alone after the second write, until the first time must be over. `TestReadsThatRestartATimerPassNoBadOne` shows it.

A test of these fixes found that only `permit` sites were left alone, so the polls of any other kept its owner's timed limit for good. All now are, and a `report` site falls silent meanwhile,
so that it counts at nameplate. `TestASiteThatIsOnlyReadLeavesItsOwnersLimitToEnd` shows it.

| Not taken | Why |
|---|---|
| Limits that no owner would choose, such as 29% for 30% | It costs yield on every site, and is one more guess about owners |
| A revert time that names the life | Only 12 and 13 s both outlast a promise and keep P6, and they already tell one write from the next |
| Leaving an inverter alone at once for an owner's hour | Most devices' reads restart nothing, and they would go unread for no gain |

## What no gateway can mend

Each had a test that was expected to fail, until [such inverters were only read](inverters-are-only-read.md). That entry names the replacements. In each, two histories leave the same registers and need opposite answers.

| The owner writes | The other history | Test |
|---|---|---|
| A limit with a time that equals the gateway's | They wrote no time, and want the limit to last | `TestAnOwnersTimeThatEqualsTheGatewaysIsKept` |
| A limit with no time, at the value of a lost write | That write landed, and must end for P6 | `TestAnOwnersLimitThatEqualsALostWriteLasts` |
| A limit with no time, in 1.5 s of the test of a timer that reads restart | Any look would spoil the test. Afterwards: they ended it themselves, or the device reverts to a value of its own | `TestTheTestOfATimerThatReadsRestartEndsNoLimitOfAnOwners` |

## A test's limit that cannot be lifted

The audit had an inverter whose reads restart its timer take the test's limit of 99%, and then refuse every write. The gateway went on polling and retrying, which kept the limit up.
Only a limit beside an owner's restriction was left to end when its lifting failed. Now the test's is too (`TestTheLimitOfATestThatCannotBeLiftedIsLeftToEnd`).

## A test that outlasted the agents

In the audit, a node on an empty disk began the timer's test 6.2 s after every agent had stopped. Its second half held the site at 30% until 15.4 s, which breaks P6. The test's writes took no account of the leader.
Each command now carries the age of a leader's last word, and the test is put off rather than write a limit that would end over 13 s after that (`TestNoLimitOfTheTimersTestOutlastsALeadersWord`). The rest of P6's time is for the write's wait.
Ending the test's limits with the promise would need no new field. It was not tried, since what is left of a promise can be shorter than a slow inverter's test while agents are running.
