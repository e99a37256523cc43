# Replacing files that belong together

## The problem

The first release wrote most outputs in place. After `keys announce` was killed, the retry failed 53 times in 60.
A full disk left empty key files and truncated tables, `verify --out` left an older `groups.csv` beside a new plan,
and `sim --out .` overwrote the user's grid. Making each file atomic is easy. The hard part is a set: a plan with the
table that is typed into relays, or a key with the configurations of its peers. No system call renames several files.

## Options

Both that were built stage and sync everything first. `keys revoke` was killed at uniformly random times on the
five-machine example, and timed twice on 6,100 keys, on a machine at a load average of 40.

| | Kills that left some keys old and some new | Time at full size |
|---|---|---|
| Rename the files one after another | 8 of 300 | 7.7 s, 6.4 s |
| Turn each into a link through one more link, turn that, and turn them back | 0 of 300 | 7.5 s, 6.8 s |

The links won: they cost nothing that could be measured, and any program that reads the folder sees one version. Their
price is that a kill can leave links until the retry, which a copy of one machine's folder would break. That fails
loudly, where mixed keys do not. Plain renames remain as `renameEach`, for file systems without links.

Not built:

- **Exchanging the whole folder** (`RENAME_EXCHANGE`) is one call, but `--out .`, a mount point and a node whose working
  folder it is would all be left in a deleted folder.
- **A journal that readers replay** helps only our own readers, and `groups.csv` is read by people.
- **A permanent `current` link** changes the layout that released documents promise.

## Inputs

A check in each command had already missed a scenario's grid and a model's includes. So `files.Open` records each
input's inode for the process, and the one write path looks there. It is global on purpose: a reader five calls down
cannot forget to pass it on.

## Limits

The guess was that unknown TOML keys were slow because the decoder compares each key with all before it. That is true,
but the larger cost is that it splits the whole text into lines for each unknown key: 20,000 uses of one wrong key took
13.6 s. A screen that knows the target type now stops at the first. Its cap on memory at first refused a real grid of
25 MB, which showed that every grid was being decoded twice, once untyped, to tell it from a scenario.

| Input | Before | After |
|---|---|---|
| 40,000 unknown keys | 30 s | 0.01 s |
| 60 MB of empty `[[relay]]` | 15 s, 4.6 GB | 1.1 s, 260 MB |
| 250 MB of the same | Stopped at 40 s and 10 GB | 2.1 s, 525 MB |
| A plan of 1 MB that unpacks to 1.1 GB | 9.2 s, 2.7 GB | 0.02 s, 29 MB |
| A pandapower row of 30 million cells | 9.7 s, 1.7 GB | 2.3 s, 260 MB |
| A CSV of 60 million empty cells | 2.2 s, 1.0 GB | 0.2 s, 71 MB |
| 2 GB as a header, manifest or configuration | 3.5 to 5.4 s, 2.1 GB | Under 0.01 s, 11 MB |

One run each, with peak resident memory.
