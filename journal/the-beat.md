# One beat between two processes

## Problem

Every zone found out by itself what was true of a whole machine. An idle zone's leader sent 27 datagrams a second to and from its followers, and a late machine was sent up to five times as many.

## The design

A node gives a peer a pledge over their own link, and the two processes' beat lists the pledges that have ended (`protocol/beat`, and the model `beat`).
A follower pledges that it is still in the term, so a beat confirms a leader as a heartbeat's answer did. A leader pledges that it still leads, which bears only on timing.
Probes, brisk heartbeats, grace and lateness now belong to the pair. With no pledge, a zone sends its own heartbeats, so a beat that fails costs time and no more.

| Option | Why not |
|---|---|
| Seal the beat with the keys of any two of its nodes | One stolen key could then confirm the deposed leaders of every other zone. Not built |
| A secret for the pair, handed over each zone's link | The thief of one key would be handed it too. Not built |
| A bit for each pledge | 20,000 relays need several datagrams, and a bit that is used again can vouch for the last pledge that had it. Not built |
| Have nodes withdraw their pledges | Each path that ends a term would have to remember to. Asking them all before each beat costs a function call each |
| Keep each zone's heartbeats, and only align them | They would share packets, but each is still sealed twice and steps three agents. Not built |

## What went wrong

- The first model passed with two of its rules taken out. A step that begins with `if` shares its `else` with the whole loop in Promela, so no beat was ever sent without an ended pledge.
- A follower answered its leader before it had taken the leader's word in, so each pledge and each warning took a second heartbeat.
- A new pair counts as silent until it is heard. A new leader left such a follower out of its round trip, and with 400 ms each way stepped down for ever.
- Each follower's process finds a silence at its own beat, so the heir was often not the first. The others now wait one heartbeat longer, unless there is work.
