# With a standby, a lost log forgot a person's choice

Found by an independent test, on the real programs. A person had turned the head's reclosing off at its panel. After the log was lost, `begin --mode normal` turned it on again with no release.

## Cause

A sole node remembers the choice by itself. A paired one forgets its relay with each stint, so only the log knew, and a new log begins a new stint.

## Fix

The leader tells both nodes of the choice that its log has, as it does of a bypass. They store it, and tell a new log before its first stint. It counts only if the relay is then found on that group.

Keeping the choice in the serving node's memory lost: the other node may get the new log's first stint, and a node that has taken over never saw the person.

## Cost

A node that was out of touch from before a release until after a lost log can make a relay look like a person's, if the zone has since put it on the same group. It then needs a release.

Test: `TestAPersonsChoiceOutlastsALostLog`.
