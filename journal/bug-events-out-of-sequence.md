# Events were out of sequence, misdated or missing

**Found by** the audit and independent tests.

- **Sequence.** A stalled leader read two reports of one relay together, and the later move got the earlier date. Events were sorted by date, so the last named a group that the relay had left.
  A relay's stays are numbered. An event is now pulled back to the next one's date, and never comes before one that has been told.
- **Dates.** An API dates events by the least delayed of a leader's views. One that was starved for a minute had none that was prompt, and was up to 2 s late with no doubt.
  It now keeps both bounds of the leader's clock, and gives a doubt if they are over 0.5 s apart. So events on links with a longer round trip always have one.
- **A change that was undone.** A site or a tie that changed and changed back between two looks had no event. The number of its status shows that, so it now gives `missed`.
- **One instant in normal.** A search looked only at the relay that was asked about, so it said `normal` while another vouched for a person's group that the log did not have yet. It now looks for such words, within some megabytes of that time in the file.
- **Names of deeds.** Giving a tie's position was listed as a withdrawal or a transfer, and taking a relay back or ending a declaration as a release. `of` now tells them apart. `did` is as it was, for the programs that read it.

Tests: `TestARelaysEventsFollowItsStaysWhateverTheirDates`, `TestAnEventHasADoubtIfEveryViewHasComeLate`, `TestARequestThatCameAndWentBetweenTwoLooksIsMissed`,
`TestAnInstantIsNotNormalWhileAnotherRelayVouchesForAStrayGroup` and `TestARelayThatIsHandedBackCanBePutBackAndTheRecordSaysWhatWasDone`.
