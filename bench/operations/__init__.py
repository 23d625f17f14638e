"""Times every operation through C++, Python and the command line. See docs/operation-costs.md."""
