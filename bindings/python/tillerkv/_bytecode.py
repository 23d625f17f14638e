"""Answers questions about the control flow of a frame from its bytecode, which is that of Python 3.11."""

import dis
import functools
from collections.abc import Iterator
from types import CodeType, TracebackType

_MAX_CACHE_SIZE = 256
_VARIABLE_OPCODES = {*dis.haslocal, *dis.hasfree}
# The next instruction does not follow these.
_FINAL_OPERATIONS = {"RETURN_VALUE", "RERAISE", "RAISE_VARARGS"}
_FINAL_OPERATIONS |= {"JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT"}


def was_raised_in_handler(entry: TracebackType, handled_entry: TracebackType) -> bool:
    """Both tracebacks are for one frame. Returns whether `entry` is inside a handler around `handled_entry`."""
    return _find_handler_cleanup(entry, handled_entry) is not None


def has_left_handler(entry: TracebackType, handled_entry: TracebackType) -> bool | None:
    """Returns whether an exception has left the handler in which it was raised, or None if that is unknown.

    `entry` is its traceback in the frame that caught it. `handled_entry` is that of the handler's own exception there.
    """
    code = entry.tb_frame.f_code
    if (cleanup := _find_handler_cleanup(entry, handled_entry)) is None:
        return None
    targets = _list_exception_targets(code, entry.tb_lasti)
    if not any(_is_handler(code, target) for target in targets[: targets.index(cleanup)]):
        return True
    return False if cleanup in _list_exception_targets(code, entry.tb_frame.f_lasti) else None


@functools.lru_cache(_MAX_CACHE_SIZE)
def count_intercepting_handlers(code: CodeType, offset: int) -> int:
    """Counts the handlers around the instruction at `offset` that can suspend the frame or suppress the exception."""
    return sum(
        _is_handler(code, target) and _can_intercept(code, target) for target in _list_exception_targets(code, offset)
    )


@functools.lru_cache(_MAX_CACHE_SIZE)
def find_dead_variables(code: CodeType, offset: int) -> frozenset[str]:
    """Returns the local variables that no path from the instruction at `offset` reads before it assigns them."""
    return frozenset(name for name in (*code.co_varnames, *code.co_cellvars) if not _can_read(code, offset, name))


def _can_read(code: CodeType, start_offset: int, name: str) -> bool:
    offsets, visited_offsets = [start_offset], set()
    for offset in offsets:
        if offset in visited_offsets:
            continue
        visited_offsets.add(offset)
        instruction = _get_instructions(code)[offset]
        if instruction.opcode in _VARIABLE_OPCODES and instruction.argval == name:
            if instruction.opname.startswith("LOAD"):
                return True
            continue
        offsets += _iterate_successors(code, offset)
        if instruction.opname in ("CALL", "RAISE_VARARGS", "RERAISE"):
            offsets += _list_exception_targets(code, offset)[:1]
    return False


def _can_intercept(code: CodeType, handler: int) -> bool:
    offsets = [handler]
    for offset in offsets:
        if _get_instructions(code)[offset].opname in ("SEND", "POP_EXCEPT"):
            return True
        offsets += set(_iterate_successors(code, offset)).difference(offsets)
    return False


def _find_handler_cleanup(entry: TracebackType, handled_entry: TracebackType) -> int | None:
    """The body of each handler has an exception target of its own, which restores the previous exception."""
    code = entry.tb_frame.f_code
    targets = _list_exception_targets(code, entry.tb_lasti)
    handled_targets = _list_exception_targets(code, handled_entry.tb_lasti)
    for handler, cleanup in zip(handled_targets, handled_targets[1:]):
        if _is_handler(code, handler) and handler not in targets and cleanup in targets:
            return cleanup
    return None


def _is_handler(code: CodeType, offset: int) -> bool:
    """Returns whether `offset` is the start of `except` clauses, of a `finally` clause, or of the exit of `with`."""
    return dis.opname[code.co_code[offset]] == "PUSH_EXC_INFO"


@functools.lru_cache(_MAX_CACHE_SIZE)
def _list_exception_targets(code: CodeType, offset: int) -> list[int]:
    """Returns the offsets through which an exception of the instruction at `offset` passes, innermost first."""
    entries = getattr(dis.Bytecode(code), "exception_entries")
    targets: list[int] = []
    while entry := next((entry for entry in entries if entry.start <= offset < entry.end), None):
        if (offset := entry.target) in targets:
            break
        targets.append(offset)
    return targets


@functools.lru_cache(_MAX_CACHE_SIZE)
def _get_instructions(code: CodeType) -> dict[int, dis.Instruction]:
    return {instruction.offset: instruction for instruction in dis.get_instructions(code, show_caches=True)}


def _iterate_successors(code: CodeType, offset: int) -> Iterator[int]:
    instruction = _get_instructions(code)[offset]
    if instruction.opcode in dis.hasjrel:
        yield instruction.argval
    if instruction.opname not in _FINAL_OPERATIONS:
        yield offset + 2
