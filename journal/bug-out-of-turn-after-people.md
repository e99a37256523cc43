# A relay moved out of turn after people had set another mode's groups

Found by the seeded search, as `Misplaced`, in seeds 80047869 and 80031785. In both, one of the zone's own relays stood on another mode's order, and
the rule looked only at the relays that were people's.

| Seed | Cause | Rule |
|---|---|---|
| 80047869 | Released relays went back by `fast-trip`'s order. One relay has the same group there and in `fast-trip-head`, so nobody had released it. The zone's own change then moved it to a bridge of the other order | A change goes on only from its own order. While the groups lie on another, the zone's relays are drawn back by that (`Detour`) |
| 80031785 | The zone had drawn a relay back to a bridge, when a person took another relay again. The groups then lay on no order, so a released primary went straight, and was slower than that bridge allows | Before any relay goes straight, those that the zone itself has left on another order finish it, without the relays that are people's |

The second only showed because a relay waits 300 ms between two steps back. Taking that wait out would have passed the seed, and fixed nothing.

Tests: `own-change-on-another-order.toml` and `a-choice-strands-a-drawn-relay.toml` in the search's `testdata`, and
`TestRelaysThatANewChoiceStrandsGoBackBeforeAnyGoesStraight`. The model of releases has no shared groups, and so has neither rule.
