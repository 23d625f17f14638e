# Compile time

**Problem.** `./run --build-only` took 47 CPU minutes, and a change to a schema recompiles nearly everything, in up to five configurations.

| Change, cumulative | CPU seconds for `commit_forwarder.cpp` |
| --- | --- |
| Before | 11.7 |
| fmt compiled once, not header-only | 7.4 |
| Precompiled library headers (chosen) | 4.9 |
| `-O1` (rejected: it would test other code than we ship) | 4.4 |

Debian has only a shared fmt, which a self-contained binary cannot use, so one file includes its implementation.
The first precompiled headers ended all sharing of ccache entries between checkouts, because CMake passes an absolute path that ccache 4.7
does not rewrite. The clang-tidy step uses no precompiled headers, and so still finds a missing include.
