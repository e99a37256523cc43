# A cancelling that had failed ended a later order

## The problem

Independent tests of load and of switching each found this. An order was repeated and then cancelled at a cut-off API, both in vain. It was given again at the other API, and confirmed. When the link returned, a held feeder went to normal with no alarm.

## The cause

Each API counted the repeats of an order for itself. Both reached 1, and a cancelling won a tie.

## The fix

An order keeps the keys of the requests that gave it, in `wire.Words`. A cancelling ends those that it has seen, and the order stands while any other is left. Copies join in any order.

A plain set of keys would grow without end. So each API's last 32 are kept, and an older copy joins into nothing. Counts in stored logs are read as words, with their old meaning.

## The cost

About 20 bytes for each request in the log, and no new round trip. Datagrams have version 6, since an earlier agent cannot read such an entry.

## Tests

`TestACancellingThatFailedEndsNoRepeatThatItNeverSaw`, those in `operator/words_test.go`, and the model `words`.
