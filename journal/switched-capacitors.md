# Switched capacitors

A capacitor with a control was proven only as the model left it, and one that was out was dropped. The proof named that, but a control switches it daily. The 8500-node feeder switches each phase
on its own, so one bank's going out puts 40 to 55 A on the ground elements above it. With the trial drawing each capacitor in or out, 1 of 224 proven small grids failed: a head tripped on cold load.

| Option | For | Against |
|---|---|---|
| Refuse a model with a control | Nothing to prove | The 8500-node feeder and the EPRI circuits have them |
| Add each capacitor's current to each bound, as for an open branch | One solution of the network | It enters seven bounds, each in its own way, and misses what it does to the voltage. Not built |
| Every subset | Exact | 512 studies for the 8500-node feeder |
| **Every subset of the classes, where a class is one sign on the same phases** | A sum of currents in a few directions has its extremes there. No bound changes: whole studies are merged | 8 studies for that feeder. Banks of one class in different places are parted only at each relay |

The trial does mix them. Of the first 400 small grids 219 were still proven, and none failed.

That was luck. With a station's bank out and a pole's bank in, a relay saw 451 A of a far fault that was bounded at 524 A: the first lowers its voltage, and the second cancels part of the fault's lagging current.
Each bank moves a relay's currents one way if it lies below and another if it does not, so `bounds/loss.go` solves the two halves apart. Test: `mixed-capacitors` in `TestTheHighestPickupThatIsProvenSeesEveryFault`.

`import` tries about 30 layouts on the 8500-node feeder, and went from 33 s of processor time to 276. Solving each layout once in place of twice, and failing it first on the grid as it stands, took that to 88.
Doing the second for every grid cost EPRI's J1 its plan: the search compared misses measured with switching against misses measured without. It is now done only where there is more than one class.
