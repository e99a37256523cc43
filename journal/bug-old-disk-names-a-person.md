# An old disk was shown as a person at the relay

Found by a review of the limits. A node whose disk is put back may find its relay on another default than it remembers. Where no log can account for that, the relay was shown as in local control, though nobody had been seen.

The relay must still be left alone: [memory, log and relay are the same](old-memory.md#what-cannot-be-had) as after a person's move. But the node now says that only its memory tells of a choice.
The relay is then shown as astray, with no word of who moved it, until a person is seen or it is released. The reason for a relay's default, and the event, had also named a person for any relay that was astray.

It costs one bit of a report. The test is `TestAMoveThatOnlyAnOldMemoryDeniesIsShownWithNoPerson`.
