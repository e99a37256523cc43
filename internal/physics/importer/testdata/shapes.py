"""Runs models through their own shapes in the OpenDSS engine, against their plans: shapes.py LIBRARY EPOCHRELAY MODEL...

LIBRARY is DSS C-API's libdss_capi.so. Each model with a daily, yearly or duty shape is imported and planned. The engine
then solves every point of those shapes, with its own load models, sites and controls. A row gives the element that comes
nearest to its lowest pickup. Only a directional phase element overlooks reverse current.
The exit status is 1 if any picks up. Models write their reports beside themselves, so give it copies.
"""
import cmath
import csv
import ctypes
import multiprocessing
import os
import subprocess
import sys
import tempfile
import tomllib

engine = ctypes.CDLL(sys.argv[1])
engine.DSS_Start(0)
engine.DSS_Set_AllowForms(0)
engine.DSS_Set_AllowEditor(0)
engine.Error_Set_EarlyAbort(0)  # a report that fails does not end the script
engine.Text_Get_Result.restype = ctypes.c_char_p
CRASH = 303


def run(command: str) -> int:
    """Returns the number of the last error, or 0."""
    engine.Text_Set_Command(command.encode())
    return engine.Error_Get_Number()


def ask(name: str) -> str:
    run(f"? {name}")
    return (engine.Text_Get_Result() or b"").decode()


def array(function, kind) -> list:
    values, size = ctypes.POINTER(kind)(), (ctypes.c_int32 * 4)()
    function(ctypes.byref(values), size)
    found = values[: size[0]]
    if kind is not ctypes.c_char_p:
        engine.DSS_Dispose_PDouble(ctypes.byref(values))
    return found


def runs(elements: list[str]) -> dict[str, tuple[float, int]]:
    """Gives each mode that has shapes the hours of a step, and the steps that visit all of their points."""
    shaped = [e for e in elements if e.split(".")[0] in ("load", "generator", "pvsystem", "storage", "indmach012", "vsource")]
    found, seen = {}, []
    for mode in ("daily", "yearly", "duty"):
        names = [ask(f"{e}.{mode}").lower() for e in shaped]
        clocks = [(float(ask(f"loadshape.{n}.interval")), int(ask(f"loadshape.{n}.npts"))) for n in set(names) - {"", "none"}]
        if clocks and names not in seen:
            step = min(hours or 1 / 60 for hours, _ in clocks)
            found[mode] = step, round(max(hours * points or 24 for hours, points in clocks) / step)
        seen.append(names)
    return found


def pickups(grid: dict, folder: str, elements: list[str]) -> dict[tuple[str, str], tuple[str, int, bool, float]]:
    """Gives each relay's phase and ground element the engine's element and terminal, its sense of direction, and the lowest pickup of any group."""
    relays = {relay["name"]: relay for relay in grid["relay"]}
    with open(f"{folder}/plan/groups.csv") as file:
        table = [r for r in csv.DictReader(file) if r["pickup_a"]]
    rows = [(r["relay"], r["element"].split("_")[-1], float(r["pickup_a"])) for r in table]
    forward = {r["relay"] for r in table} - {r["relay"] for r in table if r["element"].startswith("reverse")}
    for name, relay in relays.items():
        rows += [(name, kind, e["pickup_a"]) for kind, e in relay.get("fixed", {}).items() if kind in ("phase", "ground") and e.get("pickup_a")]
    lowest = {}
    for name, kind, amps in sorted(rows, reverse=True):
        line = relays[name]["line"].lower().split("~")[0].removesuffix(".switch")
        element = next(e for e in (f"line.{line}", line, f"transformer.{line}") if e in elements)
        terminal = int(relays[name].get("at_to", False))
        if element.startswith("transformer."):  # a proposed relay is on its high side
            kvs = [float(kv) for kv in ask(f"{element}.kvs").strip("[] ,").replace(",", " ").split()]
            terminal = kvs.index(max(kvs))
        lowest[name, kind] = element, terminal, name in forward and relays[name].get("directional", True), amps
    return lowest


def currents(element: str, terminal: int, directional: bool) -> dict[str, float]:
    engine.Circuit_SetActiveElement(element.encode())
    wires, nodes = engine.CktElement_Get_NumConductors(), array(engine.CktElement_Get_NodeOrder, ctypes.c_int32)
    phases = [i for i in range(terminal * wires, (terminal + 1) * wires) if 1 <= nodes[i] <= 3]
    amps, volts = (
        [complex(*parts[2 * i : 2 * i + 2]) for i in phases]
        for parts in (array(engine.CktElement_Get_Currents, ctypes.c_double), array(engine.CktElement_Get_Voltages, ctypes.c_double))
    )
    # Forward is within 90 degrees of a current that lags its voltage by 45.
    seen = [abs(i) for i, v in zip(amps, volts) if not directional or (i * v.conjugate() * cmath.rect(1, cmath.pi / 4)).real >= 0]
    return {"phase": max(seen, default=0.0), "ground": abs(sum(amps))}


def judge(model: str) -> None:
    if run(f'compile "{model}"') == CRASH:
        return print(model, "the engine crashes", sep=",")
    if not engine.DSS_Get_NumCircuits():
        return print(model, "the engine refuses it", sep=",")
    elements = [name.decode().lower() for name in array(engine.Circuit_Get_AllElementNames, ctypes.c_char_p)]
    if not (modes := runs(elements)):
        return print(model, "no shapes", sep=",")
    with tempfile.TemporaryDirectory() as folder:
        for verb, source, out in (("import", model, "g.toml"), ("plan", f"{folder}/g.toml", "plan")):
            if subprocess.run([sys.argv[2], verb, source, "--out", f"{folder}/{out}"], capture_output=True).returncode:
                return print(model, f"{verb} refuses it", sep=",")
        with open(f"{folder}/g.toml", "rb") as file:
            grid = tomllib.load(file)
        names = {element.split(".", 1)[1] for element in elements}
        if lacking := [e["name"] for e in grid.get("site", []) + grid.get("load", []) if e["name"].split("~")[0] not in names]:
            return print(model, f"the engine lacks {lacking[0]}", sep=",")
        lowest = pickups(grid, folder, elements)
    most, solved, unsolved = dict.fromkeys(lowest, 0.0), 0, 0
    for kind in ("fault", "relay", "recloser", "fuse"):  # the model's devices must not shed the load that is to be seen
        run(f"batchedit {kind}..* enabled=no")
    for mode, (hours, steps) in modes.items():
        run(f"set mode={mode} stepsize={hours * 3600} number=1 hour=0 sec=0 maxiterations=100 maxcontroliter=200")
        for _ in range(steps):
            run("solve")
            if not engine.Solution_Get_Converged():
                unsolved += 1
                continue
            solved += 1
            flows = {place: currents(*place) for place in {value[:3] for value in lowest.values()}}
            for key, (*place, amps) in lowest.items():
                most[key] = max(most[key], flows[tuple(place)][key[1]] / amps)
    worst, picked = max(most, key=most.__getitem__), {name for (name, _), share in most.items() if share >= 1}
    print(model, "proven", len({name for name, _ in most}), len(picked), solved, unsolved, *worst, f"{most[worst]:.3f}", sep=",")
    sys.exit(bool(picked))


print("model,result,relays,picked_up,points,unsolved,nearest,element,share_of_pickup", flush=True)
failed = False
for path in sys.argv[3:]:
    child = multiprocessing.get_context("fork").Process(target=judge, args=(os.path.abspath(path),))  # some scripts crash the engine
    child.start()
    child.join()
    failed = failed or child.exitcode != 0
sys.exit(failed)
