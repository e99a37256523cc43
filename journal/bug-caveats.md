# Caveats that hid a bug

The manual's caveats were reread with one question: under default settings, does this hide a wrong result, a loss or a leak?
The generated reference was searched for words such as "cannot" and "lost", and not read whole. Each bug had a failing test first.

## Bugs

| Caveat | Verdict | Test |
|---|---|---|
| `verify` said that each end was safe, and advised a change by hand, after normal had failed | Fixed. It says to mend normal first | `TestNoChangeByHandIsAdvisedFromANormalThatFailsItsProof` |
| With no options, the outstation lent its token to every user of the machine | Fixed. It needs TLS or `--allow` on loopback too. Serving only readings would still have leaked what the API keeps behind a token | `TestASharedTokenOrAnOpenDoorIsRefused` |
| A search for one instant was sure of an edited line that had a new seal | Fixed. It checks the chain of signatures | `TestAnEditWithNewSealsIsNeverTakenForProtection` |
| After a fresh install, a history was `unknown` though the agents had the record | Fixed. It goes on in `earlier`, by the feeder's name, for times before the present record | `TestAFreshInstallKeepsTheRecord` |
| A cancelled order can come back after a long outage | [Fixed](bug-cancelling-undone-by-another-api.md). The manual said that it was then unmet, but an order for that feeder alone was `met` | `TestACancellingOutlastsTheLogsMemoryAndARestartOfItsAPI` |

**The search.** The API could have checked each answer against a history, but `epochrelay record` would have stayed open, and each question would decode a whole day.
So a search skims its files for the chain, and keeps the result while their text stays the same. Writing that showed one more hole: the chain leaves out headers and needless marks, and a search took a word that was put into one.
These are the ranges of three searches of one folder, with 40 relays, on a busy machine. The two builds ran one after the other.

| Day's file | Before | First search | Next search |
|---|---|---|---|
| Idle, 4 MB | 115 to 139 ms | 175 to 196 ms | 93 to 105 ms |
| A change of mode every 10 s, 143 MB | 26 to 47 ms | 2.5 to 2.6 s | 127 to 190 ms |

A file with every sign of signing removed looks like one of f9ef0a8. Doubting all of those would spoil stored records, so an answer says `unsigned` if it differs from what the signed lines alone give.

**The history.** The API asks each agent that keeps an earlier record for its feeders, once for each request. A first version shared that through `sync.OnceValue`, whose lock stops virtual time, and its tests hung.

## Limits that hide nothing

| Caveat | Why it stays |
|---|---|
| A restore follows an order that was cancelled after the backup | An API whose disk survives repeats the cancelling. Otherwise nothing knows of it, and dropping the backup's orders could end a fast trip. `restore` and the hold `lost-log` both say that later orders are lost |
| A new feeder is on no order's list | `amend` says so by name before the first step, and the last step says to give it its orders. `ctl orders` shows each list, and the feeder shows as normal. No alarm stands, since an order does not remember that it was given with `--all` |
| An order that no zone has saved lives in one API | The command fails and says so, and `ctl orders` has `"saved": false`. Nothing was confirmed |
| Events are lost when an API restarts | The answer has `gap`. Moves and orders are in the record |
| A repeat can act twice after 32 other orders; a proxy can hide that an order was given up | The client's own retries must be that late, and the manual gives the bounds |
| An agent's key can sign a false record; a stolen key opens past traffic; devices check no key | Secret keys and a private device network are stated assumptions |
| A shared token's name is not checked | It is never recorded as a person's |
| Clocks that are all wrong alike; every disk put back at once; a visit between two polls; work in the field; a replaced relay | Nothing could know |
| A Modbus relay with no sign of life; a relay with no stamp; a metered link | Answers say `stale` or `unchecked`, or give the reading's age |
| What a proof leaves out, what an import assumes or lowers, a fuse's band, an unbacked relay, a setting that is not compared | The command names each in its output |
| The CYME reader and the SEL templates were not checked against their makers' | Neither is known to be wrong, and nothing is at hand to compare them with |
| An owner's limit can end early | Only with `sole_writer`, which states that no owner writes |

## The promises

`docs/promises.md` and `docs/limits.md` were compared with the promises of cc2ab66. The rewording had loosened three details, which are back: further restarts add nothing to P6's 15 s,
a withdrawn island waits only for a tie that blocks it, and the report gives the margin that is left in mid-fault. The bound on repeats, and the warning about two computers with one folder, had gone from their pages too.
