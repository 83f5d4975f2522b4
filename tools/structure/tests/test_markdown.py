"""Checks the Markdown files outside journal/, and the references to the manual in other files."""

import os
import re
from collections import Counter
from functools import cache
from itertools import pairwise
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt

ROOT_DIRECTORY = Path(__file__).parents[3]
PARSER = MarkdownIt("commonmark").enable("table")
SKIPPED_DIRECTORIES = {"journal", "target", "node_modules", "build", "dist"}
SOURCE_SUFFIXES = {".rs", ".py", ".ts", ".js", ".html", ".yml", ".toml", ".conf"}


@cache
def list_files():
    paths = []
    for parent, directory_names, file_names in os.walk(ROOT_DIRECTORY):
        directory_names[:] = [
            name for name in directory_names if name[0] != "." and name not in SKIPPED_DIRECTORIES
        ]
        paths += [Path(parent, name) for name in file_names]
    return paths


def list_pages():
    return [path for path in list_files() if path.suffix == ".md"]


@cache
def list_anchors(page):
    """Returns the anchors that GitHub generates for the headings of `page`."""
    tokens = PARSER.parse(page.read_text())
    slug_counts = Counter()
    for opening, inline in pairwise(tokens):
        if opening.type == "heading_open":
            title = "".join(child.content for child in inline.children)
            slug_counts[re.sub(r"[^\w\- ]", "", title.lower()).replace(" ", "-")] += 1
    return {
        f"{slug}-{index}" if index else slug
        for slug, count in slug_counts.items()
        for index in range(count)
    }


def has_target(page, link):
    url = urlsplit(link)
    if url.scheme:
        return True
    target = page.parent / unquote(url.path) if url.path else page
    return target.exists() and (not url.fragment or unquote(url.fragment) in list_anchors(target))


def list_broken_links(page):
    links = [
        child.attrs["href" if child.type == "link_open" else "src"]
        for token in PARSER.parse(page.read_text())
        for child in token.children or []
        if child.type in ("link_open", "image")
    ]
    return [link for link in links if not has_target(page, link)]


def test_missing_files_and_anchors_are_found(tmp_path):
    (tmp_path / "other.md").write_text("# A `b.c`\n# Twice\n# Twice\n```sh\n# Comment\n```\n")
    page = tmp_path / "page.md"
    page.write_text(
        "# Own\n[a](#own) [b](other.md#a-bc) [c](other.md#twice-1) `[d](code.md)` ![e](no.png)\n\n"
        "| [f](no.md) | [g](other.md#comment) | [h](#twice) |\n|---|---|---|\n"
    )
    assert list_broken_links(page) == ["no.png", "no.md", "other.md#comment", "#twice"]


def test_every_link_has_a_target():
    assert [(page, link) for page in list_pages() for link in list_broken_links(page)] == []


def test_every_page_that_the_code_names_exists():
    sources = [path.read_text() for path in list_files() if path.suffix in SOURCE_SUFFIXES]
    links = set(re.findall(r"docs/[a-z-]+\.md(?:#[a-z0-9-]+)?", "\n".join(sources)))
    assert links
    assert [link for link in links if not has_target(ROOT_DIRECTORY / "README.md", link)] == []


def test_no_page_has_a_merge_conflict_marker():
    marker = re.compile(r"^(<{7}|>{7}) ", re.MULTILINE)
    assert [page for page in list_pages() if marker.search(page.read_text())] == []
