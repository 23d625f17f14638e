"""What the blocking and the asyncio interface share for owner leases, `open_sessions` and session events."""

import collections
import contextlib
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, Generic, Literal, Self, TypeVar

from . import _common, _native
from ._errors import Error, InvalidArgumentError, WatchCancelledError, create_error

_T = TypeVar("_T")
_Session = TypeVar("_Session")

Renewal = Literal["automatic", "manual"]
SessionEventKind = Literal["fenced", "written"]
SessionRequests = Mapping[bytes, Iterable[tuple[bytes, bytes]]]


class OwnerLeaseBase:
    __slots__ = ("_database", "_lease")

    def __init__(self, database: _native.Database, lease: _native.OwnerLease) -> None:
        self._database = database
        self._lease = lease

    @property
    def id(self) -> int:
        """Never reused, and higher for a later lease."""
        return self._lease.get_id()

    @property
    def name(self) -> bytes:
        return self._lease.get_name()

    @property
    def value(self) -> bytes:
        return self._lease.get_value()

    @property
    def is_confirmed(self) -> bool:
        """False after the end, or one TTL after the last confirmed renewal was sent. It may become true again."""
        return self._lease.is_confirmed()

    def renew(self) -> None:
        """With renew="manual", call this several times per TTL. Does not wait. Raises LeaseEndedError after the end."""
        self._lease.renew()


class ElementBuffer:
    """The elements that readers have received and not yet yielded."""

    def __init__(self) -> None:
        self.elements: collections.deque[Any] = collections.deque()
        self.pending_reads: set[_native.Handover[list[Any]]] = set()

    def interrupt_reads(self) -> None:
        """The reader that has received the elements may never take them."""
        for read in self.pending_reads.copy() if self.elements else ():
            read.interrupt()


class StreamBase(Generic[_T]):
    """A timeout or a cancellation of a reader loses no element."""

    def __init__(
        self,
        database: _native.Database,
        stream: _native.Stream,
        timeout: float,
        convert: Callable[[Any], _T],
        shared_buffer: ElementBuffer | None = None,
    ) -> None:
        self._database = database
        self._stream = stream
        self._timeout = timeout
        self._convert = convert
        self._buffer = shared_buffer or ElementBuffer()
        self._owns_buffer = shared_buffer is None
        self._is_closed = False

    def _take_element(self) -> _T | None:
        try:
            element = self._buffer.elements.popleft()
        except IndexError:
            return None
        return self._convert(element)

    @contextlib.contextmanager
    def _start_read(self) -> Iterator["_native.Handover[list[Any]]"]:
        """The block may also end because the buffer has elements. Only `_finish_read` keeps the batch."""
        read = self._stream.read_batch(self._timeout)
        try:
            self._buffer.pending_reads.add(read)
            self._buffer.interrupt_reads()
            yield read
        except WatchCancelledError:
            pass
        finally:
            read.cancel()
            self._buffer.pending_reads.discard(read)
            self._buffer.interrupt_reads()

    def _finish_read(self, read: "_native.Handover[list[Any]]", batch: list[Any]) -> bool:
        """Returns False at the end of the stream."""
        self._buffer.elements.extend(batch)
        read.accept()
        if self._is_closed:
            self.close()
        return bool(batch)

    def close(self) -> None:
        """Ends the iteration, also for a reader that is waiting. Dropping the last reference does the same."""
        self._is_closed = True
        self._stream.close()
        with contextlib.suppress(IndexError):
            while self._owns_buffer:
                # A result of `open_sessions`, whose claim would otherwise have no session.
                if isinstance(session := self._buffer.elements.popleft()[-1], _native.Session):
                    session.close(_common.DEFAULT_TIMEOUT)

    def __del__(self) -> None:
        if not sys.is_finalizing():
            self.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


class SessionTable(Generic[_Session]):
    """Gives each session of a database one Python object, so that an event has the one that the application holds."""

    def __init__(self, create_session: Callable[[_native.Session], _Session]) -> None:
        self._create_session = create_session
        self._sessions: weakref.WeakValueDictionary[tuple[bytes, int], _Session] = weakref.WeakValueDictionary()
        # Other iterators continue with the events that an abandoned one has left.
        self.events = ElementBuffer()

    def wrap_session(self, session: _native.Session) -> _Session:
        key = session.get_client_id(), session.get_generation()
        return self._sessions.setdefault(key, self._create_session(session))

    def convert_event(self, event: tuple[_native.Session, SessionEventKind]) -> tuple[_Session, SessionEventKind]:
        return self.wrap_session(event[0]), event[1]

    def convert_result(self, pair: tuple[bytes, Any]) -> tuple[bytes, _Session | Error]:
        client_id, result = pair
        return client_id, create_error(*result) if isinstance(result, tuple) else self.wrap_session(result)


def is_manual_renewal(renew: Renewal) -> bool:
    if renew not in ("automatic", "manual"):
        raise InvalidArgumentError(f'renew must be "automatic" or "manual", not {renew!a:.100}')
    return renew == "manual"


def get_native_lease(lease: OwnerLeaseBase | None) -> _native.OwnerLease | None:
    if lease is not None and not isinstance(lease, OwnerLeaseBase):
        raise TypeError(f"lease must be an OwnerLease, not {type(lease).__name__}")
    return lease._lease if lease else None


def normalize_requests(sessions: SessionRequests) -> list[tuple[bytes, list[tuple[bytes, bytes]]]]:
    if not isinstance(sessions, Mapping):
        raise TypeError(f"sessions must map each client ID to its cache_ranges, not be a {type(sessions).__name__}")
    return [(client_id, _common.normalize_cache_ranges(ranges)) for client_id, ranges in sessions.items()]
