"""integrals.py FOLDER: writes what CCD needs for four water molecules in cc-pVDZ, which has 96 functions.

It needs PySCF, whose own CCD also gives the energy after the benchmark's steps from the amplitudes of MP2.
"""

import sys

import numpy as np
from problems import OCCUPIED, STEPS, VIRTUAL
from pyscf import ao2mo, gto, scf
from pyscf.cc import ccd

WATER = [("O", (1.95, 0, 0)), ("H", (1.33, 0.74, 0)), ("H", (2.55, 0.15, 0.74))]  # In ångströms.


def ring() -> list[tuple[str, tuple[float, float, float]]]:
    """Each molecule is the last one turned by a right angle and mirrored, and gives it a hydrogen bond."""
    atoms = list(WATER)
    for _ in range(3):
        atoms += [(element, (-y, x, -z)) for element, (x, y, z) in atoms[-3:]]
    return atoms


def main(folder: str) -> None:
    molecule = gto.M(atom=ring(), basis="cc-pvdz", verbose=0)
    field = scf.RHF(molecule).run(conv_tol=1e-12, conv_tol_grad=1e-9)
    assert field.converged and (molecule.nelectron // 2, molecule.nao) == (OCCUPIED, OCCUPIED + VIRTUAL)
    np.save(f"{folder}/levels", field.mo_energy)
    orbitals = {"o": field.mo_coeff[:, :OCCUPIED], "v": field.mo_coeff[:, OCCUPIED:]}
    for spaces in "oooo", "oovv", "ovov", "vvvv":
        p, q, r, s = (orbitals[space] for space in spaces)
        block = ao2mo.general(field._eri, (p, r, q, s), compact=False).reshape([x.shape[1] for x in (p, r, q, s)])
        np.save(f"{folder}/{spaces}", np.ascontiguousarray(block.transpose(0, 2, 1, 3)))

    solver = ccd.CCD(field)
    transformed = solver.ao2mo()
    _, singles, doubles = solver.init_amps(transformed)
    for _ in range(STEPS["ccd"]):
        singles, doubles = solver.update_amps(0 * singles, doubles, transformed)
    np.save(f"{folder}/energy", solver.energy(0 * singles, doubles, transformed))


if __name__ == "__main__":
    main(sys.argv[1])
