"""Keys that are made of typed elements, in the encoding of FoundationDB's tuple layer.

An element is None, bytes, str, a tuple or list, int, `SingleFloat`, float, bool, `uuid.UUID` or `Versionstamp`. Packed
tuples sort by their elements, and elements of different types in that order.
"""

import dataclasses
import uuid

from . import _native
from ._native import get_tuple_prefix_range as get_prefix_range
from ._native import pack_tuple as pack
from ._native import unpack_tuple as unpack

__all__ = ["SingleFloat", "Versionstamp", "get_prefix_range", "pack", "unpack"]


@dataclasses.dataclass(frozen=True, order=True)
class SingleFloat:
    """A float that is stored in 32 bits."""

    value: float


@dataclasses.dataclass(frozen=True, order=True)
class Versionstamp:
    """12 bytes: a commit version and an index, as `append_row` writes them."""

    bytes: bytes


_native.set_tuple_types(SingleFloat, uuid.UUID, Versionstamp)
