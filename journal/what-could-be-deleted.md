# What could be deleted

**The problem.** The Go outside `_test.go` files had grown by 21,200 lines since 4cca65ba, to 201,333 at 77d7310e, against an aim of 10,000. We guessed that the one log, the beat,
armed steps and the loops had left their forerunners behind, and that the rigs which deploy and kill were three copies of one.

**Both guesses were wrong, and the aim is missed.** This is what each search found.

| Search | Found |
|---|---|
| `deadcode`, with the tests as roots | One function, which the rival's own module uses |
| Fields that are never read or never set, and arguments that never vary, by the type checker | A field of a switch's grant and two of the generator, 10 lines in all, which are deleted. `relay.write.read` is never read either |
| Runs of statements with the same shape, calls and fields | Four outside the tests. Two are tables, one is three lines, and one is the trial repeating the planner on purpose |
| Statements of `protocol` that 500 seeds and its own tests never run | Judged by their files' names: the API's half, commissioning and hails, which other tests run. No mechanism that was replaced |
| Comments that name an earlier release | About 100, nearly all at readers of stored data, which must stay. Three flags served only to time or test earlier programs, and are deleted |

Of the growth, 2,871 lines are `systemtest/rig`, which only tests use, and much of which stood in `_test.go` files before.

## The rigs

`deployed` now has what the audit, `bench/orders` and the programs' tests each did for themselves: find the nodes, start one with its log, fill its disk, and point it at a proxy.
That took out 110 lines and added 123, so it gains one place to change, and no lines. The review had estimated 400.

The rest differs for a reason, and was not merged:

| Rig | Its network | Why |
|---|---|---|
| `audit/live` | A socket for each pair of nodes, which records and damages datagrams | It may import nothing of the product |
| `bench/orders` | A socket for each machine | A thousand feeders have too many pairs |
| The cellular tests | The kernel's namespaces and NAT | They test real NAT and a real MTU |
| `systemtest/rig` | In memory, with no processes | It runs in virtual time |

## What is left

Only removing a mechanism would make a difference, and each changes what users see. The largest is one rule for stale orders in place of nine, at an estimated 800 lines: see [tickets](tickets.md).
