"""The README's known issues and the tests that are marked as expected failures name each other."""

import pathlib
import re

ROOT = pathlib.Path(__file__).resolve().parents[2]


def list_expected_failures():
    names = []
    for path in ROOT.glob("tests/**/*.cpp"):
        names += re.findall(r"^TEST\w*\(\s*\w+,\s*(ExpectedFailure\w+)", path.read_text(), re.MULTILINE)
    for path in ROOT.glob("tests/**/*.py"):
        names += re.findall(r"mark\.xfail\(.*?^(?:async )?def (test_\w+)", path.read_text(), re.MULTILINE | re.DOTALL)
    return names


def list_cited_names():
    section = (ROOT / "README.md").read_text().split("## Known issues")[1]
    rows = re.findall(r"^\|.*\| (.*) \|$", section, re.MULTILINE)
    return [re.findall(r"`(\w+)`", cell) for cell in rows if cell not in ("Test", "---")]


def test_each_known_issue_names_an_expected_failure():
    tests = list_expected_failures()
    rows = list_cited_names()
    assert rows and all(rows)
    assert [name for names in rows for name in names if not any(name in test for test in tests)] == []


def test_each_expected_failure_is_a_known_issue():
    names = [name for names in list_cited_names() for name in names]
    assert [test for test in list_expected_failures() if not any(name in test for name in names)] == []
