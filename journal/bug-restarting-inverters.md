# What the search found once inverters restarted in it

One seed in 50 now has inverters that are out of reach for a while, and come back with no limit. The checker is unchanged: P1 must hold.
Played on every seed, that plot failed 16 of 4,000, and now none.

| What went wrong | Cause | Fix | Test |
|---|---|---|---|
| P1 broke after a restart of 3 s, if the inverter had gone just after a fall | Its cap was still nameplate, so its node saw no promise to cut short. But relays are assigned by its wish. They could not take those groups, and stayed where another site's restart made them wrong | The node cuts its promise short if the cap or the wish is below nameplate | `TestAnInverterThatGoesOutOfReachInMidFallCountsAtNameplate` |
| An inverter that was back lapsed again a second later. Relays switched twice more, and a third lapse rested it, which broke P4 | It takes no renewal while it is away, and the leader kept to its usual pace | The leader renews it as soon as it is back | `TestAnInverterThatIsBackInReachLapsesNoMore` |
| A node never learned that its inverter had gone | The test bed gave it the answer to a write after the connection had dropped | That answer is lost | The search |

On real processes the first counted at nameplate after 3.1 s, and now after 2.2 s. The second did not show there in three tries, in each of which the site was being rested.

## What is left

The README had said that a restart of 3 s is safe. With faults, 7 of 600 seeds broke P1, and the one that we read had a pickup that held a relay up.
The bound is the 2 s, and then the 5 s within which any lease ends. No relay may change group in a pickup, so only a shorter wait than 2 s could lower it, and each dropped connection would then move relays.
The search draws 3 s only with no faults and relays that switch within 100 ms, and otherwise 7 s. A quicker restart is the known issue, and drawing it would need an excuse in the checker.

It already held relays' writes past W, in one seed of 50. It holds no inverter's: a late rise would pass a cap that has since fallen, as a quick restart does.
