"""Each tutorial does what it shows."""

import pytest

from embedding import STRICT_COMPILER
from nodes import ROOT
from pages import follow


@pytest.mark.parametrize("page", sorted(ROOT.glob("docs/*/tutorial.md")), ids=lambda page: page.parent.name)
def test_a_tutorial_prints_what_its_page_shows(page, tmp_path):
    follow(page, tmp_path, STRICT_COMPILER)


@pytest.mark.parametrize("blocks", ["```sh\nfalse\ntrue\n```", "```sh\necho paid\n```\n```sh\necho unpaid 2\n```\n```text\npaid … 1\n```",
                                    "```sh\necho a; echo b\n```\n```text\nb\na\n```"])
def test_a_page_fails_if_a_command_does_or_if_it_prints_something_else(blocks, tmp_path):
    (tmp_path / "page.md").write_text(blocks)
    with pytest.raises(AssertionError):
        follow(tmp_path / "page.md", tmp_path)
