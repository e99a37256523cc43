# The record answered wrongly, with no doubt

**Found by** independent tests of the clients and of the operator's tools, and by reading the journal for limits that had been accepted.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A held feeder was said not to be held | A returning relay had an older certificate appended after the hold's, and a search took the last line | The one in force is written again after it | `TestAnEpochThatIsWrittenLateHidesNoHold` |
| During a rollout, a reloaded relay's group came with a certificate of the old plan | Only the group's number was compared | A certificate must be of the plan of the leader that recorded the relay's word | `TestACertificateOfAnotherPlanIsNotGiven` |
| A feeder was said to be held up to 76 ms before the hold was asked for | Clocks that agreed within a round trip counted as equal | A hold or a mode is unknown for as long around its change as the API's clock may differ | `TestAHoldIsUnknownWithinWhatTheAPIsClockMayDiffer` |
| A relay was said to have moved under an epoch that only named the same group | Its leader had failed before it had the signatures, and another certificate stood in with no word | The answer has the `epoch` that the relay reported, and the console says when the certificate is another | `TestAStayNamesTheEpochThatItsLeaderNeverRecorded` |

In the last case only the relay may ever have held a majority's signatures. So one that has just moved gives its certificate to the next leader, which checks and records it
(`TestARelayGivesTheNextLeaderTheCertificateOfItsMove`). That fails only if its node dies too.
