"""Random contractions, each checked against NumPy. The numbers are small and whole, so sums are exact in any order."""
import random

import ferry
import numpy as np
from numpy.testing import assert_array_equal

TYPES = ["f8"] * 6 + ["f4", "c8", "c16", "i4", "i8", "i1", "u2", "bool", ">f8", "g"]
LIMITS = {name: getattr(ferry.contraction_plan, name) for name in "BLOCK PANEL EDGE LEAST PIECE MOVE PARTIAL".split()}
TASK_LIMITS = {name: getattr(ferry.contraction_tasks, name) for name in ("KEPT", "WORTH_STEALING")}


def shrink_limits(chance):
    """So that small arrays have many tasks, panels and partial sums."""
    ferry.contraction_plan.remembered.clear()
    vars(ferry.contraction_plan).update(
        BLOCK=chance.choice([12, 99]), PANEL=chance.choice([9, 40, 999]), EDGE=chance.choice([2, 8]),
        LEAST=chance.choice([4, 99]), PIECE=chance.choice([1, 8]), MOVE=1, PARTIAL=chance.choice([1, 4]))
    vars(ferry.contraction_tasks).update(KEPT=chance.choice([0, 30, 999]), WORTH_STEALING=chance.choice([0, 10**9]))


def restore_limits():
    ferry.contraction_plan.remembered.clear()
    vars(ferry.contraction_plan).update(LIMITS)
    vars(ferry.contraction_tasks).update(TASK_LIMITS)


def random_array(chance, shape, dtype):
    """A global array with any kind of tiles, and its values."""
    def edge(length):
        cuts = sorted(chance.randint(0, length) for _ in range(chance.randint(0, 3)))
        return np.diff([0, *cuts, length]).tolist() if chance.random() < 0.6 else chance.randint(2, 5)

    numbers = np.random.default_rng(chance.getrandbits(32))
    real, imaginary = numbers.integers(0 if dtype == "u2" else -3, 4, (2, *shape))
    values = np.array(real + 1j * imaginary if np.dtype(dtype).kind == "c" else real).astype(dtype)
    tile, present = None if chance.random() < 0.2 else list(map(edge, shape)), None
    if tile is not None and chance.random() < 0.6:
        lengths = [each if isinstance(each, list) else np.diff([*range(0, length, each), length])
                   for each, length in zip(tile, shape)]
        there = present = np.array(numbers.random(list(map(len, lengths))) < chance.choice([0.2, 0.6, 0.9]))
        for axis, each in enumerate(lengths):
            there = there.repeat(each, axis)
        values[~there] = 0
    return ferry.array(values, tile=tile, present=present), values


def random_subscripts(chance):
    """With the shapes of the operands."""
    lengths = {label: chance.choice([0, 1] + [2, 3, 4, 5, 7] * 4) for label in "abcDe"[:chance.randint(1, 5)]}
    dots = [chance.randint(1, 3) for _ in range(2)] if chance.random() < 0.15 else []
    terms, shapes = [], []
    for _ in range(chance.choice([1, 2, 2, 2, 2])):
        count = min(chance.choice([0, 1, 2, 2, 3, 3, 4]), len(lengths))
        labels = (chance.choices if chance.random() < 0.15 else chance.sample)(list(lengths), k=count)
        own = {label: 1 if chance.random() < 0.05 else length for label, length in lengths.items()}
        shape = [own[label] for label in labels]
        if dots:
            position = chance.randint(0, count)
            labels.insert(position, "...")
            shape[position:position] = dots[chance.randint(0, 2):]
        terms.append("".join(labels))
        shapes.append(tuple(shape))
    used = sorted(set("".join(terms)) - {"."})
    output = chance.sample(used, chance.randint(0, len(used))) + ["..."] * bool(dots)
    chance.shuffle(output)
    return ", ".join(terms) + ("" if chance.random() < 0.25 else " -> " + "".join(output)), shapes


def check_case(seed):
    chance = random.Random(seed)
    subscripts, shapes = random_subscripts(chance)
    pairs = [random_array(chance, shape, chance.choice(TYPES)) for shape in shapes]
    if shapes[0] == shapes[-1] and chance.random() < 0.5:
        pairs[-1] = pairs[0]
    operands = [values if chance.random() < 0.15 else a for a, values in pairs]
    dtype = np.result_type(bool, *(values.dtype for _, values in pairs))
    if all(x.shape or isinstance(x, np.ndarray) for x in operands):  # A global array's value never decides a type.
        dtype = np.einsum(subscripts, *(values for _, values in pairs)).dtype.newbyteorder("=")
    shape, options, old = np.einsum(subscripts, *map(np.zeros, shapes)).shape, {}, None
    if fitting := [pair for pair in pairs if (pair[1].shape, pair[1].dtype) == (shape, dtype)]:
        options["out"], old = chance.choice(fitting)
    elif chance.random() < 0.4:
        dtype = np.result_type(dtype, chance.choice([dtype, "f8"]))
        options["out"], old = random_array(chance, shape, dtype)
    expected = np.array(np.einsum(subscripts, *(values.astype(dtype) for _, values in pairs)))
    if dtype != bool and chance.random() < 0.3:
        options["scale"] = 2
        expected += expected
    if old is not None and chance.random() < 0.4:
        options["add"] = True
        expected += old
    dropped = expected.copy()
    for rank in range(ferry.size()):
        for index in [...] if old is None else ferry.tiles_of(options["out"], rank):
            dropped[index] = 0

    if chance.random() < 0.8:
        shrink_limits(chance)
    case = f"seed {seed}: {subscripts} of {operands} with {options}"
    try:
        found = ferry.einsum(subscripts, *operands, **options)
        assert not dropped.any(), case
    except ferry.ArgumentError as error:
        assert dropped.any() and "is absent" in str(error), f"{case}: {error}"
        found, expected = options["out"], old
    except Exception as error:
        raise AssertionError(f"{case}: {error!r}") from error
    finally:
        restore_limits()
    assert found is options["out"] if old is not None else isinstance(found, ferry.GlobalArray if shape else np.generic)
    assert (found.shape, found.dtype) == (expected.shape, expected.dtype), case
    assert_array_equal(np.asarray(found), expected, case)
    for a, values in pairs:
        if a is not found:
            assert_array_equal(np.asarray(a), values, case)
