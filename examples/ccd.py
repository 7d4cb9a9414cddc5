"""Coupled-cluster doubles for water, in spin orbitals, with DIIS and a restart.

    ferry run --nodes 3 --survive -- python3 ccd.py [BASIS]

The equations are written as for NumPy, on global arrays. Kill a node while it runs, and the energy stays the same. Kill
the whole job, and it goes on from its last step, on any number of nodes. Psi4 supplies the integrals and the orbitals;
`psi4 --psiapi-path` shows how to let Python find it.
"""
import contextlib
import importlib
import sys
from typing import Any

import ferry
import numpy as np

WATER = "O\nH 1 0.96\nH 1 0.96 2 104.5\nsymmetry c1"
HISTORY = 6  # Steps that DIIS mixes.


def numerator(t: Any, g: dict[str, Any]) -> Any:
    """Of the new amplitudes t[i, j, a, b]. `g` has the blocks of <pq||rs>."""
    pairs = g["oooo"] + np.einsum("klcd,ijcd->klij", g["oovv"], t) / 2
    ladders = np.einsum("abcd,ijcd->ijab", g["vvvv"], t) + np.einsum("klij,klab->ijab", pairs, t)
    rings = np.einsum("kbcj,ikac->ijab", g["ovvo"] + np.einsum("klcd,jlbd->kbcj", g["oovv"], t) / 2, t)
    holes = np.einsum("klcd,ikdc,ljab->ijab", g["oovv"], t, t)
    particles = np.einsum("klcd,lkac,ijdb->ijab", g["oovv"], t, t)
    rest = rings - (holes + particles) / 4
    rest = rest - rest.swapaxes(0, 1)
    return g["oovv"] + ladders / 2 + rest - rest.swapaxes(2, 3)


def extrapolated(history: list[Any]) -> Any:
    """DIIS: of these pairs of amplitudes and their change, the mixture whose change is smallest."""
    overlaps = np.array([[np.vdot(left, right) for _, left in history] for _, right in history])
    weights = np.linalg.solve(overlaps / overlaps.max(), np.ones(len(history)))
    return sum(weight * t for weight, (t, _) in zip(weights / weights.sum(), history))


def integrals(psi4: Any, basis: Any, orbitals: Any, *spaces: Any) -> ferry.GlobalArray:
    """<pq||rs> over these spin orbitals, of which the even ones have spin up. A tile's own rank computes it."""
    def coulomb(p: Any, q: Any, r: Any, s: Any) -> Any:
        columns = (psi4.core.Matrix.from_array(orbitals[:, each // 2]) for each in (p, r, q, s))
        values = np.array(psi4.core.MintsHelper(basis).mo_eri(*columns)).reshape(len(p), len(r), len(q), len(s))
        return np.einsum("prqs,pr,qs->pqrs", values, np.add.outer(p, r) % 2 == 0, np.add.outer(q, s) % 2 == 0)

    def tile_at(index: tuple[slice, ...]) -> Any:
        p, q, r, s = (space[side] for space, side in zip(spaces, index))
        return coulomb(p, q, r, s) - coulomb(p, q, s, r).swapaxes(2, 3)

    block = ferry.zeros([len(space) for space in spaces])
    block.fill_tiles(tile_at)
    block.seal()
    return block


def say(words: str) -> None:
    for _ in ferry.tasks(1):  # One rank prints, and another if that one dies.
        print(words, flush=True)


def main() -> None:
    def hartree_fock(_: Any) -> Any:
        solution = psi4.energy("scf", molecule=molecule, return_wfn=True)[1]
        return np.vstack([np.array(solution.epsilon_a()), np.array(solution.Ca())])

    psi4, name = importlib.import_module("psi4"), sys.argv[1] if len(sys.argv) > 1 else "6-31G"
    psi4.core.be_quiet()
    psi4.set_options({"basis": name, "scf_type": "pk", "e_convergence": 1e-11, "d_convergence": 1e-10})
    molecule = psi4.geometry(WATER)
    molecule.update_geometry()
    basis = psi4.core.BasisSet.build(molecule, "ORBITAL", name)
    n, electrons = basis.nbf(), round(sum(map(molecule.Z, range(molecule.natom()))))
    spaces = dict(zip("ov", np.split(np.arange(2 * n), [electrons])))

    with ferry.session():
        if not (state := ferry.load(f"ccd-{name}", missing_ok=True)):
            # The signs of the orbitals are arbitrary. So one rank finds them, and they are saved with the amplitudes.
            state = {"scf": ferry.zeros((1 + n, n), tile=(1 + n, n)), "history": [], "step": 0}
            state["scf"].fill_tiles(hartree_fock)
        g = {block: integrals(psi4, basis, state["scf"][1:], *(spaces[letter] for letter in block))
             for block in ("oooo", "oovv", "ovvo", "vvvv")}
        gaps = np.subtract.outer(*(state["scf"][0][spaces[letter] // 2] for letter in "ov"))
        denominators = np.zeros_like(g["oovv"]) + gaps[:, None, :, None] + gaps[:, None, :]

        while True:
            t = extrapolated(state["history"]) if state["history"] else g["oovv"] / denominators
            new = numerator(t, g) / denominators
            energy, change = np.vdot(g["oovv"], new) / 4, new - t
            if (largest := abs(change).max()) < 1e-10:
                break
            state.update(history=[*state["history"], (new, change)][-HISTORY:], step=state["step"] + 1)
            with contextlib.suppress(ferry.NotSaved):  # A node has died, and the next step's save will do.
                ferry.save(f"ccd-{name}", **state)
            say(f"step {state['step']:2}: {energy:.10f}, largest change {largest:.1e}")
        say(f"CCD correlation energy: {energy:.10f} hartree")


if __name__ == "__main__":
    main()
