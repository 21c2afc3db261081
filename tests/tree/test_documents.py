"""The documents' links and indexes. Nothing here needs a build."""

import re
from collections import Counter
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

import pytest
from markdown_it import MarkdownIt

ROOT = Path(__file__).resolve().parents[2]
GENERATED = re.compile(r"\..*|build(-.*)?|node_modules|dist|__pycache__")


def files(*patterns):
    tops = [top for top in ROOT.iterdir() if top.is_dir() and not GENERATED.fullmatch(top.name)]
    found = [file for pattern in patterns for file in (*ROOT.glob(pattern), *(
        file for top in tops for file in top.rglob(pattern)))]
    return sorted(file for file in found if not any(map(GENERATED.fullmatch, file.relative_to(ROOT).parts)))


@cache
def tokens(page):
    return MarkdownIt().enable("table").parse(page.read_text())


def anchors(page):
    """As GitHub makes them. A repeated heading gets a number."""
    seen = Counter()
    for opening, heading in zip(tokens(page), tokens(page)[1:]):
        if opening.type == "heading_open":
            text = "".join(part.content for part in heading.children)
            anchor = re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-")
            yield f"{anchor}-{seen[anchor]}" if seen[anchor] else anchor
            seen[anchor] += 1


def links(page):
    """Each relative link and image, as its file and its anchor."""
    for part in (part for token in tokens(page) for part in token.children or []):
        address = urlsplit(part.attrGet("href") or part.attrGet("src") or "")
        if not address.scheme and (address.path or address.fragment):
            yield (page.parent / unquote(address.path)).resolve() if address.path else page, unquote(address.fragment)


def broken_links(page):
    return [f"{page}: {file}#{anchor}" for file, anchor in links(page)
            if not file.exists() or (anchor and anchor not in anchors(file))]


def test_a_missing_file_and_a_missing_heading_are_both_noticed(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A `node`'s peers\n\n[a](#a-nodes-peers) [b](page.md#gone) ![c](gone.png) [d](https://a.example)")
    assert [link.rsplit("/")[-1] for link in broken_links(page)] == ["page.md#gone", "gone.png#"]


def test_every_link_leads_to_a_file_and_every_anchor_to_a_heading():
    pages = files("*.md")
    assert ROOT / "docs/operators/node.md" in pages
    assert [link for page in pages for link in broken_links(page)] == []


def test_every_document_that_the_code_names_exists():
    code = [*files("*.[ch]pp", "*.py", "*.toml"), ROOT / "Makefile", *filter(Path.is_file, ROOT.glob("scripts/*"))]
    names = {name for file in code for name in re.findall(r"\b(?:docs|journal)/[\w/-]+\.md", file.read_text())}
    assert names and [name for name in names if not (ROOT / name).exists()] == []


@pytest.mark.parametrize("folder, pages", [("docs", "**/*.md"), ("journal", "*.md"), ("journal/bugs", "*.md"),
                                           ("journal/outside-checks", "*.md")])
def test_an_index_lists_all_its_pages(folder, pages):
    index = ROOT / folder / "README.md"
    assert set((ROOT / folder).glob(pages)) - {file for file, _ in links(index)} == {index}


def test_the_readme_is_short_enough_to_be_read():
    text, known_issues = (ROOT / "README.md").read_text().split("\n## Known issues\n")
    assert len(text.split()) < 1200 and "\n## " not in known_issues


def found(pattern, file):
    matches = re.findall(pattern, (ROOT / file).read_text(), re.MULTILINE)
    assert matches, f"{file} no longer has {pattern}"
    return matches


def test_the_specification_has_every_message_with_its_type():
    coded = found(r"^struct (\w+) \{\n  static constexpr Type kType = (\d+);", "include/larkspur/protocol/messages.hpp")
    assert len(coded) == len(found("kType =", "include/larkspur/protocol/messages.hpp"))
    assert sorted(found(r"^\| (\d+) \| `(\w+)` \|", "docs/protocol.md")) == sorted(row[::-1] for row in coded)


def test_the_specification_has_every_feature_bit():
    masks = found(r"Features k\w+ = (\d+);", "include/larkspur/protocol/versions.hpp")
    [table] = found(r"^\| bit \| feature \|\n((?:\|.*\n)+)", "docs/protocol.md")
    assert [1 << int(bit) for bit in re.findall(r"^\| (\d+) ", table, re.MULTILINE)] == sorted(map(int, masks))


def test_scenarios_and_the_packaged_configuration_give_the_same_protocol_keys_and_defaults():
    [packaged] = found(r"^#design = .*\n([\s\S]*)", "packaging/node.toml")
    [table] = found(r"^\| key \| default \| meaning \|\n((?:\|.*\n)+)", "docs/scenario-format.md")
    documented = re.findall(r"^\| `(\w+)` \| `?([^ `]+)", table, re.MULTILINE)
    assert documented == re.findall(r"^#(\w+) = (\S+)", packaged, re.MULTILINE)


def test_no_document_gives_shops_a_number_for_a_cursor():
    assert [file for file in (ROOT / "docs").rglob("*.md") if re.search(r"`after=\d+`", file.read_text())] == []
