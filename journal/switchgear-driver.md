# Switchgear is driven as a relay

## Problem

The search ran a node beside switchgear, and `deploy` refused a device for a transfer. So no deployment could run that node.

## The driver

| Option | |
|---|---|
| A driver and three emulated ports of its own | It would repeat the connection, the reset of a late write, polling and reports. Not built |
| Two breakers, each with its own address | The node's three positions would then be worked out in the driver, where no seed runs. Not built |
| **One controller, seen as a relay with a bit for each position** | DNP3, MMS and Modbus came at once. The logic in the controller is the price |

## Who keeps an operator's request

The node took its request only from the switchgear, so the console could not have asked for a restoration.

| Option | |
|---|---|
| Refuse, as for a site with an inverter | A control room would lose a job by fitting a device |
| The node | It has no disk. After a restart it would find a closed tie with no request, open it, and close the section onto its fault |
| The zone's log | A transfer has two zones, and the request would need a rule of its own in the models |
| **The controller, by a pulse** | To the rest of the node that is the control system changing its mind, which the search draws at any time |

Each repeat of the API's datagram earns one write. A request that is kept in the node until it can be written would close a tie an hour after
its operator had been told that it failed. The write itself is tested on the running cluster, and not by the search.

## What the model hid

The modelled switchgear never trips. A real tie that trips is open, asked for and permitted, and the node would close it again. So `local` is
required, and stands for a lockout too.
