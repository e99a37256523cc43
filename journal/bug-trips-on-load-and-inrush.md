# Proven relays that trip on load or inrush

An independent test of the protection engineer's commands found the first three. The trial of an island's grid side then found the fourth.

| Tripped on | Cause | Fix |
|---|---|---|
| A reactor beside a lagging load | The larger of two reactive currents was taken, which is right only if they are opposed | They add. Reactors are also counted apart, since a capacitor that hides one may be cut off |
| An isolating bank's inrush | Any bank between equal voltages was a regulator | A regulator also has like windings, and at most 2% of reactance. The proof names each |
| The inrush of laterals on one phase, renumbered by `to_nodes` | Ratings were added by each bus's own node numbers | They are added by the source's. Loads' profiles had the same mistake |
| Residual inrush with a lateral or a boundary open | The ratings were those of the whole feeder, which is better balanced | Each branch is opened in turn, as it is for load |

`TestEveryStateOfASmallGridIsProven` shows each. The trial had shared the second and third mistakes, and no longer does.
