"""Answers questions about the control flow of a frame from its bytecode, which is that of Python 3.11."""

import collections
import dis
import functools
import inspect
import sys
from collections.abc import Iterator
from types import CodeType, FrameType, TracebackType

_MAX_CACHE_SIZE = 256
_VARIABLE_OPCODES = {*dis.haslocal, *dis.hasfree}
_RAISE_OPERATIONS = ("RERAISE", "RAISE_VARARGS")
# The next instruction does not follow these.
_FINAL_OPERATIONS = {"RETURN_VALUE", *_RAISE_OPERATIONS}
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
    return sum(_can_reach(code, handler, ("SEND", "POP_EXCEPT")) for handler in list_handlers(code, offset))


def list_handlers(code: CodeType, offset: int) -> list[int]:
    """Returns the offsets of the handlers around the instruction at `offset`, innermost first."""
    return [target for target in _list_exception_targets(code, offset) if _is_handler(code, target)]


def is_with_exit(code: CodeType, handler: int) -> bool:
    return _get_instructions(code)[handler + 2].opname == "WITH_EXCEPT_START"


def find_suppression_offset(code: CodeType, handler: int) -> int:
    """Returns the offset at which the exit of `with` at `handler` continues if it suppresses the exception."""
    return int(_find_next_jump(code, handler).argval)


def copy_variables(frame: FrameType) -> dict[str, object]:
    """Returns the value of each bound variable."""
    variables = frame.f_locals
    values = dict(variables)
    # The frame would keep `variables`. A fourth reference is the application's result of `locals`.
    if sys.getrefcount(variables) <= 3:
        variables.clear()
    return values


def find_matching_clause(frame: FrameType, handler: int, exception_type: type[BaseException]) -> int | None:
    """Returns the offset of the first clause of `handler` that matches `exception_type`, or whose types are unknown."""
    code, offset = frame.f_code, handler + 2
    while _get_instructions(code)[offset].opname != "RERAISE":
        if (types := _resolve_clause_types(frame, offset)) is None:
            return offset
        jump = _find_next_jump(code, offset)
        if any(base is value for base in exception_type.__mro__ for value in types):
            return jump.offset + 2
        offset = jump.argval
    return None


def _resolve_clause_types(frame: FrameType, offset: int) -> list[object] | None:
    """Returns None if the clause at `offset` names no type, or if only the application's code can evaluate it."""
    global_variables = collections.ChainMap(frame.f_globals, frame.f_builtins)
    values: list[object] = []
    while (instruction := _get_instructions(frame.f_code)[offset]).opname != "CHECK_EXC_MATCH":
        if instruction.opname == "LOAD_GLOBAL":
            values.append(global_variables.get(instruction.argval))
        elif instruction.opname in ("LOAD_FAST", "LOAD_DEREF"):
            values.append(copy_variables(frame).get(instruction.argval))
        elif instruction.opname == "LOAD_ATTR":
            values[-1] = inspect.getattr_static(values[-1], instruction.argval, None)
        elif instruction.opname not in ("BUILD_TUPLE", "CACHE", "EXTENDED_ARG"):
            return None
        offset += 2
    types = [element for value in values for element in (value if type(value) is tuple else [value])]
    return types if all(issubclass(type(value), type) for value in types) else None


def can_reraise(code: CodeType, clause: int) -> bool:
    """Returns whether a `raise`, or the end of `finally`, can leave the clause at the offset `clause`."""
    return _can_reach(code, clause, _RAISE_OPERATIONS)


@functools.lru_cache(_MAX_CACHE_SIZE)
def find_dead_variables(code: CodeType, offset: int, *clause_offsets: int) -> frozenset[str]:
    """Returns the local variables that no path from `offset` or `clause_offsets` reads before it assigns them.

    Calls are assumed to succeed on a path from a clause: the next iteration's error handler would make all live.
    """
    return frozenset(
        name
        for name in (*code.co_varnames, *code.co_cellvars)
        if not any(_can_read(code, start, name, can_calls_raise=start == offset) for start in (offset, *clause_offsets))
    )


def _can_read(code: CodeType, start_offset: int, name: str, can_calls_raise: bool) -> bool:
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
        if instruction.opname in _RAISE_OPERATIONS or (can_calls_raise and instruction.opname == "CALL"):
            offsets += _list_exception_targets(code, offset)[:1]
        elif instruction.opname == "SEND":
            targets = _list_exception_targets(code, offset)[:1]
            offsets += (target for target in targets if _get_instructions(code)[target].opname == "END_ASYNC_FOR")
    return False


def _find_next_jump(code: CodeType, offset: int) -> dis.Instruction:
    while (instruction := _get_instructions(code)[offset]).opcode not in dis.hasjrel:
        offset += 2
    return instruction


def _can_reach(code: CodeType, start_offset: int, operations: tuple[str, ...]) -> bool:
    """Returns whether one of `operations` can follow `start_offset` before its handler has ended."""
    offsets = [start_offset]
    for offset in offsets:
        if (operation := _get_instructions(code)[offset].opname) in operations:
            return True
        if operation != "POP_EXCEPT":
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
