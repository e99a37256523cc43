# The retained record is each leader's own

## Problem

The log keeps only the present state, and an enquiry after a fault needs a relay's group at a past
time, with the certificate. A busy zone certifies up to hundreds of epochs a second, and nothing may
be added to the switching path.

## Options

These were reasoned, and only the last was built.

| Option | Cost | Gives |
|---|---|---|
| Relays' confirmations in the Raft log | A round for each switch, in the way of changes | Survives any one disk |
| Every agent keeps every certificate | About 450 bytes an epoch on each | What was assigned, not what the relay did |
| **The leader keeps confirmations, and the certificates that moved something** | A line for each, on another goroutine | What the relay itself said |

In the Larkspur storm, 11,800 epochs a minute lead to about 2,000 group changes, so most
certificates are left out.

## What it gives up

A query reads all of a zone's agents. Where the record cannot know, as for a silent relay or a zone with no
leader, the answer says so and does not guess.

## Copies

At first a lost disk took the terms that its agent had led, and the advice was to back the folders up. But
replacing a machine is routine, and took up to 90 days of evidence with it. Only the last option was built.

| Option | Trouble |
|---|---|
| The leader sends each entry to the others | A lost datagram leaves a copy that is wrong and does not know it |
| The API keeps a copy | It is optional, and keeps nothing |
| **Each agent asks the others for the bytes that follow its copy** | Three times the disk, and about ten datagrams a zone every 10 s |

A copy is a prefix, so the query's rule for doubt holds for it unchanged. A term is lost only if the disks of all
of its zone's agents are replaced within the retention.
