"""Reads a network and faults as JSON, and prints what power-grid-model finds for each fault."""

import json
import sys

import numpy as np
from power_grid_model import PowerGridModel, initialize_array


def table(component, rows):
    array = initialize_array("input", component, len(rows))
    for key in rows[0]:
        array[key] = [row[key] for row in rows]
    return array


def phasors(size, angle):
    return np.stack([size * np.cos(angle), size * np.sin(angle)], axis=-1).tolist()


case = json.load(sys.stdin)
faults = case.pop("fault")
network = {component: table(component, rows) for component, rows in case.items()}
results = []
for fault in faults:
    model = PowerGridModel(network | {"fault": table("fault", [fault])})
    # The least voltage factor is 1 above 1 kV.
    out = model.calculate_short_circuit(short_circuit_voltage_scaling="minimum")
    results.append(
        {
            "fault": phasors(out["fault"]["i_f"], out["fault"]["i_f_angle"])[0],
            "lines": phasors(out["line"]["i_from"], out["line"]["i_from_angle"]),
        }
    )
json.dump(results, sys.stdout)
