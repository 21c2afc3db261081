"""Each tutorial does what it shows."""

import re

import pytest

from embedding import STRICT_COMPILER
from nodes import ROOT
from pages import follow


@pytest.mark.parametrize("reader", ["shops-and-wallets", "operators", "chains"])
def test_a_tutorial_prints_what_its_page_shows(reader, tmp_path):
    follow(ROOT / f"docs/{reader}/tutorial.md", tmp_path, STRICT_COMPILER)


def test_a_tutorial_does_not_wait_for_a_chain_that_failed_to_start(tmp_path):
    with pytest.raises(AssertionError, match="JSONDecodeError"):
        follow(ROOT / "docs/shops-and-wallets/tutorial.md", tmp_path, {"BASH_FUNC_larkspur-lab%%": "() { false; }"})


def test_the_researchers_estimator_names_about_a_tenth_of_the_senders_and_nearly_all_without_the_stem(tmp_path):
    printed = follow(ROOT / "docs/research/tutorial.md", tmp_path)
    hit_rates = {name: float(rate) for name, rate in re.findall(r"^ +(mine\S*) +([\d.]+)%", printed, re.M)}
    assert 5 < hit_rates["mine"] < 15 and hit_rates["mine-without-stem"] > 85


@pytest.mark.parametrize("blocks", ["```sh\nfalse\ntrue\n```", "```sh\necho paid\n```\n```sh\necho unpaid 2\n```\n```text\npaid … 1\n```",
                                    "```sh\necho a; echo b\n```\n```text\nb\na\n```"])
def test_a_page_fails_if_a_command_does_or_if_it_prints_something_else(blocks, tmp_path):
    (tmp_path / "page.md").write_text(blocks)
    with pytest.raises(AssertionError):
        follow(tmp_path / "page.md", tmp_path)
