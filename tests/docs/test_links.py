"""Checks the links of the Markdown files, and the references to the manual in all other files."""

import functools
import os
import pathlib
import re

ROOT = pathlib.Path(__file__).resolve().parents[2]
SOURCE_DIRECTORIES = "bench bindings examples include journal monitoring packaging proto scripts src tests".split()
SOURCE_SUFFIXES = (".c", ".cpp", ".cs", ".go", ".h", ".md", ".pml", ".proto", ".py", ".sh", ".ts", ".yml")


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


@functools.cache
def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def is_valid_target(path, anchor):
    return path.exists() and (not anchor or anchor in list_anchors(path))


def list_source_files():
    for source_directory in SOURCE_DIRECTORIES:
        for directory, subdirectories, names in os.walk(ROOT / source_directory):
            subdirectories[:] = set(subdirectories) - {"node_modules", "dist", "build"}
            yield from (pathlib.Path(directory, name) for name in names if name.endswith(SOURCE_SUFFIXES))


def test_relative_links_name_existing_files_and_headings():
    links = [
        (page, target, anchor)
        for pattern in ("*.md", "docs/*.md", "journal/**/*.md")
        for page in ROOT.glob(pattern)
        for target, anchor in re.findall(r"\]\(([\w./-]*)(?:#([\w-]+))?\)", re.sub(r"`.*?`", "", read_prose(page)))
    ]
    assert links
    assert [
        f"{page}: {target}#{anchor}"
        for page, target, anchor in links
        if not is_valid_target(page.parent / (target or page.name), anchor)
    ] == []


def test_source_files_name_existing_pages_and_headings():
    references = [
        (path, target, anchor)
        for path in list_source_files()
        for target, anchor in re.findall(r"(?<![\w/])(docs/[\w-]+\.md)(?:#([\w-]+))?", path.read_text(errors="replace"))
    ]
    assert references
    assert [
        f"{path}: {target}#{anchor}"
        for path, target, anchor in references
        if not is_valid_target(ROOT / target, anchor)
    ] == []


def test_readme_links_to_every_page():
    readme = (ROOT / "README.md").read_text()
    assert [page.name for page in ROOT.glob("docs/*.md") if f"(docs/{page.name}" not in readme] == []
