"""Masked arrays, NumPy times and xarray objects come back as they were put, or are refused."""

import contextlib
import hashlib
import importlib
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy
import pytest
from conftest import Opener, run_worker

from tuplelog import ANY, Group, Process
from tuplelog._fields import reduce_field

cftime, pandas, xarray = map(importlib.import_module, ("cftime", "pandas", "xarray"))

GRID = numpy.arange(12.0).reshape(3, 4)
TIMES = numpy.array(["2027-01-10T03:00", "NaT", "1850-01-01"], "M8[s]")


def create_dataset() -> Any:
    dataset = xarray.Dataset(
        {
            "sst": (("time", "x"), GRID.astype("f4"), {"units": "K", "range": GRID[0, :2]}),
            "ice": (("x", "time"), GRID.T > 4),
            "step": ((), 7),
        },
        {
            "x": ("x", numpy.arange(4, dtype="i4"), {"axis": "X"}),
            "time": pandas.date_range("2027-01-01", periods=3, freq="6h"),
            "station": ["Bergen", "Tromsø"],
            "model_time": [cftime.DatetimeNoLeap(1, 2, 28), cftime.DatetimeNoLeap(1, 3, 1, 12)],
            "latitude": (("time", "x"), GRID / 2),
            "depth": 5.0,
        },
        {"title": "λ", "fill": numpy.float32("nan"), "nested": {1: (-0.0, None, [b"\0", 2**70])}},
    )
    dataset["sst"].encoding = {"dtype": numpy.dtype("i2"), "chunksizes": (1, 4)}
    dataset["time"].encoding = {"units": "hours since 2027-01-01"}
    dataset.encoding = {"unlimited_dims": {"time"}}
    return dataset


VALUES: dict[str, Any] = {
    "masked": numpy.ma.masked_less(GRID, 5),
    "masked without a mask": numpy.ma.array(GRID.astype("i1")),
    "masked with nothing masked": numpy.ma.array(GRID, mask=False, fill_value=-1, hard_mask=True),
    "masked in column-major order": numpy.ma.masked_less(GRID, 5).T,
    "masked without dimensions": numpy.ma.array(1.0, mask=True),
    "masked times": numpy.ma.array(TIMES, mask=[False, True, False]),
    "times": TIMES,
    "times without dimensions": numpy.array(TIMES[0]),
    "durations": numpy.arange(6).astype("m8[15m]").reshape(2, 3).T,
    "time": TIMES[0],
    "duration": numpy.timedelta64(3, "D"),
    "dataset": create_dataset(),
    "empty dataset": xarray.Dataset(),
    "data array": create_dataset()["sst"],
    "coordinate": create_dataset()["station"],
    "data array without indexes": create_dataset()["ice"].drop_indexes("x"),
    "variable": create_dataset()["sst"].variable,
}


def describe_value(value: Any) -> Any:
    """Return everything that a program can observe of `value`, as built-in values."""
    parts: Any
    if isinstance(value, xarray.Dataset):
        parts = [dict(value.data_vars.variables), value.coords, value.attrs, value.encoding]
        parts += [list(value.variables), dict(value.sizes)]
    elif isinstance(value, xarray.DataArray):
        parts = [value.name, value.variable, value.coords]
    elif isinstance(value, xarray.Coordinates):
        parts = [dict(value.variables), {key: repr(it) for key, it in value.indexes.items()}]
    elif isinstance(value, xarray.Variable):
        # An `IndexVariable` without an index differs only in that it refuses assignments.
        value = value.to_base_variable()
        parts = [value.dims, value.values, value.attrs, value.encoding]
    elif isinstance(value, numpy.ma.MaskedArray):
        # The property of `value` itself would store the default.
        owner = numpy.ma.empty(0, value.dtype) if vars(value)["_fill_value"] is None else value
        parts = [value.data, value.mask, owner.fill_value, value.hardmask]
    elif isinstance(value, numpy.ndarray | numpy.generic):
        parts = [value.dtype.str, value.shape, value.flags.fnc, repr(value.tolist())]
    elif isinstance(value, dict):
        parts = [it for item in value.items() for it in item]
    else:
        return repr(value)
    return type(value), [*map(describe_value, parts)]


@pytest.mark.parametrize("value", VALUES.values(), ids=list(VALUES))
def test_value_comes_back_from_a_tuple_a_replay_and_a_checkpoint(
    open_process: Opener, value: Any
) -> None:
    for _ in range(2):
        process = open_process("worker")
        process.put(("value", value))
        assert process.try_read(("value", value)) is not None
        _, taken = process.take(("value", numpy.ndarray))
        assert describe_value(taken) == describe_value(value)
        assert describe_value(process.record(value)) == describe_value(value)
    process.checkpoint({"value": value, "step": 1}, wait=True)
    restored = open_process("worker").restore_variables()
    assert describe_value(restored) == describe_value({"value": value, "step": 1})


LABELS = [
    [3, 1, 2],
    ["a", "b", "c"],
    pandas.Index(["a", "b", "c"]),
    pandas.Index(["a", "b", "c"], dtype=object),
    pandas.RangeIndex(2, 8, 2),
    pandas.date_range("2027", periods=3, freq="MS", unit="ns"),
    pandas.date_range("2027", periods=3, freq="100ms").as_unit("s"),
    pandas.timedelta_range("0h", periods=3, freq="h", unit="ns") / 7,
    [cftime.DatetimeNoLeap(1, 2, day) for day in (1, 2, 3)],
]
DATASET_OPERATIONS: list[Callable[[Any, str], Any]] = [
    lambda value, name: value.assign({f"{name}0": (("z", name), numpy.ones((2, 3)))}),
    lambda value, name: value.assign({f"{name}1": (("y", "x"), numpy.eye(3, dtype="i2"))}),
    lambda value, name: value.assign_coords({f"{name}2": (name, numpy.arange(3.0))}),
    lambda value, name: value.drop_indexes(name).reset_coords(name),
    lambda value, name: value.drop_indexes(name),
    lambda value, name: value.isel({name: slice(0, 0)}),
    lambda value, name: value.isel({name: 1}),
    lambda value, name: value.transpose(name, ...),
    lambda value, name: value[f"{name}1"],
    lambda value, name: value[name],
]
MASKED_OPERATIONS: list[Callable[[Any], Any]] = [
    lambda value: value * 0.01,
    lambda value: value + 1,
    lambda value: value > 1,
    lambda value: value[::-1],
    lambda value: value.astype("f4"),
    lambda value: numpy.ma.masked_equal(value, 1),
    lambda value: numpy.ma.array(value, fill_value=value.fill_value),
    lambda value: (value.fill_value, value)[1],
]


def generate_value(generator: random.Random) -> Any:
    if generator.random() < 0.4:
        dtype = generator.choice(["?", "u1", "i2", "i8", "f4", "f8"])
        value: Any = numpy.ma.array(GRID.astype(dtype), mask=generator.choice([0, 2]) > GRID)
        for operation in generator.choices(MASKED_OPERATIONS, k=generator.randrange(4)):
            with contextlib.suppress(TypeError):
                value = operation(value)
        return value
    value = xarray.Dataset(
        coords={it: generator.choice(LABELS) for it in generator.sample("xy", 2)}
    )
    for change in generator.choices(DATASET_OPERATIONS, k=generator.randrange(6)):
        # An operation may need what an earlier one has removed.
        with contextlib.suppress(AttributeError, IndexError, KeyError, ValueError):
            value = change(value, generator.choice("xy"))
    return value


def test_generated_values_are_unchanged_by_a_save_and_a_restore(open_process: Opener) -> None:
    def describe_behaviour(value: Any) -> Any:
        is_masked = isinstance(value, numpy.ma.MaskedArray)
        return [*map(describe_value, [value, value / 2, value[1:]] if is_masked else [value])]

    generator = random.Random(0)
    values = {str(index): generate_value(generator) for index in range(400)}
    expected = [*map(describe_behaviour, values.values())]
    process = open_process("worker")
    process.checkpoint(values, wait=True)
    for variables in (values, open_process("worker").restore_variables()):
        assert variables is not None
        assert [*map(describe_behaviour, variables.values())] == expected


def test_generated_fields_keep_their_data(process: Process) -> None:
    generator = random.Random(0)
    for value in (generate_value(generator) for _ in range(400)):
        result = process.record(value)
        if isinstance(value, numpy.ma.MaskedArray):
            for select in (numpy.ma.getdata, numpy.ma.getmask, numpy.ma.filled):
                assert describe_value(select(result)) == describe_value(select(value))
        else:
            assert result.equals(value)
            assert hash_field(result) == hash_field(value)


def hash_field(value: Any) -> str:
    def describe_part(part: Any) -> Any:
        if isinstance(part, list | tuple):
            return [*map(describe_part, part)]
        return part.tobytes() if isinstance(part, numpy.ndarray | memoryview) else part

    return hashlib.sha256(repr(describe_part(reduce_field(value, 2**20))).encode()).hexdigest()


@pytest.mark.parametrize("is_printed", [False, True])
def test_generated_fields_have_the_bytes_of_release_0_9(is_printed: bool) -> None:
    generator, digest = random.Random(0), hashlib.sha256()
    for value in (generate_value(generator) for _ in range(400)):
        if is_printed:
            repr(value)
        digest.update(hash_field(value).encode())
        if isinstance(value, numpy.ma.MaskedArray):
            digest.update(hash_field(value / 2).encode())
    # Recorded with 0.9.0. A replay of its logs diverges if it changes.
    assert digest.hexdigest()[:32] == "2ea4ca3640a27b7c5bc9aff0ab250ee5"


def test_field_has_its_fill_value_in_its_dtype_as_in_release_0_9(process: Process) -> None:
    packed = numpy.ma.masked_equal(numpy.array([1200, -32767], "i2"), -32767)
    assert repr(process.record(packed * 0.01).fill_value) == repr(numpy.float64(-32767))


def test_attribute_of_a_masked_array_is_refused_only_in_a_variable(process: Process) -> None:
    value: Any = numpy.ma.array(GRID)
    value.units = "K"
    assert hash_field(value) == hash_field(numpy.ma.array(GRID))
    with pytest.raises(TypeError, match=r"^variable .*units"):
        process.checkpoint({"value": value})


def test_checkpoint_keeps_shared_objects_and_coordinates(open_process: Opener) -> None:
    dataset, longitudes = create_dataset(), numpy.zeros(3)
    drifters, masked = xarray.DataArray(numpy.ones(3), dims="i"), numpy.ma.array(GRID, fill_value=7)
    drifters.coords["longitude"] = "i", longitudes
    variables: Any = {"sst": dataset["sst"], "dataset": dataset, "alias": dataset}
    variables |= {"drifters": drifters, "longitudes": longitudes, "masked": masked}
    open_process("worker").checkpoint(variables | {"row": masked[0], "same": masked}, wait=True)
    restored: Any = open_process("worker").restore_variables()
    restored["sst"].values = numpy.ones((3, 4))
    restored["longitudes"] += 2
    restored["masked"].fill_value = 8
    assert (restored["dataset"]["sst"].sum(), restored["drifters"].longitude.sum()) == (12, 6)
    assert restored["alias"] is restored["dataset"]
    assert restored["same"] is restored["masked"]
    assert restored["row"].fill_value == 8


def test_xarray_needs_only_names_that_its_older_releases_have(
    process: Process, monkeypatch: pytest.MonkeyPatch
) -> None:
    with monkeypatch.context() as patch:
        patch.delattr(xarray, "Coordinates")
        patch.delattr(xarray, "indexes")
        result = process.record(VALUES["dataset"])
    assert describe_value(result) == describe_value(VALUES["dataset"])


def test_value_that_the_library_cannot_rebuild_is_refused(
    process: Process, monkeypatch: pytest.MonkeyPatch
) -> None:
    value = xarray.Dataset(attrs={"title": "never saved before"})
    monkeypatch.delattr(xarray.Dataset, "_construct_direct")
    with pytest.raises(TypeError, match="could not be restored"):
        process.checkpoint({"value": value})


def test_state_that_would_come_back_as_a_plain_value_is_refused(process: Process) -> None:
    states: list[Any] = [
        {"value": GRID[0].data},
        {"value": GRID.astype("u1").data},
        {"value": GRID.astype(numpy.dtype("f8", metadata={"units": "K"}))},
        xarray.DataTree(xarray.Dataset({"sst": ("x", GRID[0])}, attrs={"title": "ocean"})),
    ]
    for state in states:
        with pytest.raises(TypeError, match="would be"):
            process.checkpoint(state)


def test_template_compares_the_mask_and_the_unit(process: Process) -> None:
    process.put_many([("masked", VALUES["masked"]), ("times", TIMES)])
    for pattern in (GRID, numpy.ma.masked_less(GRID, 6)):
        assert process.try_read(("masked", pattern)) is None
    for pattern in (TIMES.view("i8"), TIMES.view("M8[ms]"), TIMES.view("m8[s]")):
        assert process.try_read(("times", pattern)) is None


def test_exchange_copies_the_arrays_of_a_composite(process: Process) -> None:
    value = numpy.ma.masked_less(numpy.arange(5e6), 5)
    process.start_exchange([("value", value)], [("value", ANY)])
    value[:] = 0
    assert process.wait_exchange()[0][1].sum() == sum(range(5, 5_000_000))


def test_checkpoint_keeps_the_strides_and_the_shared_memory(open_process: Opener) -> None:
    state = numpy.zeros((3, 8))
    variables: Any = {
        "state": state,
        "labelled": xarray.DataArray(state, dims=("y", "x")),
        "masked": numpy.ma.array(state[:, ::2], mask=GRID < 5),
        "times": TIMES.astype(">M8[s]"),
    }
    open_process("worker").checkpoint(variables, wait=True)
    restored = open_process("worker").restore_variables()
    assert restored is not None
    assert describe_value(restored) == describe_value(variables)
    assert restored["masked"].strides == (64, 16)
    restored["state"][2, 6] = 1
    assert (restored["labelled"].sum(), restored["masked"][2, 3]) == (1, 1)


def test_collectives_move_composites_and_do_not_reduce_them(open_process: Opener) -> None:
    group, values = Group("pair", ["rank-0", "rank-1"]), [VALUES["masked"], VALUES["dataset"]]

    def run_member(rank: int) -> list[Any]:
        with open_process(f"rank-{rank}") as process:
            with pytest.raises(ValueError, match="would lose the mask"):
                process.allreduce(values[rank], "sum", group)
            return [*process.allgather(values[rank], group), process.broadcast(TIMES, 1, group)]

    with ThreadPoolExecutor(2) as executor:
        for results in executor.map(run_member, range(2)):
            assert [*map(describe_value, results)] == [*map(describe_value, [*values, TIMES])]


class Labelled(xarray.DataArray):  # type: ignore[name-defined, misc]
    __slots__ = ()


CYCLE: list[Any] = []
CYCLE.append(CYCLE)
REFUSED_VALUES: dict[str, tuple[Any, str]] = {
    "subclass": (Labelled(GRID), "Labelled"),
    "masked matrix": (numpy.ma.array(GRID.view(numpy.recarray)), "recarray"),
    "masked strings": (numpy.ma.array(["a"]), "dtype"),
    "attribute": (xarray.DataArray(GRID, attrs={"path": Path()}), "Path"),
    "cyclic attribute": (xarray.DataArray(GRID, attrs={"cycle": CYCLE}), "themselves"),
    "multi-index": (create_dataset()["sst"].stack(cell=("time", "x")), "Index"),
    "time zone": (xarray.Dataset(coords={"t": pandas.date_range("2027", periods=2, tz="UTC")}), ""),
    "categories": (xarray.Dataset({"kind": ("x", pandas.Categorical(["a", "b"]))}), "stored"),
    "half floats": (xarray.DataArray(GRID.astype("f2")), "f2"),
}


@pytest.mark.parametrize(("value", "message"), REFUSED_VALUES.values(), ids=list(REFUSED_VALUES))
def test_value_that_would_change_is_refused(process: Process, value: Any, message: str) -> None:
    with pytest.raises(TypeError, match=f"^field 0: .*{message}"):
        process.put((value,))
    with pytest.raises(TypeError, match=f"^variable .*{message}"):
        process.checkpoint({"value": value})
    assert process.sequence == 0


def test_composite_is_refused_as_a_whole_checkpoint(process: Process) -> None:
    for name in ("masked", "dataset", "data array", "times"):
        with pytest.raises(TypeError):
            process.checkpoint(VALUES[name])


def test_xarray_is_imported_only_for_its_objects(cluster: Path, space: str) -> None:
    program = "process.put((numpy.ma.ones(2),)); process.take((numpy.ndarray,)); print(sys.modules)"
    output = run_worker(cluster, space, program)
    assert "'numpy.ma'" in output
    assert "'xarray'" not in output
