"""Times every operation through C++, Python and the command line. See journal/operation-costs.md."""
