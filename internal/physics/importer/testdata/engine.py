"""Prints what the OpenDSS engine gives for scripts: engine.py LIBRARY SCRIPT...

LIBRARY is DSS C-API's libdss_capi.so. Loads are impedances, and sites and controls are off. Each row has a
script's name, a bus, and the amps on phases A, B and C in a bolted fault on all of them, then the amps from its
first phase to ground through 5 ohms. A script that the engine refuses has no rows.
"""
import ctypes
import os
import signal
import sys

import numpy

engine = ctypes.CDLL(sys.argv[1])
engine.DSS_Start(0)
engine.Solution_Get_Frequency.restype = ctypes.c_double


def run(command):
    engine.Text_Set_Command(command.encode())
    return engine.Error_Get_Number() == 0


def array(function, kind):
    values, size = ctypes.POINTER(kind)(), (ctypes.c_int32 * 4)()
    function(ctypes.byref(values), size)
    return values[: size[0]]


def phasors(function):
    return numpy.array(array(function, ctypes.c_double)).view(complex)


def solve(path):
    sites_off = [f"batchedit {kind}..* enabled=no" for kind in ("generator", "pvsystem", "storage", "indmach012", "fault")]
    commands = [f'redirect "{path}"', *sites_off]
    if not all(map(run, commands)):
        return
    # A change of frequency makes the engine drop the matrices that it has kept from before later edits.
    hertz = engine.Solution_Get_Frequency()
    refresh = [f"set frequency={hertz + 1}", "solve", f"set frequency={hertz}", "solve"]
    if not all(map(run, ["set controlmode=off loadmodel=admittance", *refresh, "solve"])):
        return
    nodes = [name.decode().lower() for name in array(engine.Circuit_Get_YNodeOrder, ctypes.c_char_p)]
    volts = phasors(engine.Circuit_Get_YNodeVarray)
    ohms = numpy.linalg.inv(phasors(engine.Circuit_Get_SystemY).reshape(len(nodes), -1).T)
    for bus in sorted({node.split(".")[0] for node in nodes}):
        phases = [phase for phase in range(3) if f"{bus}.{phase + 1}" in nodes]
        rows = [nodes.index(f"{bus}.{phase + 1}") for phase in phases]
        if rows:
            amps = numpy.zeros(4)
            amps[phases] = abs(numpy.linalg.solve(ohms[numpy.ix_(rows, rows)], volts[rows]))
            amps[3] = abs(volts[rows[0]] / (ohms[rows[0], rows[0]] + 5))
            if numpy.isfinite(amps).all():
                print(os.path.basename(path), bus, *(f"{a:.7g}" for a in amps), sep=",", flush=True)


print("script,bus,a,b,c,ground", flush=True)
for script in sys.argv[2:]:
    if os.fork() == 0:  # some scripts crash or hang the engine
        try:
            signal.setitimer(signal.ITIMER_PROF, 0.2)
            solve(os.path.abspath(script))
        finally:
            os._exit(0)
    os.wait()
