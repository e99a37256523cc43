# Following the manual

**Problem.** The manual was rewritten with the source at hand, and many of its steps had never been run from the page.

**Method.** The steps were taken from the manual and `--help` alone, before any source was read.
The IEEE 123-node feeder went from import to fast trip on four loopback addresses, with two APIs, one under TLS, and three DNP3 emulators.
Then came a standing order, a hold, a relay taken back, the history, users, the outstation's start, a rotation of keys, a rollout, an amendment, a backup and its restore.
The IEEE 13-node feeder served for a bypass, since the first plan's fast trip spared neither recloser. `train` was run too.

| Where | What happened | What was done |
|---|---|---|
| settings | A type given after the import did not set the blind time | [Fixed](bug-import-outranks-a-later-type.md) |
| settings | Where the type goes, and how a relay takes it, had to be guessed | The page says |
| settings | The example type cost the feeder its fast trip, having no `blind` | The page says so. It prints no value, which would be copied untested |
| `plan` | The remedy named `switch_time`, but a type's key is `blind` | It names both |
| settings | The ranges had no unit. They end at 768 A with the 1200/5 CT of import.md, so there was no plan | The unit is given. `plan` already suggests larger CTs |
| import | The file for `--types` was refused without `version = 1` | The page says |
| deploy | The second relay was `r0.2`, since a fuse takes a number | The page says where a node's name is |
| deploy | TLS was said to be needed on any other address | Loopback is excepted |
| deploy | The example's `"s*"` is refused on a feeder with no site | A comment says so |
| deploy | Without systemd, data folders, reloads and sockets came from `--help` and the units | A section gives the commands |
| devices | "Bypass the relay" read like `ctl bypass`, which is refused outside a change | A crew does it |
| devices | A commissioning that passed warned of `write refused` | The page says to expect it |
| devices | How to load an emulator in a rollout was a guess | `stamp NUMBER` is named |
| operations | `F1.R3` looked like feeder, dot and relay, but `town.R3` was not found | Names are the grid's |
| operations, orders | The example was refused in `train`, whose own order is `red-flag` | The examples use `fire-day` |
| orders | `--at 06:00` was refused in the afternoon | The page says |
| security | The example's zones matched no feeder | It uses the names of the other pages |
| scada | The outstation kept waiting for an API whose certificate it did not trust | `--ca` is named |
| rollout | Step 1 was refused, as only one of two APIs had been named | Every API must be |
| rollout | `plan --after` refused defaults that did not suit the old grid | The page says that they must |
| rollout | A step listed a fuse among the relays to load | Its line says that it is a fuse |
| rollout | The API's reload fails at `change-sites` | The page says |
| upkeep | `users renew` lacked its arguments | They are given |
| planning | The study opens on a summary, and not on the diagram | The page says |

Repeated openings were cut to make room.

**Left.** The table and the paragraph on gain that `plan` prints are hard to read. The rollout's instructions mix stopping nodes by hand with the reload that does it.
Neither `plan` nor the study lists the relays that a mode spares. A refusal says "add anyones" for `--anyones`. A new zone's history says that it "had lost its log".

**Not tried.** systemd, rsync, a leased relay's commissioning, MMS, Modbus, ties, islands, a DNP3 master, the console and the study's plots.

## A second trial, with servers and standbys

**Method.** At 26523392, only the README and `docs/` were read. The manual's feeder `hill` was deployed twice on loopback addresses, with DNP3 emulators and inventories written from the pages.
On three servers it was begun and commissioned, and had a new person, a fast trip, a hold, a killed server, a backup and a restore onto empty folders.
Then [central servers](../docs/central.md) had two APIs and a pair of standbys. A centre was killed before an order, a recloser died and returned, and one was commissioned.

Every order did what the manual says. Only the first row stopped the work.

| Where | What happened | What was done |
|---|---|---|
| central | "Give your type a `write_bound`" needs a type of one's own. With the example type and that key, there was no fast trip. "A second to switch" also read like `blind` | The page names both keys, and tells them apart |
| central | `can-stop` was said to check the standbys. With the standby's server dead it said "safe" and exited with 0, though it listed both relays | It now refuses, with `no_standby`. Whoever names a standby wants those relays served throughout |
| deploy | A rehearsal of one's own inventory had to be pieced together from four pages. The emulator's command has no TLS | The reference has the steps |
| upkeep, alarms | A relay was said to be on its default during a restart, and until its zone is begun. It stays in fast trip | Both pages say that it keeps its mode |
| upkeep | After a restore, `begin` needs the new `operate.token`, and where to list the holds was a guess | The steps say |
| A restored agent | It logged that its state "has been found old or damaged before" | It says that it was restored |
| `ctl` | "add anyones" and "with despite_holds" name no flag, as the first trial found | `ctl` names its flags |
| `plan` | "3 groups on 3 relays (3 have only their default)", though the relays needed three and four | It says "normal groups" and "no leased group" |
| `plan` | "The leased groups save 0.0%" with none leased, and "1 change in a zone, of which the median moves 2 relays" | Both are reworded |

**Left.** `plan` prints over 20 lines for three relays, and its "Bound on that for any characteristic" explains nothing. `ctl` and `deploy` say "gateway" where the manual says "a relay's node".
The answer to `ctl cancel` begins with the cancelled order's `"mode": "fast-trip"`, above `"achieved": "normal"`. A node's name in the grid is in the middle of a line of 1,300 characters.
`backup` replaces an earlier file of the same name without a word. No command lists the holds of every zone.

**Not tried.** systemd, TLS, leases, ties, the console, and any link with a delay.
