# Independent tests of the fixes since 08fc99c9

Each area's fixes went to a tester who had not written them, and who ran the real programs. Every one of those tests found something.

| Area | Finds |
|---|---|
| Servers | 6 |
| Orders | 7 |
| Devices | 7 |
| What is shown | 6 |
| Standbys | 5 |
| Plans and imports | 4 |
| The second fixes to servers and orders | 5 |
| The second fixes to the rest | 3 |

Most were the first bug by another way in, and several were made by the fix. Each is in the entry of the bug that it belongs to, or is a [known issue](../docs/known-issues.md).
So a fix that passes its own script is about half done. The second fixes had a shorter test than the first, and the third had none.

## Leads that nobody has followed

- `Reenter` takes points only from a relay's type, so a rollout may be proven on an untyped relay's old curve.
- The audit excuses a feeder that was forced abnormal, and does not require it to be shown so.
- A relay that has been granted its step back is not waited for if its tag is unreadable. Try a tag that is set at that moment, behind a front end.
- A provider's 429 at its token or UserInfo endpoint counts as a refusal, and not as an outage.
- A relay's node does not check the relay's own tag before it moves it, and relies on the leader to call the move off. That could not be made to fail.
- Not tried: open-wye banks and machines between two relays, leaders that make way, votes on slow links, and `can-stop` at thousands of zones.

## Two allowances that are still wide

The audit's diary had one `overridden` flag for all zones. It now has one for each held zone of the order that is cancelled, and a forged diary shows an override on one zone that moves another.

The benchmark of centres gives the emulated network a higher priority, so that it loses no packets. It should give that network cores of its own, fail if a packet is dropped, and inject the loss in a run of its own.
