import random
import uuid

import pytest

import tillerkv
from tillerkv.tuple import get_prefix_range, pack, unpack

TYPE_ORDER = [type(None), bytes, str, tuple, int, float, bool, uuid.UUID]


def draw_tuple(generator, depth=0):
    def draw_element():
        size = generator.randrange(4)
        return generator.choice(
            [
                None,
                bytes(generator.choices(b"\0\1\xff", k=size)),
                "".join(generator.choices("\0aé\uffff\U0001f600", k=size)),
                draw_tuple(generator, depth + 1) if depth < 2 else (),
                generator.choice([1, -1]) * 2 ** generator.choice([0, 7, 8, 16, 63, 64, 72, 200]) + size - 2,
                generator.uniform(-1, 1) * 10.0 ** generator.randrange(-300, 300),
                size < 2,
                uuid.UUID(int=generator.getrandbits(128)),
            ]
        )

    return tuple(draw_element() for _ in range(generator.randrange(4)))


def get_sort_key(value):
    return TYPE_ORDER.index(type(value)), list(map(get_sort_key, value)) if type(value) is tuple else value


def test_keys_round_trip_and_sort_as_their_tuples():
    generator = random.Random(1)
    tuples = sorted((draw_tuple(generator) for _ in range(3000)), key=get_sort_key)
    keys = list(map(pack, tuples))
    assert keys == sorted(keys)
    assert repr(list(map(unpack, keys))) == repr(tuples)


def test_prefix_range_has_exactly_the_longer_tuples():
    begin, end = get_prefix_range(("a",))
    tuples = [("a",), ("a", None), ("a", uuid.UUID(int=0)), ("a\0",), ("ab",)]
    assert [begin <= pack(elements) < end for elements in tuples] == [False, True, True, False, False]


def test_invalid_elements_are_refused():
    cycle = []
    cycle.append(cycle)
    for elements in (cycle, [2**2040]):
        with pytest.raises(tillerkv.TooLargeError):
            pack(elements)
    for elements in ("text", [{}]):
        with pytest.raises(TypeError):
            pack(elements)
