# A config key with 100,000 dots caused SIGSEGV

**Found by** a model acting as tester (model-labelled), on real processes.

**How it showed.** `tillerkv table --check-config` crashed instead of exiting with 2.

**Cause.** Each dot adds a level of tables, which toml++ visits recursively. It limits only the nesting of values.

**Fix.** A file with more than 8,000 dots is refused. That allows about 2,600 IPv4 addresses.

**Tests.** `test_deeply_nested_key_is_refused`, below and above the limit.

**Cost.** A configuration file is limited to 8,000 dots. Not measured.
