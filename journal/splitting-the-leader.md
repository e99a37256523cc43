# Splitting the leader

## The problem

`agent.leader` had 194 methods, spread over short files that hid one object. Any of them could assign any field:
a relay's `moveAfter` was set from four files, and a site's report wrote the switches' state directly. Fixes had landed as
extra terms in conditions, many of which no seed exercises. A rewrite could have dropped those unnoticed, so the leader was only moved.

## What was done

Each commit left the digests of 400 seeds (`go run ./planted/digest`) as they were.

1. The decisions moved to `protocol/zone`, behind the interfaces `Link` and `Replica`, and contact moved to `protocol/peer`.
   `Proof` moved to `wire`, so that `zone` imports no Raft.
2. The state got six owners. Each write across them became a method, such as `retryAt`, `readAgain`, `noteStep` or `foundInMode`.
   `node.Modes` is no longer kept whole: `switches` has three of its fields, and `modes.next` puts it together.
3. Long conditions got names, and assignments left the heads of `if` and `switch`. A term that sets a wake-up still follows the same terms.
4. `Unknown` and `Stated` became `certainty`. `local` and `astray` became `holder`.
5. Eleven of the models' rules are asserted, most of them where a grant or a permit is numbered.

| `agent`, with `zone` and `peer` | Before (22a11bb8) | After |
|---|---|---|
| Methods of the leader | 194 | 33 |
| Of `modes`; `switches`; `leases`; `people`; `desk`; `sites` | | 46; 46; 44; 32; 27; 19 |
| Of `Agent` | 41 | 42 |
| Conditions of five or more terms | 39 | 0 |
| Assignments in the head of an `if` or a `switch` | 26 | 0 |
| Assertions | 5 | 16 |
| Lines, without tests | 4,716 | 5,384: 748 in `agent`, 4,516 in `zone`, 120 in `peer` |

The leader and each owner also have three methods of `tenure`, which holds the facts of the term and no decision.
100 seeds took 24.9 to 26.6 s of processor time before and 23.6 to 26.0 s after, in three alternating runs on a busy machine.
Other work landed in between, so that shows only that there is no large cost.

`TestTheLeadersStateHasSmallOwners` holds both rules. It first failed on `switches`, which had 51 methods with the embedded ones.
`TestEachWayRoundAnOwnerIsNoticed` gives it nine ways to write another's field, among them an alias and a method that changes its receiver.
It does not follow a pointer that a call returns into a type of another package.

The 57 planted bugs and 63 planted rules that were run again, which include all that touch this code, are still caught.

## Choices, and what went wrong

- The owners do not embed one another, nor the leader. That would have kept every call as it was, and with it the one object.
- Six packages would have let the compiler keep the rule, but modes, people and switches call each other both ways.
- The test first counted every `&field` that is passed as a write, and so refused five calls that only read. It now looks at the function called.

## What is left

- Owners still read each other's fields, and each names three to five of the others.
- `modes` and `switches` each have room for one more method. Finding a new log's mode, and the roll, could become types of their own.
- `out` and `outAskedBack` are still two fields. Some questions still change state: `reached`, `set`, `putBack`, `unbound`, `permitsWait` and `sendsLong`.
- The rest of `protocol` has 31 long conditions and 46 assignments in heads, and `Replica` has 109 methods.
