# An import succeeded with part of a damaged gzip file

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** A later member had a damaged magic number, plain lines followed a member, or the file was cut. The command exited with 0.

**Cause.** zlib's `gzread` ignores bytes after a member that are no gzip header, and sets no error if the input ends just as its output buffer fills.

**Fix.** `TextFile` calls `inflate`, and requires that the file ends exactly with a member.

**Tests.** `test_damaged_gzip_file_is_refused`, with six kinds of damage and two sizes.

**Cost and limits.** Zero padding after the last member is refused too, because lost blocks look the same. A file that is cut exactly between two members is a valid gzip file.
