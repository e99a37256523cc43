# Splitting the largest types

## Problem

Each fix had added its fields and methods to whichever type was nearest. The files were short, but they hid a few large objects:

| Type | Before | After |
|---|---|---|
| `control.Client` | 198 methods and 32 fields, and a `zone` that every file extended | 43 methods, and parts with their own state. The largest, `picture.Zone`, has 76 |
| `site.gear` | 51 fields, of which 16 were flags | `switchgear.Switch`: a reading, a write, an order, the stops and the course |
| `replica.Replica` | 129 methods | 98 |
| `deploy.Deployment` | 110 methods | 96 |

`hosting/record` was one package of 5,157 lines, in which a search could reach into the recorder. The checker kept its figures beside its verdicts.

## What was chosen

**The client is split by who owns the state.** `picture` keeps what was heard. The parts that give orders each keep their own state for a zone, in a slice
by its number, where that used to be embedded in the zone. They read the picture and never write it. A view's consequences come back from `Watcher.Hear` as a
value, and `control` hands each to the part that it concerns. `describe` is functions of a picture and a time.

**One lock still guards all the parts.** Nearly every decision reads a zone's picture and the part's own state together, so separate locks would change which
interleavings are possible. That belongs with making orders a state machine, and not with a move.

**A switch reaches its node through an interface of seven methods,** so its tests need no link. Four groups of flags became named states:

| State | Replaces | Values |
|---|---|---|
| An order's | `ordered`, `dropped` | over, waiting, dropped, landed |
| A command's | `pending`, and whether the command wrote | none, read sent, write sent |
| The watch between readings | `gap`, `lapsed` | unbroken, travelling, blind, lost |
| A remote switch's basis | `byHand`, `presumed` | told, by hand, presumed |

Naming them showed two states that no comment had mentioned. An order can be dropped and then land all the same, and a watch can lapse with no gap between readings.

**Three parts of `service` and `replica` could stand alone,** since each is a format with its own state:

| Package | From | What it is |
|---|---|---|
| `hosting/nodeconfig` | `service` | A node's configuration, the list of APIs and fences |
| `hosting/memory` | `service` | The store of a relay's or a site's facts |
| `protocol/durable` | `replica` | An agent's log as it is stored, and its label. The record no longer imports Raft for it |

`service` went from 5,075 lines to 4,168, and `replica` from 3,287 to 3,072. The runner and the agent's chores stayed, since both reach into `Node`'s private state throughout.

**A test holds the limit** of 100 methods in `protocol` and `hosting`: `TestNoTypeOfTheProductHasOverAHundredMethods`. It counts embedded methods too.

## What was tried or weighed, and lost

- **The open change in `describe`.** The events say when a change stalls, and they are made while a view is taken in. So the route and what a change waits for stayed in `picture`,
  which has 2,700 lines where 1,400 were planned.
- **`known` and `stale` as one state of a reading.** All four combinations occur, since a report can come while a read is unanswered. They stay flags.
- **A type for a deployment's keys.** It took 21 methods, but had no state of its own, and nearly all of them reached back to the deployment. It was dropped.
  `deploy.Access` is a thin view too, but its subject has its own files.
- **Owners with pointers back to the replica.** That would have given a low count and the same coupling. Only methods that need nothing but their part and a few arguments were moved.
  Recovery is the part that is left to take out.
- **Each of the record's packages with its own tests.** Most write a record and then ask it, and some write lines as the first release did, which needs the recorder's inside.
  They are in `record/write`. The function that tests swapped in to read whole files became `Searcher.ReadsAll`.
- **`copy` as a package's name.** It would hide the built-in function, so it is `copier`.

## How it was checked

The digests of 400 seeds were the same before and after each move of simulated code. Each planted change whose text had moved was built again, and was still noticed.
The search does not run the client, so that rests on the tests of whole deployments.

Exporting a name can change behaviour without an error. A field can appear in JSON, or hide one of an embedded type, as a relay's `epoch` would have hidden its move's `Epoch`.
The moves were made by a script that knew the types, and listed both cases.
