"""Each test that a page of journal/bugs names must exist, so that deleting the test of a fixed bug is noticed.

If a test is removed with its mechanism, its page ends with a paragraph that starts with PRESENT_TESTS_HEADING and names
the tests that cover the case now. The text before that paragraph is then history, and is not checked.
"""

import re

from test_links import ROOT, list_source_files

PRESENT_TESTS_HEADING = "**Present tests.**"
UNAMBIGUOUS_NAME = re.compile(r"\btest_\w+|\bTest[A-Z]\w+|\b\w+_test\b|\b[A-Z]\w*Test\b|(?<=Test\.)\w+")
# Libraries have such names too, so they count only where the text is about tests.
MIXED_CASE_NAME = re.compile(r"(?<![\w:.])(?:[A-Z][a-z0-9]+){4,}\b(?![:.(])")
TEST_CONTEXT = re.compile(r"\btests?\b|expected (to fail|failure)|^\|", re.IGNORECASE)


def list_test_names(page_text):
    names, heading = [], ""
    for block in re.split(r"\n(?=\n|- |\|)", page_text.rpartition(PRESENT_TESTS_HEADING)[2]):
        if block.lstrip().startswith("## "):
            heading = block
        for code in re.findall(r"`([^`]+)`", block):
            names += UNAMBIGUOUS_NAME.findall(code)
            if TEST_CONTEXT.search(block) or TEST_CONTEXT.search(heading) or PRESENT_TESTS_HEADING in page_text:
                names += MIXED_CASE_NAME.findall(code)
    return names


def read_identifiers():
    paths = [path for path in list_source_files() if path.is_relative_to(ROOT / "tests")]
    paths = [path for path in paths if path.suffix != ".md" and path.name != "test_journal.py"]
    texts = [path.name + " " + path.read_text(errors="replace") for path in paths]
    return "\n".join({word for text in texts for word in re.findall(r"\w+", text)})


def test_names_are_found_in_every_notation():
    text = "`SomeLibraryFunctionName` failed.\n- **Tests.** `PinTest.KeepsPin`,\n  `KeepsPinAfterRestart`, `test_pins`."
    assert list_test_names(text) == ["PinTest", "KeepsPin", "KeepsPinAfterRestart", "test_pins"]
    assert list_test_names(f"{text}\n\n{PRESENT_TESTS_HEADING} `test_snapshots.py`") == ["test_snapshots"]
    text = "## Test\n\n`KeepsPinAfterRestart`, `TestPins`\n\n## Cost\n\n`SomeLibraryFunctionName`"
    assert list_test_names(text) == ["KeepsPinAfterRestart", "TestPins"]


def test_bug_pages_name_existing_tests():
    identifiers = read_identifiers()
    texts = {page.name: page.read_text() for page in sorted(ROOT.glob("journal/bugs/*.md"))}
    assert texts
    # A page may give a part of a name, and a fix removes the prefix of an expected failure.
    missing_tests = [
        f"{page_name}: {name}"
        for page_name, text in texts.items()
        for name in list_test_names(text)
        if name.removeprefix("ExpectedFailure") not in identifiers
    ]
    assert missing_tests == []
    assert [name for name, text in texts.items() if PRESENT_TESTS_HEADING in text and not list_test_names(text)] == []
