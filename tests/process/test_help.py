"""`--help`, `--version` and `--json`, for every command that either program says it has."""

import re
import subprocess

import pytest

from nodes import BUILD

PROGRAMS = pytest.mark.parametrize("program", ["larkspur", "larkspur-lab"])
# One only logs, and the other writes records that `merge` reads.
PRINT_NO_DATA = {("larkspur", "node"), ("larkspur-lab", "cluster")}


def output(program, *arguments):
    return subprocess.run([BUILD / program, *arguments], capture_output=True, text=True, check=True).stdout


def helps(*command):
    """Of that command and of all below it, by their words."""
    text = output(*command, "--help")
    found = {command: text}
    for below in re.findall(r"^  (\S+)", text.partition("Subcommands:")[2].partition("\n\n")[0], re.M):
        found |= helps(*command, below)
    return found


def flags_of(text):
    return set(re.findall(r"--[a-z-]+", text))


@PROGRAMS
def test_the_version_names_the_program_and_a_number(program):
    assert re.fullmatch(program + r" \d+\.\d+\.\d+ \(([0-9a-f]{7,}(-dirty)?|unknown)\)\n", output(program, "--version"))


@PROGRAMS
def test_every_command_has_examples_of_itself_that_use_only_real_flags(program):
    commands = helps(program)
    assert len(commands) >= 4
    for command, text in commands.items():
        examples = re.findall(rf"^  ({' '.join(command)}\b.*)", text.partition("Examples:")[2], re.M)
        assert examples, f"{command} has no example"
        for example in examples:
            shown = max((words for words in commands if tuple(example.split()[: len(words)]) == words), key=len)
            assert flags_of(example) <= flags_of(commands[shown].partition("Examples:")[0]), example


@PROGRAMS
def test_every_command_that_prints_data_can_print_json(program):
    for command, text in helps(program).items():
        if "Subcommands:" not in text and command not in PRINT_NO_DATA:
            assert "--json" in flags_of(text.partition("Examples:")[0]), command
