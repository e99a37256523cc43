# An old disk was shown as a person at the relay

Found by a review of the limits. A node whose disk is put back may find its relay on another default than it remembers. Where no log can account for that, the relay was shown as in local control, though nobody had been seen.

The relay must still be left alone: [memory, log and relay are the same](old-memory.md#what-cannot-be-had) as after a person's move. But the node now says that only its memory tells of a choice.
The relay is then shown as astray, with no word of who moved it, until a person is seen or it is released. The reason for a relay's default, and the event, had also named a person for any relay that was astray.

It costs one bit of a report. The test is `TestAMoveThatOnlyAnOldMemoryDeniesIsShownWithNoPerson`.

## After an election

An independent test later saw a relay "taken for a person's" when its server came back on an old disk in mid-move. Killing the node at each millisecond around its move showed three things.

- The relay is left alone until it is released, as above. That costs time, and cannot be avoided without undoing a person in the twin case.
- That bit was only in the node's reports. The log had the group as a person's, so a new leader said "in local control" for as long as the node was silent. That was a wrong answer, and the log now keeps the bit with the group.
- The console's diagram wrote `local` beside such a relay, and now writes `astray`. The API's `local` stays true, as released programs expect, and its description now says so.

The test is `TestAnOldDiskInMidMoveNeverNamesAPerson`.
