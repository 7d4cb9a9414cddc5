"""Prints what compare.py measured. `runs` maps each runtime of one row to the figures of each of its runs."""

import statistics

from rows import KIBIBYTES, SHAPES, TRANSFERS


def is_cost(figure):
    return figure.endswith(("_us", "_us_per_op", "_cores"))


def medians(runs, figure):
    return {runtime: statistics.median(run[figure] for run in its) for runtime, its in runs.items() if its}


def best_of(names, values, figure):
    return (min if is_cost(figure) else max)((name for name in names if name in values), key=values.get, default=None)


def ratio(value, reference, figure):
    """Above 1 is better."""
    return reference / value if is_cost(figure) else value / reference


def print_figure(name, row, runs, figure, rounds):
    values = medians(runs, figure)
    reference = best_of(row.references, values, figure)
    for runtime, median in values.items():
        notes = []
        if reference and runtime not in row.references:
            notes.append(f"{ratio(median, values[reference], figure):.2f} x {reference}")
        if figure == "ops_per_s" and "floor_cpu_us_per_op" in runs[runtime][0]:
            cpu, floor = (statistics.median(run[key] for run in runs[runtime])
                          for key in ("cpu_us_per_op", "floor_cpu_us_per_op"))
            notes.append(f"{cpu:.1f} us of CPU per operation, {cpu / floor:.1f} x the floor of {floor:.1f}")
        if len(runs[runtime]) < rounds:
            notes.append(f"{len(runs[runtime])} of {rounds} rounds")
        worst = (max if is_cost(figure) else min)(run[figure] for run in runs[runtime])
        digits = 2 if median < 100 else 0
        line = f"{name:14} {figure:24} {runtime:14} {median:9.{digits}f} {worst:9.{digits}f}  {'; '.join(notes)}"
        print(line.rstrip())


def print_transfers(name, row, runs):
    def cell(figure):
        values = medians(runs, figure)
        reference = best_of(row.references, values, figure)
        return f"{values['ferry'] / values[reference]:6.2f}" if reference else f"{values['ferry']:6.0f}"

    has_peers = any(runs.get(peer) for peer in row.references)
    print(f"\n{name}: " + ("ferry over the best peer on each shape" if has_peers else "MB/s"))
    print(f"{'KiB':23}" + "".join(f"{size:6}" for size in KIBIBYTES))
    for shape in SHAPES:
        print(f"{shape:23}" + "".join(cell(f"{shape}_{size}k_mb_per_s") for size in KIBIBYTES))


def print_tables(rows, results, rounds):
    if plain := [name for name, row in rows.items() if row.figures != TRANSFERS]:
        print(f"\n{'row':14} {'figure':24} {'runtime':14} {'median':>9} {'worst':>9}  ratio (above 1 is better)")
    for name in plain:
        for figure in rows[name].figures:
            print_figure(name, rows[name], results[name], figure, rounds)
    for name, row in rows.items():
        if name not in plain and results[name].get("ferry"):
            print_transfers(name, row, results[name])
