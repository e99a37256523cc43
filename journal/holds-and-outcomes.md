# Holds, and what an order came to

A second hold in one name replaced the first, a release was credited to the holder, and an order for a mode could be `finished`
with a relay off its group. All were seen in a browser against a training cluster. The log kept one note for each name, all notes
in every entry with an order and in every view, and one last order for all operators. The API made events by comparing lists.

## What tells one hold from another

| Option | Why not, or why |
|---|---|
| The name, as before | Two crews share one hold |
| Every `PUT` is a new hold | The docs say that every order can be repeated. A client that repeats after a 504 would leave a hold that its one release cannot lift |
| The log's count | A site's hold is in several logs, and a client that got no answer cannot name its hold |
| **An id from the client, or else name and reason** | Chosen. A client that gives none keeps working, unless it has two holds: its release is then refused, which leaves the feeder held |

The zone decides what is a repeat, and not the API: an order that timed out can land between the API's look and its next order.
A release with no name used to lift the hold of a lost log along with any other nameless one. It no longer does, since that could free a crew.

## Sending notes

With 98 long holds the API's node received 137 kB a second, and an order took 5 to 14 s at 10% loss, against 0.6 s with none.

- Leaving notes out of a view while they are unchanged mends only the first: the entry of each order still carried all of them.
- So an entry carries the notes that change, and a view those after the asker's count, 3 KB at a time. In virtual time, with
  20 to 60 ms and 10% lost, one run of `TestHoldsDoNotLoadALink` gave 5.2 and 5.0 kB a second, and 1.01 and 1.03 s an order, with 1 hold and with 98.
- A zone is not `live` until the API has every page, because a live reading promises every hold. After a restart of the API that costs a round trip for each page.
- Released holds and other orders stay in the book, 32 of them. That gives each event its author from the log, even for an order whose request had timed out.
- Counting characters lets 100 holds reach 104 KB, and a message was bounded at 80 KB: an agent with an empty disk could never have recovered.
  The bound is now 320 KB. A whole state is still one message, so on a lossy link a zone with that many long holds recovers an agent slowly.

An entry with no order is still written as version 2, so that agents can be updated one at a time.

## Refusals

A site's hold and a transfer touch several zones. Undoing a half-taken order would be visible, and can itself fail. A dry run in every
zone first would keep a hold from the zones that answer while one does not. So the API first asks its copy of each book, with the zone's own
function, or the leader's own word on what it would decline. What slips through is named in the answer.

A transfer that is declined after asking is taken back. A plain withdrawal could cross with a permit that another operator has acted on, so the node
takes it back only while it has none. The API does not ask if the node had restarted, since the tie may have been closed all along. On feeders without modes,
a leader could instead keep renewing the tie's promise. That needs new field nodes, and still ends when the leader does.

Two holds with one name, one reason and no id stay one. Nothing tells the second from a repeat whose first answer was lost, and the answer says which it was taken for.

## Streams

500 streams that read nothing, over 5,000 events, on two cores of a busy machine: an order took 1.6 s, since writing their backlogs had the processor.
A limit on their number would refuse readers that cost nothing. With one pace for all of them it took 0.04 s. Each is one run.

## The console

Marking an outcome as old after some seconds would hide a permit that stands, and show one that was returned at once. Watching events would miss
a permit that a hold revokes. So each outcome reads its own facts again at every poll.

## Whether the tests can fail

Twenty-two reverts of one line were each run against a test meant for it. Six escaped at first. Five of those tests were made sharper: the shift now knows which of its orders
are malformed, and cuts off whole zones more often. The sixth, every note in each entry, is caught by the protocol's count of bytes and not by the API's times.
