# A person who changed nothing stalled a change of mode until a release

**Found by** playing the search's kept cases under other seeds, once its operator gave no needless releases.

A person took control while a grant was on its way. The relay's place was then in doubt, so its group was logged as their choice. When they left, the node rightly said that it was the zone's.
But the leader believes the log over a node that has moved nothing since it started, since that node may have restarted and adopted a person's group. Most relays of a feeder never move until their first change of mode.

The leader now believes a node if the same boot had shown that very group as the zone's before. On real processes the change stayed open after the visit, and now ends.
An election or a restart during such a visit still costs a release.

Test: `search/testdata/person-changes-nothing-as-a-change-begins.toml`.
