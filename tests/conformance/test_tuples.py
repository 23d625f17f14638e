"""Each client converts every type of tuple element to its own values and back."""

import uuid

import pytest

import tillerkv
from tillerkv.tuple import SingleFloat, Versionstamp, pack

INTEGERS = [
    sign * (2**bit_count + offset)
    for sign in (1, -1)
    for bit_count in (0, 8, 53, 63, 64, 2039)
    for offset in (-1, 0, 1)
]
FLOATS = [0.0, -0.0, 1.0, -1.5, 1e300, float("inf"), float("nan"), SingleFloat(-42)]
OTHERS = [None, b"", b"\0\xff", "", "é\0\U0001f600", True, False, uuid.UUID(int=7), Versionstamp(bytes(range(12)))]


def repack_key(library, key):
    return (
        pack(tillerkv.tuple.unpack(key))
        if library is tillerkv
        else library._driver.call_method(0, "repack", {"key": key})
    )


@pytest.mark.parametrize("elements", [INTEGERS, FLOATS, OTHERS, [], [[], [None, OTHERS]]])
def test_unpacked_key_packs_to_the_same_bytes(library, elements):
    assert repack_key(library, pack(elements)) == pack(elements)


@pytest.mark.parametrize(
    "key", [b"plain", b"\x02a", b"\x16\x01", b"\x05\x00\xff", b"\x02\xff\x00", b"\x05" * 9000], ids=len
)
def test_malformed_key_is_refused(library, key):
    with pytest.raises(tillerkv.InvalidArgumentError, match="is not a tuple"):
        repack_key(library, key)
