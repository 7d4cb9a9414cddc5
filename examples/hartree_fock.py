"""The Hartree-Fock energy of water, with the two-electron integrals and the Fock matrix in global arrays.

    ferry run --nodes 3 --ranks-per-node 2 --survive -- python3 hartree_fock.py [BASIS]

Kill a node while it runs, and the energy stays the same, although nothing here deals with failure. Ranks that are started
again join the pool that is open, which takes only the lines with declare_inputs, catch_up, admit and is_newcomer.
Psi4 supplies the integrals and an energy to compare with; `psi4 --psiapi-path` shows how to let Python find it.
"""
import itertools
import math
import sys

import ferry
import numpy as np
import psi4

WATER = "O\nH 1 0.96\nH 1 0.96 2 104.5\nsymmetry c1"
QUANTUM = 2.0**-44  # Sums are exact at this resolution, so their bits do not depend on who adds what, or when.


def add_integrals(eri, integrals, basis):
    """Fills in all (pq|rs), and seals them. A task computes those of one pair of shells."""
    shells = [slice(shell.function_index, shell.function_index + shell.nfunction)
              for shell in map(basis.shell, range(basis.nshell()))]
    pairs = list(itertools.product(range(len(shells)), repeat=2))
    n = basis.nbf()
    for task in ferry.tasks(len(pairs), outputs=[eri], admit={"eri": eri}):
        p, q = pairs[task]
        block = np.empty((basis.shell(p).nfunction, basis.shell(q).nfunction, n, n))
        for r, s in pairs:
            part = block[:, :, shells[r], shells[s]]
            part[...] = np.asarray(integrals.ao_eri_shell(p, q, r, s)).reshape(part.shape)
        eri.accumulate((shells[p], shells[q]), block)
    eri.seal()


def add_repulsion(total, eri, density, **state):
    """Adds 2 J - K. A task reads one tile of integrals, which adds to a block of J and to some rows of K."""
    edge = eri.tile[0]
    rows = [slice(start, start + edge) for start in range(0, len(density), edge)]
    pairs = list(itertools.product(rows, repeat=2))
    for task in ferry.tasks(len(pairs), outputs=[total], admit={"eri": eri, "total": total, **state}):
        p, q = pairs[task]
        block = eri[p, q]
        total.accumulate((p, q), 2 * np.einsum("pqrs,rs->pq", block, density))
        total.accumulate(p, -np.einsum("pqrs,qs->pr", block, density[q]))


def density_of(fock, overlap, occupied):
    values, vectors = np.linalg.eigh(overlap)
    orthogonaliser = vectors / np.sqrt(values)
    orbitals = orthogonaliser @ np.linalg.eigh(orthogonaliser.T @ fock @ orthogonaliser)[1][:, :occupied]
    return orbitals @ orbitals.T


def hartree_fock(molecule, basis):
    integrals = psi4.core.MintsHelper(basis)
    overlap = np.array(integrals.ao_overlap())
    core = np.array(integrals.ao_kinetic()) + np.array(integrals.ao_potential())
    occupied = round(sum(map(molecule.Z, range(molecule.natom())))) // 2

    n = basis.nbf()
    state = ferry.catch_up() or {"eri": ferry.zeros((n, n, n, n), tile=(4, 4, n, n))}
    with state["eri"] as eri:
        if "iteration" not in state:
            add_integrals(eri, integrals, basis)
        repulsion = state.get("repulsion", np.zeros((n, n)))
        for iteration in range(state.get("iteration", 1), 200):
            density = density_of(core + repulsion, overlap, occupied)
            with state["total"] if ferry.is_newcomer() else ferry.zeros((n, n), sums="exact", quantum=QUANTUM) as total:
                add_repulsion(total, eri, density, repulsion=repulsion, iteration=iteration)
                previous, repulsion = repulsion, np.array(total)
            energy = molecule.nuclear_repulsion_energy() + np.sum(density * (2 * core + repulsion))
            if ferry.rank() == 0:
                print(f"iteration {iteration:2}: {energy:.10f}", flush=True)
            if ferry.agree(np.abs(repulsion - previous).max() < 1e-6):
                return energy
    raise RuntimeError("the iterations do not converge")


def main():
    basis_name = sys.argv[1] if len(sys.argv) > 1 else "cc-pVDZ"
    psi4.core.be_quiet()
    molecule = psi4.geometry(WATER)
    molecule.update_geometry()
    psi4.set_options({"basis": basis_name, "scf_type": "direct", "e_convergence": 1e-11, "d_convergence": 1e-9})

    ferry.declare_inputs()  # It reads no files of its own.
    with ferry.session(carry_on=True):  # Its rank decides only who prints the iterations.
        energy = hartree_fock(molecule, psi4.core.BasisSet.build(molecule, "ORBITAL", basis_name))
        for _ in ferry.tasks(1):  # One rank prints, and another if that one dies.
            print(f"ferry: {energy:.10f} hartree\nPsi4:  {psi4.energy('scf'):.10f} hartree", flush=True)


if __name__ == "__main__":
    main()
