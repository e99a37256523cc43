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
