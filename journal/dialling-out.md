# Gateways behind NAT

## The problem

Agents sent only to configured addresses, and the port never read a packet's source. In a namespace behind nftables masquerading, a gateway never connected.
One whose address changed stayed silent until every agent was reloaded.

## Choices

**Who is followed.** Only a peer whose machine has no `host`. Following everyone would have let anyone who can copy a datagram divert an existing deployment's routes, and would have made its firewall list false.

**What moves a route.** "The newest authentic datagram" is not enough. One that was kept back is still the newest if nothing has followed it, and a follower hears nothing sealed for days.
The link already bounds when a datagram was sent, by its echo, so the rule also asks for an age of under 3 s. That covers a minute of drift at 4%, and a slow round trip.
After a restart nothing old is sealed for the new boot. `models/route` needs each of these, and holds in 366,144 states.
Nothing can tell a copy that overtakes its original; the next datagram or knock takes the route back.

**What keeps a path open.** Sizes include the label and the IPv4 and UDP headers. The months are for one peer, every 28 s. The first two are worked out from the formats, and were not built.

| Keep-alive | Bytes | MB a month | |
|---|---|---|---|
| A full greeting | about 108 | 10 | Two followers and one API alone take the whole 30 MB |
| A brief datagram | 55 | 5.1 | Its echo grows old unless it is answered, so it cannot show that it is fresh |
| A knock, which brings a probe if its address is new | 40 | 3.7 | Chosen. A new address costs one more round trip |

The knock's tag is fixed, and only keeps strangers from using an agent to send probes to others. Passing the API's datagrams through an agent would save its knocks, but a rollout asks gateways while no agent runs.

**An agent's restart.** Without a stored route, an agent that leads soon after a restart waits for a knock: up to 2 s, or 28 s on a metered link. With `routes-NODE.json`, killing all three agents and the API,
starting them and finishing an order on a metered relay took 0.38 and 0.54 s in the two layouts.

**A node that is left on its old machine.** With fixed addresses it is cut off because nothing is sent there. One that dials out would be followed, in turn with its successor.
Refusing every boot that has been replaced would lock the right one out whenever the wrong one started last. So the pair's secret is bound to the machine's name instead.

## Measured

`TestOrdersFinishBehindNAT`, in both layouts, with random ports and an MTU of 1,280: an order takes 0.06 s behind NAT, 0.9 and 1.9 s just after a change of address, and 0.9 and 1.8 s just after the mappings have expired.
The search finds a route that is followed at any age, and a probe that goes to the old address, within 270 seeds each.
