"""Describes and restores the position of each array of a checkpoint in memory.

NumPy chooses its loops from the strides, the alignment and the byte order of an operand, and views
of one memory see each other's updates. So all of that is restored.
"""

import contextlib
import mmap
from typing import Any, Final, NamedTuple

from tuplelog._composites import Composite, assign_identities, decode_composite, parse_views
from tuplelog._imports import get_imported_module, import_module

_ALIGNMENT: Final = 64
# That of `malloc`, and so of every new array.
_DEFAULT_ALIGNMENT: Final = 16
# A restore needs addresses for the gaps of a view too, although it does not touch them.
_MAX_SPAN_BYTES: Final = 64 << 30
# A view is sparse if it needs more than this plus `_MAX_EXPANSION` times its elements.
_MAX_GAP_BYTES: Final = 64 << 20
_MAX_EXPANSION: Final = 4
# This bit of `memory_index` marks a read-only or shared mapping of a file.
_MAPPED_FILE_FLAG: Final = 1 << 32
# This bit marks an array that must not own its memory after a restore.
_BORROWED_FLAG: Final = 1 << 33
# NumPy computes in place in a temporary of this length that owns its memory, and may then swap the
# operands. That changes the bits of a complex product, and the layout of a result.
_MIN_ELIDED_BYTES: Final = 256 << 10
# From `asm-generic/mman.h`. The module `mmap` has it only since Python 3.13.
_MAP_NORESERVE: Final = 0x4000


class View(NamedTuple):
    """The fields of `ArrayView::Strided`."""

    memory_index: int
    offset: int
    strides: tuple[int, ...]
    is_big_endian: bool


class _SharedMapping(mmap.mmap):
    """Replaces the mapping of a file. Like that, it does not count toward `ulimit -d`."""


def list_views(values: list[Any]) -> list[View | None]:
    """Return the view of each array that a new contiguous array would not replace exactly.

    A `Composite` among `values` gets the views of its own arrays, and its identities.
    """
    composites = [value for value in values if isinstance(value, Composite)]
    assign_identities(composites)
    views = _list_array_views(values + [array for it in composites for array in it.arrays])
    remaining_views = iter(views[len(values) :])
    for composite in composites:
        composite.views = [next(remaining_views) for _ in composite.arrays]
    return views[: len(values)]


def _list_array_views(values: list[Any]) -> list[View | None]:
    views: list[View | None] = [None] * len(values)
    numpy = get_imported_module("numpy")
    extents = sorted(
        (*_find_extent(value, _get_address(value)), index)
        for index, value in enumerate(values)
        if numpy and isinstance(value, numpy.ndarray)
    )
    # Each memory has its start, its end, and the indexes of the arrays that overlap in it.
    memories: list[tuple[int, int, list[int]]] = []
    for start, end, index in extents:
        if memories and start < memories[-1][1]:
            start, previous_end, indexes = memories.pop()
            memories.append((start, max(end, previous_end), [*indexes, index]))
        else:
            memories.append((start, end, [index]))
    for start, end, indexes in memories:
        arrays = [values[index] for index in indexes]
        is_borrowed = not arrays[0].flags.owndata and arrays[0].nbytes >= _MIN_ELIDED_BYTES
        if len(arrays) == 1 and _has_default_layout(arrays[0]):
            # An offset from the address would give equal states different digests.
            if is_borrowed:
                views[indexes[0]] = View(indexes[0] | _BORROWED_FLAG, 0, arrays[0].strides, False)
            continue
        is_mapped_file = _is_mapped_file(arrays[0])
        _check_restored_length(arrays, end - start, is_mapped_file or _is_memmap(arrays[0]))
        memory_index = min(indexes) | (_MAPPED_FILE_FLAG if is_mapped_file else 0)
        memory_index |= _BORROWED_FLAG if is_borrowed else 0
        for index, array in zip(indexes, arrays, strict=True):
            offset = _get_address(array) - start + start % _ALIGNMENT
            views[index] = View(memory_index, offset, array.strides, not array.dtype.isnative)
    return views


def _has_default_layout(array: Any) -> bool:
    """The flags of `array` ignore the stride of an extent of 1, and align a complex as a real."""
    if not array.dtype.isnative or array.size == 0:
        return bool(array.dtype.isnative)
    stride, direction = array.itemsize, -1 if array.flags.c_contiguous else 1
    for length, actual_stride in list(zip(array.shape, array.strides, strict=True))[::direction]:
        if actual_stride != stride:
            return False
        stride *= length
    return _get_address(array) % _DEFAULT_ALIGNMENT == 0


def _is_mapped_file(array: Any) -> bool:
    """Return whether `array` is in a mapping to which no write is private."""
    numpy, owner = import_module("numpy"), array
    while owner is not None and not isinstance(owner, mmap.mmap):
        if isinstance(owner, numpy.memmap) and owner.mode in ("r+", "w+"):
            return True
        owner = owner.obj if isinstance(owner, memoryview) else getattr(owner, "base", None)
    return owner is not None and (isinstance(owner, _SharedMapping) or memoryview(owner).readonly)


def _is_memmap(array: Any) -> bool:
    """Return whether `array` is in a `memmap` of any mode, including copy-on-write."""
    numpy, owner = import_module("numpy"), array
    while isinstance(owner, numpy.ndarray):
        if isinstance(owner, numpy.memmap) and owner.mode is not None:
            return True
        owner = owner.base
    return False


def _check_restored_length(arrays: list[Any], span_bytes: int, is_mapped_file: bool) -> None:
    """Raise ValueError if a restore of `arrays` needs far more memory than the program has used."""
    if span_bytes > _MAX_SPAN_BYTES:
        raise ValueError(
            f"a view spans {span_bytes} bytes; the limit is {_MAX_SPAN_BYTES}; "
            "compute with a copy of it"
        )
    # The kernel can evict the pages of a file, but not those of a restored array.
    resident_bytes = min(span_bytes, sum(map(_estimate_resident_bytes, arrays)))
    if is_mapped_file and resident_bytes > (limit_bytes := _compute_dense_limit(arrays)):
        raise ValueError(
            f"a view of a mapped file would need {resident_bytes} bytes of memory after a restore; "
            f"the limit is {limit_bytes}; compute with a copy of it"
        )


def _estimate_resident_bytes(array: Any) -> int:
    """Return the length of the pages that hold the elements of `array`."""
    extent, resident_bytes = array.itemsize, mmap.PAGESIZE
    for stride, length in sorted(zip(map(abs, array.strides), array.shape, strict=True)):
        extent += (length - 1) * stride
        resident_bytes = min(extent + mmap.PAGESIZE, resident_bytes * length)
    return resident_bytes


def _compute_dense_limit(arrays: list[Any]) -> int:
    return _MAX_GAP_BYTES + _MAX_EXPANSION * sum(int(array.nbytes) for array in arrays)


def restore_variables(
    variables: dict[Any, Any], views: dict[Any, tuple[Any, ...]], descriptions: dict[str, str]
) -> None:
    """Give `variables` their `views`, and replace the list of arrays of each composite by that."""
    for name, text in descriptions.items():
        variables |= {(name, index): array for index, array in enumerate(variables[name])}
        views |= {(name, index): it for index, it in enumerate(parse_views(text)) if it}
    if views:
        _restore_views(variables, views)
    shared: dict[int, Any] = {}
    for name, text in descriptions.items():
        arrays = [variables.pop((name, index)) for index in range(len(variables[name]))]
        variables[name] = decode_composite(text, arrays, shared)


def _restore_views(variables: dict[Any, Any], views: dict[Any, tuple[Any, ...]]) -> None:
    """Replace each of `variables` that is in `views` by an equal array with that view."""
    numpy = import_module("numpy")
    memories: dict[int, dict[Any, View]] = {}
    for name, fields in views.items():
        memories.setdefault(View(*fields).memory_index, {})[name] = View(*fields)
    for memory_index, named_views in memories.items():
        memory = _allocate_memory(
            [(variables[name], view) for name, view in named_views.items()],
            is_mapped_file=bool(memory_index & _MAPPED_FILE_FLAG),
        )
        for name, view in named_views.items():
            elements = variables[name]
            dtype = elements.dtype.newbyteorder(">") if view.is_big_endian else elements.dtype
            offset = 0 if memory is None else view.offset + -_get_address(memory) % _ALIGNMENT
            variables[name] = numpy.ndarray(elements.shape, dtype, memory, offset, view.strides)
            variables[name][...] = elements
            if memory_index & _BORROWED_FLAG:
                variables[name] = variables[name].view()


def _allocate_memory(viewed_arrays: list[tuple[Any, View]], is_mapped_file: bool) -> Any:
    """Return bytes for `viewed_arrays`, or None for an array that can own its memory."""
    numpy = import_module("numpy")
    extents = [_find_extent(array, view.offset, view.strides) for array, view in viewed_arrays]
    first, offset = viewed_arrays[0][0], viewed_arrays[0][1].offset
    if extents == [(offset, offset + first.nbytes)] and offset % _DEFAULT_ALIGNMENT == 0:
        return None
    length = max(end for _, end in extents) + _ALIGNMENT
    if length <= _compute_dense_limit([array for array, _ in viewed_arrays]):
        return numpy.zeros(length, "u1")
    if is_mapped_file:
        mapping: mmap.mmap = _SharedMapping(-1, length, mmap.MAP_SHARED | _MAP_NORESERVE)
    else:
        mapping = mmap.mmap(-1, length, mmap.MAP_PRIVATE | _MAP_NORESERVE)
    # A huge page would make the gaps resident. A kernel without huge pages refuses the advice.
    with contextlib.suppress(OSError):
        mapping.madvise(mmap.MADV_NOHUGEPAGE)
    return numpy.frombuffer(mapping, "u1")


def _get_address(array: Any) -> int:
    return int(array.__array_interface__["data"][0])


def _find_extent(
    array: Any, address: int, strides: tuple[int, ...] | None = None
) -> tuple[int, int]:
    """Return the start and the end of the bytes of `array`, whose first element is at `address`."""
    if array.size == 0:
        return address, address
    pairs = zip(array.shape, strides or array.strides, strict=True)
    distances = [(length - 1) * stride for length, stride in pairs]
    start = address + sum(distance for distance in distances if distance < 0)
    return start, address + sum(distance for distance in distances if distance > 0) + array.itemsize
