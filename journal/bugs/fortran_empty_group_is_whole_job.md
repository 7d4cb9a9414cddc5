# Fortran's empty group stood for the whole job

**Found by.** A lead from an independent test of the bindings.

**How it showed.** `ferry_alloc(..., group=[integer ::])` gave `FERRY_OK`.

**Cause.** gfortran's `present()` is false for a descriptor without an address.

**Fix.** The call passes through C++, which sees that there is a descriptor, and gives it an address.

**What lost.** Two specific procedures, as the other collectives have, would break callers that hand on an absent `group` of their own.

**Test.** `Bindings.FortranCollectives`.

**Cost.** `ferry_alloc` is a generic name, so it cannot be passed as an argument.

**Attack.** An independent test passed unallocated arrays, null pointers, `pack` and forwarded arguments. The fix had [refused the first
two](fortran_refuses_absent_group.md). A program's own procedure that hands on `[integer ::]` as its optional argument still gets the whole
job: the compiler drops the argument there, before the call.

**No library can mend that.** For `call ferry_alloc(..., group=g)` with an optional `g(:)`, `gfortran -fdump-tree-original` shows `g.0 != 0B ? &parm : 0B`, where `g.0` is the
address of the elements. That of `[integer ::]` is null. So the callee gets the same null pointer as for an absent argument, which must mean the whole job. We tried dummies of
assumed shape, of assumed rank and of `class(*)`. The last is passed a descriptor in both cases, whose bounds were never set. The program's own `present(g)` is false too.

**Mended after all.** An independent test of b208ffd2 pointed out that this holds only while the argument is optional. `ferry_alloc` now has two specific procedures, like the other
collectives, and a group without an address is refused as empty. Its bounds are garbage, so only the address is looked at. `stories.fortran_hands_on_empty_group` runs that at `-O0` and `-O2`.
The price is a refusal of an absent group that is handed on, and of [an unallocated one](fortran_refuses_absent_group.md): all three arrive alike. A generic name cannot tell an allocatable argument from a plain one.
