# The simulated operator did not repeat a release that had become void

Seed 54009740 was listed as a bug of the product: released relays stayed where they were after their gateways had restarted. Its case failed on 6 of 20 seeds.
The guess was that the groups lay on no proven order. The leader's state showed otherwise.

Three relays had gone back as far as normal's group when their nodes restarted. That ends a release, so the zone had them as a person's, and waited for another.
The simulated operator gave one only to a relay that was off the group which the newest epoch named. The feeder had just been ordered to normal, and the epoch of an open change names the group that a relay is bound for.

The operator now goes on looking at such a relay while a change is open. Where nothing has failed, it still gives no second release. The product and the checker are unchanged,
and `TestReleasedRelaysComeBackFromAnotherModesGroups` passes on all 20 seeds.
