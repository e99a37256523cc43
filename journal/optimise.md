# Solving the meshed overcurrent problem without a solver

**Problem.** Plugs are discrete and multipliers continuous, and the answer needs a proof. The usual route is a
mixed-integer programme, but Go has no solver for one without cgo.

**Options.**

| Option | Outcome |
|---|---|
| Simplex for every choice of plugs | 7^14 programmes for the 8-bus system. Kept as the tests' oracle, up to 6 relays. |
| A search heuristic | Not built: it gives no proof. |
| Monotone bounds for each relay and plug, with branch and bound | Both published systems in under 10 ms; the 3-bus in one node. Chosen. |

Each constraint bounds one multiplier from below by another, so there is a least solution and iteration finds it.

**What failed.** Depth-first search alone was fine to 80 relays, but never returned to its early choices. With 2 s,
three 160-relay meshes had gaps of 21%, 7.9% and 13%. Solving patches of 12 relays exactly made those 2.4%, 3.2%
and 0, and two 400-relay meshes went from 8.7% and 4.8% to 1.8% and 1.7%.

Three of the six largest meshes give no settings in 2 s. A first guess with each relay on the plug that delays its
backups least found none for them either, and failed on a feasible 40-relay mesh, so it was removed. Whether those
three have any solution is unknown.

The search without patches is the parent of commit 3c51275. That first guess was never committed.

## Results

On commit 77b3900, on one core of a busy virtual machine. The published systems are from T. Amraee (IEEE Trans. Power
Delivery 27(3), 2012), and the totals from A. A. Kida et al. (Electric Power Systems Research 181, 2020).

| System | Published best | Found |
|---|---|---|
| 3-bus, two configurations | 1.5987 s | 1.5987 s, proven |
| 8-bus | 8.4271 s | 8.4271 s, proven |

Random meshes are harder, since each pair has a near and a far fault. These are three of each size with eight
plugs and a limit of 2 s (`go test -bench Mesh -benchtime 1x ./internal/planning/docr`).

| Relays | Result |
|---|---|
| 40 | Proven in 75 ms or less |
| 80 | Proven in 1 s or less |
| 160 | One proven in 1.4 s; gaps of 2.4% and 3.2% |
| 400 | Gaps of 1.7% and 1.8%; for one, neither settings nor a proof that there are none |
| 2,000 | A gap of 11%; for two, neither |
