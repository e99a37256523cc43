# People have names

One shared token gave any order under any name, so the record could not say who had done what.

## Telling a checked name from a claimed one

The shared tokens must keep working, and old logs and records are full of unchecked names.

| Option | Finding |
|---|---|
| Record a person as `ada`, and mark the shared token's names | All that was claimed as `ada` before she was added would pass for hers. Every program's `by` would change, and its holds would become another's |
| A flag beside the name | It needs a new field in the log, the record, the history, each answer and each page, and any place that forgot it would show a claim as a fact |
| Mark the checked name, as `user:ada` | Chosen. No format changes, and ownership of holds and orders follows from comparing names as before |

A shared token's name is changed only if it looks like the mark or is a listed person's. Refusing those would have stopped a program that works today.
A name that an earlier release recorded as `user:ada` cannot be told apart.

## Rights

They are checked in one place, before an order counts as the latest word on anything. A kind of route that the check does not know needs every feeder, and `TestNobodyActsUnderAnothersNameOrOutsideTheirZones` walks the table of routes.
A cancelling is checked where its editions are chosen, under the same lock, since another API can give that id to a wider order meanwhile.

`--all` is refused to someone with only some zones. Narrowing it would answer "all feeders are in fast trip" to a person who may have meant the utility.
A list with another's feeder is refused whole, unlike one with a misspelt name, since it is probably the wrong desk's list.

## Removal

A removed token joins the revoked keys, which each API remembers in its data folder. With the list alone, copying an older folder would have brought the person back.
Rights cannot be edited for the same reason: the older, wider entry would have the same token. A restore revokes everyone's.
