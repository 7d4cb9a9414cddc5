"""The density-fitted MP2 correlation energy of water, as three contractions of global arrays and a pool of tasks.

    ferry run --nodes 3 --survive -- python3 df_mp2.py [BASIS]

Kill a node while it runs, and the energy stays the same, although nothing here deals with failure. Psi4 supplies the
integrals, the orbitals and an energy to compare with; `psi4 --psiapi-path` shows how to let Python find it.
"""
import functools
import importlib
import sys
from typing import Any

import ferry
import numpy as np

FIXED = "\nsymmetry c1\nno_com\nno_reorient"
WATER = "O\nH 1 0.96\nH 1 0.96 2 104.5" + FIXED


def mp2(integrals: Any, fitting: Any, occupied: Any, virtual: Any, gaps: Any) -> float:
    """From (Q|mn), the inverse root of (P|Q), the orbitals' coefficients, and their energies' differences [i, a]."""
    b = ferry.einsum("Qmn,ni->iQm", integrals, occupied)
    b = ferry.einsum("iQm,ma->iQa", b, virtual)
    b = ferry.einsum("iQa,PQ->iaP", b, fitting, tile=(-(-len(gaps) // ferry.size()), gaps.shape[1], len(fitting)))
    b.seal()

    # All of (ia|jb) would take far more room than b, and half of it is the other's transpose. So a pool makes one pair
    # of occupied orbitals at a time, and begins with the longest task.
    rows, energies = functools.lru_cache(64)(b.get), ferry.zeros(len(gaps))
    for task in ferry.tasks(len(gaps), outputs=[energies]):
        i = len(gaps) - 1 - task
        energies.accumulate(i, sum(pair_energy(i, j, rows(i), rows(j), gaps) for j in range(i + 1)))
    return float(energies.sum())


def pair_energy(i: int, j: int, left: Any, right: Any, gaps: Any) -> Any:
    """That of (i, j) and (j, i) together, from b[i] and b[j]."""
    g = left @ right.T
    return -(1 if i == j else 2) * np.vdot(g / (gaps[i, :, None] + gaps[j]), 2 * g - g.T)


def three_index_integrals(psi4: Any, molecule: Any, basis: Any, fitting_name: str) -> ferry.GlobalArray:
    """(Q|mn), with a tile for the fitting functions of each atom. The rank that holds a tile computes it."""
    def on_atom(n: int) -> Any:
        place = " ".join(f"{along(n):.15f}" for along in (molecule.x, molecule.y, molecule.z))
        atom = psi4.geometry(f"{molecule.symbol(n)} {place}\nunits bohr{FIXED}")
        return psi4.core.BasisSet.build(atom, "ORBITAL", fitting_name)

    def tile_at(index: tuple[slice, ...]) -> Any:
        functions = atoms[np.searchsorted(np.cumsum(sizes), index[0].stop)]
        values = psi4.core.MintsHelper(basis).ao_eri(functions, psi4.core.BasisSet.zero_ao_basis_set(), basis, basis)
        return np.array(values).reshape(-1, n, n)

    atoms, n = list(map(on_atom, range(molecule.natom()))), basis.nbf()
    sizes = [functions.nbf() for functions in atoms]
    integrals = ferry.zeros((sum(sizes), n, n), tile=(sizes, n, n))
    integrals.fill_tiles(tile_at)
    integrals.seal()
    return integrals


def main() -> None:
    def hartree_fock(_: Any) -> Any:
        solution = psi4.energy("scf", molecule=molecule, return_wfn=True)[1]
        return np.vstack([np.array(solution.epsilon_a()), np.array(solution.Ca())])

    psi4 = importlib.import_module("psi4")  # Only here, so that mp2() can be imported without it.
    name = sys.argv[1] if len(sys.argv) > 1 else "cc-pVDZ"
    psi4.core.be_quiet()
    psi4.set_options({"basis": name, "df_basis_mp2": f"{name}-ri", "e_convergence": 1e-11, "d_convergence": 1e-10})
    molecule = psi4.geometry(WATER)
    molecule.update_geometry()
    basis, auxiliary = (psi4.core.BasisSet.build(molecule, "ORBITAL", each) for each in (name, f"{name}-ri"))
    none, n = psi4.core.BasisSet.zero_ao_basis_set(), basis.nbf()
    values, vectors = np.linalg.eigh(np.squeeze(psi4.core.MintsHelper(basis).ao_eri(auxiliary, none, auxiliary, none)))
    filled = round(sum(map(molecule.Z, range(molecule.natom())))) // 2

    with ferry.session():
        solution = ferry.zeros((1 + n, n), tile=(1 + n, n))  # One rank finds the orbitals, whose signs are arbitrary.
        solution.fill_tiles(hartree_fock)
        energies, orbitals = solution[0], solution[1:]
        energy = mp2(three_index_integrals(psi4, molecule, basis, f"{name}-ri"), (vectors / np.sqrt(values)).T,
                     orbitals[:, :filled], orbitals[:, filled:], energies[filled:] - energies[:filled, None])
        for _ in ferry.tasks(1):  # One rank prints, and another if that one dies.
            psi4.energy("mp2", molecule=molecule)
            print(f"ferry: {energy:.10f} hartree\nPsi4:  {psi4.variable('MP2 CORRELATION ENERGY'):.10f} hartree",
                  flush=True)


if __name__ == "__main__":
    main()
